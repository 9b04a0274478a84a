package server

import (
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/admission"
	"github.com/homestead-db/homestead/internal/redis/inbound"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/redis/route"
	"github.com/homestead-db/homestead/internal/sys/fiber"
)

var causePaused = []byte(call.Paused)

// windows admit one shard's calls. These kinds wait for different things, so each has its own, and one for the process.
type windows struct{ reads, coldReads, writes, bulkyWrites admission.Window }

func newWindows(cluster *topology.Cluster, memory *budget.Budget, full func() bool) []windows {
	process := func() *admission.ProcessWindow { return &admission.ProcessWindow{Room: memory.CallRoom} }
	reads, coldReads, writes, bulkyWrites := process(), process(), process(), process()
	writes.Full = full
	all, slots := make([]windows, cluster.MaxShards()), topology.Slots/cluster.Shards+1
	for i := range all {
		w := &all[i]
		w.reads.Process, w.coldReads.Process, w.writes.Process, w.bulkyWrites.Process = reads, coldReads, writes, bulkyWrites
		w.reads.Slots, w.coldReads.Slots, w.writes.Slots, w.bulkyWrites.Slots = slots, slots, slots, slots
	}
	return all
}

func (s *Server) windowFor(k *call.Call, bytes int) *admission.Window {
	switch shard := &s.windows[s.options.Cluster.ShardOf(k.Slot)]; {
	case k.Cold:
		return &shard.coldReads
	case !k.Kind.Changes():
		return &shard.reads
	case bytes < call.BulkyBytes:
		return &shard.writes
	default:
		return &shard.bulkyWrites
	}
}

// A waiter is a connection's place in the line for a window.
type waiter struct {
	task   *fiber.Task
	listed atomic.Bool
}

func (w *waiter) Wake() {
	w.listed.Store(false)
	w.task.Wake()
}

func (c *conn) applicant(k *call.Call) admission.Applicant {
	return admission.Applicant{Slot: k.Slot, Lag: c.input.Lag(), Fingerprint: admission.Fingerprint(k.Slot, k.Program.Commands)}
}

// enter finds a call of some size a seat in its window, or else says what kept it out. A connection
// that is shedding load waits for one only briefly, or to finish a request that has begun.
func (c *conn) enter(window *admission.Window, k *call.Call, bytes int, begun bool) (seat admission.Seat, full admission.Limit) {
	b, applicant := &c.input, c.applicant(k)
	applicant.Bytes, applicant.Bulk = bytes, c.yieldsSeats()
	b.Flooded = window.Flooded()
	atOnce := b.Flooded && !applicant.Bulk && !c.has(library.Waits)
	if full = admission.Backlog; c.resend() {
		seat, full = window.Enter(applicant, c.now)
	}
	mayWait := func() bool {
		return (begun || !atOnce && b.MayWait(k.Cold, c.now)) && c.expired() == nil
	}
	if full != admission.None && mayWait() {
		seat, full = c.awaitSeat(window, applicant, full, mayWait)
	}
	if full != admission.None {
		window.Refuse(applicant, c.now)
	}
	if full == admission.ShardQueue && k.Cold { // a slow disk is no reason to refuse other requests
		b.ShedCold(c.now)
	} else if full != admission.None && c.hindrance() == nil {
		b.Shed(c.now)
	}
	if !b.Shedding(c.now) { // or it is known to be live traffic, of which nothing is sent again
		k.Round = c.resender.round
	}
	k.Bulk = c.inBulk(bytes)
	waited := c.now - c.since()
	if !k.Bulk {
		waited += b.Unseen
	}
	longest := c.server.limits.roomTimeout
	if c.routing != nil && c.now <= c.routing.Deadline() { // so it may have waited for other nodes
		longest = max(longest, route.DefaultLimits.MaxWaitTime)
	}
	k.Waited = max(k.Waited, min(waited, longest)) // an expensive read may have run for longer
	return seat, full
}

// refuseStale refuses the workspace's call without looking for a seat.
func (c *conn) refuseStale(s shape) {
	k := &c.work.call
	window := c.server.windowFor(k, k.Program.Size())
	window.Refuse(c.applicant(k), c.now)
	c.input.Flooded = window.Flooded()
	c.refuse(s, admission.Backlog.Cause())
}

// awaitSeat waits for roomTimeout of a call's time, which in a bulk load that waits begins only with the reply before.
// Other loads' rounds may keep a window full for many seconds, so a load with no call under way soon gets one seat.
func (c *conn) awaitSeat(window *admission.Window, a admission.Applicant, full admission.Limit, mayWait func() bool) (seat admission.Seat, _ admission.Limit) {
	w, began, roomTimeout := &waiter{task: c.task}, c.now, c.server.limits.roomTimeout
	timer, quietTime := time.AfterFunc(roomTimeout, c.task.Wake), roomTimeout/5
	defer timer.Stop()
	for a.Waiter = w; mayWait(); c.readAhead() {
		c.flush()
		quiet := c.output.Places() == 0 && c.inBulk(a.Bytes)
		a.Again = quiet && c.now-began >= quietTime && window.AnsweredAt() > began
		if c.resend() && (a.Again || !w.listed.Swap(true)) {
			a.Lag, a.Bulk = c.input.Lag(), c.yieldsSeats()
			if seat, full = window.Enter(a, c.now); full == admission.None {
				return seat, full
			}
		}
		if c.resender.crowded { // which is the client's doing
			c.await(func() bool { return !c.resender.crowded })
			began = c.now
		}
		until := min(c.since()+roomTimeout, max(began, window.AnsweredAt())+2*roomTimeout)
		if c.now >= until {
			break
		}
		if quiet {
			until = min(until, c.now+quietTime)
		}
		if graceEnd := c.input.GraceEnd(); c.input.Shedding(c.now) && c.now < graceEnd {
			until = min(until, graceEnd)
		}
		timer.Reset(until - c.now)
		c.heldBack.Store(true)
		c.suspend()
	}
	return seat, full
}

// inBulk reports whether a request of some size is one of many, whose sender would rather wait
// than be refused. A large one may only seem so.
func (c *conn) inBulk(bytes int) bool {
	alone := bytes >= inbound.ReadBytes/2 && c.output.Places() == 0 && c.input.Bytes() == 0
	return !alone && c.input.Bulk(c.now)
}

// yieldsSeats reports whether the connection's calls must leave part of a window to others.
func (c *conn) yieldsSeats() bool { return c.input.YieldsSeats(c.output.Places() > 0, c.now) }
