package route

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/inbound"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/redis/redirect"
)

// Once a drain has ended, other nodes run the later requests of this one's clients. So each request that has been sent
// here for their slots must by then have ended, or be in the drain's report. Any other is skipped, and will be refused.

// CallTime is how long a drain waits for the calls that are under way when its own time is up.
const CallTime = 2 * time.Second

// searchTime is how long a drain awaits a backlog before it reports its slots instead, so that only those are held up.
const searchTime = 25 * time.Millisecond

// DrainInterval is how often a drain is to be polled.
const DrainInterval = time.Millisecond

// A Sight is what a poll finds of a connection.
type Sight struct {
	// Deaf says that its client takes no replies, and Running that it is amid its input.
	Closed, Deaf, Running, MayReadAhead bool
	// Unread is what lies in its socket.
	Unread int
	Limits resp.Limits
	// Calls yields the slot of each, oldest first, with a flag that keeps it from being sent again.
	Calls iter.Seq2[topology.Slot, *bool]
}

// A Visitor calls a function with a connection's sight, while that stands still.
type Visitor func(func(Sight))

// A Drain waits for the requests that have arrived for other nodes' slots. The zero value has no connections.
type Drain struct{ all, left []*drain }

// A drain follows one connection: first through the input that had been sent, and then through the calls that came of it.
type drain struct {
	*Conn
	visit        Visitor
	bytes, calls uint64
	// straysBefore is the connection's count at the start.
	straysBefore uint64
	// heldUp says that its client may have more that it has not been able to send.
	heldUp, read bool
	// holders has the redirect that kept it from the end of that input, or else what a barrier kept it from.
	holders []topology.Redirect
}

// Add precedes the first poll.
func (d *Drain) Add(c *Conn, visit Visitor) {
	if c.has(library.SendsUnawaited) {
		visit(func(Sight) {
			one := &drain{Conn: c, visit: visit, heldUp: true, straysBefore: c.strays}
			d.all, d.left = append(d.all, one), append(d.left, one)
		})
	}
}

// Poll returns the report of a drain that began at some time, if it is over.
func (n *Node) Poll(d *Drain, began, now time.Duration) (report topology.Drained, over bool) {
	d.left = slices.DeleteFunc(d.left, func(one *drain) (ended bool) {
		one.visit(func(s Sight) { ended = one.ended(&s, now-began, now) })
		return ended
	})
	if len(d.left) > 0 && now-began < n.Limits.MaxDrainTime+CallTime {
		return report, false
	}
	report = n.redirects.Report(now)
	for _, one := range d.all {
		report.Redirects = append(report.Redirects, one.holders...)
	}
	return report, true
}

func (d *drain) ended(s *Sight, lasted, now time.Duration) bool {
	first, giveUp := !d.read, lasted >= d.node.Limits.MaxDrainTime || s.Deaf
	if s.Closed {
		return true
	}
	if d.read = d.read || d.followInput(s, lasted, now, giveUp); !d.read {
		return false
	}
	popped := d.submitted - uint64(d.host.Calls())
	n := popped
	for slot, overtaken := range s.Calls {
		if n++; !first && (!giveUp || n > d.calls) {
			break
		} else if !d.node.Leads(slot) {
			d.calls, *overtaken = max(d.calls, n), *overtaken || giveUp
		}
	}
	return popped >= d.calls || s.Deaf
}

// followInput reports whether all the input has been submitted, reported or skipped.
func (d *drain) followInput(s *Sight, lasted, now time.Duration, giveUp bool) bool {
	unread := s.Unread
	if d.heldUp {
		d.bytes, d.heldUp = d.readBytes+uint64(unread), unread >= inbound.ReadBytes || d.readsOn || d.input.Stream
		d.drainedBytes = d.bytes
	}
	if d.finished || d.begunBytes >= d.bytes || !s.Running && (d.readBytes >= d.bytes || unread == 0) && d.input.Bytes()+len(d.input.Partial) == 0 {
		return true
	}
	if held := d.node.redirects.Advance(d.heldBy, topology.Away, now); redirect.KeepsPlace(held) {
		held.Holding = true
		d.holders = append(d.holders, held)
		return true
	}
	from, to := d.begunBytes, d.bytes
	switch {
	case d.atBarrier && !giveUp && d.readBytes < d.bytes && unread > 0 && s.MayReadAhead:
		d.host.Wake()
		return false
	case d.atBarrier: // if it were awaited, two nodes could wait for each other
		from = d.search(s.Limits)
	case d.parked:
		from = d.ranBytes
	case giveUp:
	case lasted < searchTime:
		return false
	case d.host.Behind() != nil && !d.heldUp && (d.readBytes >= d.bytes || unread == 0) && d.input.Bytes() <= MaxSearchedBytes:
		from = d.search(s.Limits)
	case lasted >= d.node.Limits.PassingTime && d.strays == d.straysBefore && d.node.isPrimary(d.slot) && (d.heldUp || d.input.Bytes() > MaxSearchedBytes):
		// A load that keeps to this node's slots loses nothing by being skipped.
	default:
		d.host.Wake()
		return false
	}
	if d.heldUp {
		to = math.MaxUint64
	} else if unread == 0 { // with TLS, the socket had more bytes than the requests do
		to = min(to, d.readBytes)
	}
	d.skipped.Add(from, to, d.begunBytes, d.node.Region.Layout().Serial)
	return true
}

// search notes the other nodes' slots among the requests that have yet to run. It returns how far it could read.
func (d *drain) search(limits resp.Limits) (bytes uint64) {
	seen := make(map[topology.Slot]bool)
	input, _ := d.inputBehind()
	epoch := d.epochs.Of(d.begunBytes, d.ranBytes+uint64(len(input)))
	note := func(slot topology.Slot) {
		if !seen[slot] && (!d.node.isPrimary(slot) || d.mayBeEarlier(slot)) {
			seen[slot], d.holders = true, append(d.holders, redirect.Queued(slot, epoch))
		}
	}
	if !d.node.Leads(d.slot) || d.mayBeEarlier(d.slot) {
		note(d.slot)
	}
	var words, keys [][]byte
	for size := 0; ; bytes += uint64(size) {
		if words, size = resp.AppendWords(words[:0], input[bytes:], limits); size == 0 {
			return d.ranBytes + bytes
		}
		if keys = d.node.Keys(words, keys[:0]); len(keys) > 0 {
			note(partition.Slot(partition.Of(keys[0])))
		}
	}
}

// mayBeEarlier reports whether a slot has come back to this node. The connection's requests may then have been sent before
// those at the node that had it in between. Each waits for the other, until that one's are refused.
func (c *Conn) mayBeEarlier(slot topology.Slot) bool {
	_, shard := c.node.shardLayout(slot)
	return c.waited[c.node.Cluster.ShardOf(slot)].isBack(shard)
}

// Passed reports whether another node may have run requests that were sent after the one in hand. A nil Conn has had none.
func (c *Conn) Passed() bool { return c != nil && c.skipped.Has(c.begunBytes) && c.slotHasMoved() }

func (c *Conn) slotHasMoved() bool {
	_, shard := c.node.shardLayout(c.slot)
	return !c.node.isPrimary(c.slot) || shard.Turned > c.skipped.Serial
}
