package server

import (
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/admission"
	"github.com/homestead-db/homestead/internal/sys/fiber"
)

// The causes of refusals for overload.
var (
	causeBehind   = []byte("overloaded: the node is behind with this connection's requests")
	causeNoWindow = []byte("overloaded: more requests are under way in this shard than it has lately answered")
)

// windows admit one shard's calls. Reads and writes wait for different things, so each have one.
type windows struct{ reads, writes admission.Window }

func (s *Server) windowFor(k *call.Call) *admission.Window {
	shard := &s.windows[s.options.Cluster.ShardOf(k.Slot)]
	if k.Kind.Changes() {
		return &shard.writes
	}
	return &shard.reads
}

// A waiter is a connection's place in the line for a window.
type waiter struct {
	task          *fiber.Task
	woken, lapsed atomic.Bool
}

func (w *waiter) Wake() {
	w.woken.Store(true)
	w.task.Wake()
}

func (w *waiter) lapse() {
	w.lapsed.Store(true)
	w.Wake()
}

// enter finds a call a seat in its window, and reports whether it did. It waits for one unless
// the connection is shedding load, or in any case for the rest of a request that has begun.
func (c *conn) enter(window *admission.Window, k *call.Call, begun bool) (admission.Seat, bool) {
	b, roomTimeout := &c.backlog, c.server.limits.roomTimeout
	applicant := admission.Applicant{PartitionHash: uint64(k.Slot), Bulk: b.deep}
	since := b.arrived
	if b.deep || begun { // they start once those before them have
		since = c.now
	}
	seat, ok := window.Enter(applicant, c.now)
	if !ok && (begun || !b.shedding(c.now)) {
		w := &waiter{task: c.task}
		timer := time.AfterFunc(since+roomTimeout-c.now, w.lapse)
		defer timer.Stop()
		for applicant.Waiter = w; !w.lapsed.Load() && (begun || !b.shedding(c.now)); {
			if seat, ok = window.Enter(applicant, c.now); ok {
				break
			}
			for c.flush(); !w.woken.Swap(false) && (begun || !b.shedding(c.now)); c.flush() {
				c.suspend()
				c.readAhead()
			}
			applicant.Bulk = b.deep
		}
	}
	if !ok {
		b.shed(c.now)
	}
	k.Waited = min(c.now-since, roomTimeout)
	return seat, ok
}
