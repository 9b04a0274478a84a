package server

import (
	"math"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/inbound"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/redis/redirect"
	"github.com/homestead-db/homestead/internal/redis/resp"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// Once a drain has ended, other nodes run the later requests of this one's clients. So each request that has been sent
// here for their slots must by then have ended, or be in the drain's report. Any other is skipped, and will be refused.

// callTime is how long a drain waits for the calls that are under way when its own time is up.
const callTime = 2 * time.Second

// searchTime is how long a drain awaits a backlog before it reports its slots instead, so that only those are held up.
const searchTime = 25 * time.Millisecond

// A drain follows one connection: first through the input that had been sent, and then through the calls that came of it.
type drain struct {
	*conn
	bytes, calls uint64
	// strays is the connection's count at the start.
	strays uint64
	// heldUp says that its client may have more that it has not been able to send.
	heldUp, read bool
	// heldBy is the redirect that kept it from the end of that input, or else what a barrier kept it from.
	heldBy []topology.Redirect
}

// Drain implements directory.Clients.
func (s *Server) Drain() topology.Drained {
	var drains []*drain
	for _, c := range s.connections() {
		if c.has(library.SendsUnawaited) && c.routing != nil {
			c.mu.Lock()
			drains = append(drains, &drain{conn: c, heldUp: true, strays: c.routing.strays})
			c.mu.Unlock()
		}
	}
	for began, left := poll.Now(), slices.Clone(drains); ; time.Sleep(time.Millisecond) {
		lasted := poll.Now() - began
		if left = slices.DeleteFunc(left, func(d *drain) bool { return d.ended(lasted) }); len(left) == 0 || lasted >= s.limits.maxDrainTime+callTime {
			break
		}
	}
	report := s.turns.redirects.Report(poll.Now())
	for _, d := range drains {
		report.Redirects = append(report.Redirects, d.heldBy...)
	}
	return report
}

func (d *drain) ended(lasted time.Duration) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	deaf, first, overdue := d.deaf.Load(), !d.read, lasted >= d.server.limits.maxDrainTime
	if d.closed {
		return true
	}
	if d.read = d.read || d.followInput(lasted, overdue || deaf); !d.read {
		return false
	}
	popped := d.routing.submitted - uint64(d.output.Places())
	for p, n := d.output.First(), popped+1; p != nil && (first || (overdue || deaf) && n <= d.calls); p, n = p.place.Next(), n+1 {
		if !d.leads(topology.Slot(p.slot)) {
			d.calls, p.overtaken = max(d.calls, n), p.overtaken || overdue || deaf
		}
	}
	return popped >= d.calls || deaf
}

// followInput reports whether all the input has been submitted, reported or skipped.
func (d *drain) followInput(lasted time.Duration, giveUp bool) bool {
	r, unread := d.routing, d.socket.Unread()
	if d.heldUp {
		d.bytes, d.heldUp = r.readBytes+uint64(unread), unread >= inbound.ReadBytes || r.readsOn || d.input.Stream
		r.drainedBytes = d.bytes
	}
	if r.finished || r.begunBytes >= d.bytes || d.work == nil && (r.readBytes >= d.bytes || unread == 0) && d.input.Bytes()+len(d.input.Partial) == 0 {
		return true
	}
	if held := d.server.turns.redirects.Advance(r.heldBy, topology.Away, poll.Now()); redirect.KeepsPlace(held) {
		held.Holding = true
		d.heldBy = append(d.heldBy, held)
		return true
	}
	from, to := r.begunBytes, d.bytes
	switch {
	case r.atBarrier && !giveUp && r.readBytes < d.bytes && unread > 0 && d.mayReadAhead():
		d.task.Wake()
		return false
	case r.atBarrier: // if it were awaited, two nodes could wait for each other
		from = d.search()
	case r.parked:
		from = r.ranBytes
	case giveUp:
	case lasted < searchTime:
		return false
	case d.work != nil && d.work.batch.behind != nil && !d.heldUp && (r.readBytes >= d.bytes || unread == 0) && d.input.Bytes() <= maxSearchedBytes:
		from = d.search()
	case lasted >= d.server.limits.passingTime && r.strays == d.strays && d.isPrimary(r.slot) && (d.heldUp || d.input.Bytes() > maxSearchedBytes):
		// A load that keeps to this node's slots loses nothing by being skipped.
	default:
		d.task.Wake()
		return false
	}
	if d.heldUp {
		to = math.MaxUint64
	} else if unread == 0 { // with TLS, the socket had more bytes than the requests do
		to = min(to, r.readBytes)
	}
	r.skipped.Add(from, to, r.begunBytes, d.server.options.Backend.Layout().Serial)
	return true
}

// search notes the other nodes' slots among the requests that have yet to run. It returns how far it could read.
func (d *drain) search() (bytes uint64) {
	r, seen := d.routing, make(map[topology.Slot]bool)
	input, _ := d.inputBehind()
	epoch := r.epochs.Of(r.begunBytes, r.ranBytes+uint64(len(input)))
	note := func(slot topology.Slot) {
		if !seen[slot] && !d.isPrimary(slot) {
			seen[slot], d.heldBy = true, append(d.heldBy, redirect.Queued(slot, epoch))
		}
	}
	if !d.leads(r.slot) {
		note(r.slot)
	}
	var words, keys [][]byte
	for size := 0; ; bytes += uint64(size) {
		if words, size = resp.AppendWords(words[:0], input[bytes:], d.parser.Limits); size == 0 {
			return r.ranBytes + bytes
		}
		args := unwrapFunction(words)
		if spec := command.Lookup(args[0]); spec != nil && spec.CheckArity(len(args)) {
			if keys = spec.Keys(args, keys[:0]); len(keys) > 0 {
				note(partition.Slot(partition.Of(keys[0])))
			}
		}
	}
}

// passed reports whether another node may have run requests that were sent after the one in hand.
func (c *conn) passed() bool {
	r := c.routing
	if r == nil || !r.skipped.Has(r.begunBytes) {
		return false
	}
	_, shard := c.shardLayout(r.slot)
	return !c.isPrimary(r.slot) || shard.Turned > r.skipped.Serial
}
