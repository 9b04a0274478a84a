package server

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// This file keeps what is under way at one node from harm, when slot maps turn to another. It has both sides: the
// node that gives up a shard tells its directory of open transactions and calls, and the one that takes it waits.

// turns is what a server knows for its directory.
type turns struct {
	mu      sync.Mutex
	watches [topology.Slots]int32
	// redirectedAt is when a client that sends unawaited requests last got MOVED.
	redirectedAt atomic.Int64
}

// A turnWait says how far a connection has waited for a shard's former primary.
type turnWait struct {
	turn uint64
	// againUntil is set while the client may have been turned for only one slot, and be fetching the map that turns the rest.
	againUntil time.Duration
}

// WithWatches implements directory.Clients.
func (s *Server) WithWatches(f func(watched func(topology.Slot) bool)) {
	t := &s.turns
	t.mu.Lock()
	defer t.mu.Unlock()
	f(func(slot topology.Slot) bool { return t.watches[slot] > 0 })
}

// keepSlot has maps name this node for a slot until the connection's transaction ends, if they do now.
func (c *conn) keepSlot(slot topology.Slot) bool {
	c.releaseSlot()
	t := &c.server.turns
	t.mu.Lock()
	defer t.mu.Unlock()
	if !c.isPrimary(slot) {
		return false
	}
	t.watches[slot]++
	c.routing.kept, c.routing.keeps = slot, true
	return true
}

func (c *conn) releaseSlot() {
	if r, t := c.routing, &c.server.turns; r.keeps {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.watches[r.kept]--
		r.keeps = false
	}
}

// letOthersPass holds up a client that may just have been turned to this node, until what it sent to the other has ended.
func (c *conn) letOthersPass(slot topology.Slot) {
	layout, shard := c.shardLayout(slot)
	r, o := c.routing, &c.server.options
	// A leader may be the last to hear that it has become the primary.
	primary := shard.PrimaryOf(slot).Node == o.Self.ID
	if early := !primary && shard.Leader.Node == o.Self.ID && c.has(sendsUnawaited); !early && (!primary || !c.awaitsOthers(slot, shard)) {
		return
	}
	if layout.Direct && (r.agedBytes <= 0 || r.agedAt < shard.Turned) {
		c.readAhead()
		r.agedBytes, r.agedAt = 1+len(c.work.batch.behind)+c.backlog.bytes, layout.Serial // which wait too, and so need not again
		var ended, redirecting atomic.Bool
		o.Backend.AwaitFormers(func(lately bool) {
			redirecting.Store(lately)
			ended.Store(true)
			c.task.Wake()
		})
		r.parked = true // or two nodes that have swapped leads would wait for each other
		c.await(func() bool { return ended.Load() || c.stopped.Load() })
		r.parked, r.redirecting = false, redirecting.Load()
	}
	if r.waited == nil {
		r.waited = make(map[topology.Shard]turnWait)
	}
	if id := o.Cluster.ShardOf(slot); primary && r.waited[id].turn < shard.Turned {
		w := turnWait{turn: shard.Turned}
		if r.redirecting {
			w.againUntil = c.now + c.server.limits.fetchTime
		}
		r.waited[id] = w
	}
}

// awaitsOthers reports whether the client may have sent the shard's earlier requests to another node, and not awaited them.
func (c *conn) awaitsOthers(slot topology.Slot, shard *topology.ShardLayout) bool {
	if shard.Turned == 0 || !c.has(sendsUnawaited) {
		return false
	}
	w := c.routing.waited[c.server.options.Cluster.ShardOf(slot)]
	return w.turn < shard.Turned || c.now < w.againUntil
}

// A drain follows one connection: first through the input that had arrived, and then through the calls that came of it.
type drain struct {
	*conn
	bytes, calls uint64
	read         bool
}

// Drain implements directory.Clients.
func (s *Server) Drain() (redirecting bool) {
	var drains []*drain
	for _, c := range s.connections() {
		if c.has(sendsUnawaited) {
			c.mu.Lock()
			if c.routing != nil && !c.closed {
				drains = append(drains, &drain{conn: c, bytes: c.routing.readBytes + uint64(c.socket.Unread())})
			}
			c.mu.Unlock()
		}
	}
	for began := poll.Now(); poll.Now()-began < s.limits.maxDrainTime; time.Sleep(time.Millisecond) {
		if drains = slices.DeleteFunc(drains, (*drain).ended); len(drains) == 0 {
			break
		}
	}
	at := time.Duration(s.turns.redirectedAt.Load())
	return at != 0 && poll.Now()-at < s.limits.maxDrainTime+s.limits.fetchTime
}

func (d *drain) ended() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	r := d.routing
	popped := r.submitted - uint64(d.queue.calls)
	if !d.read {
		idle := d.work == nil && (r.readBytes >= d.bytes || d.socket.Unread() == 0) && d.backlog.bytes == 0
		if d.read = idle || r.ranBytes > d.bytes || r.parked || d.closed || d.deaf.Load(); !d.read {
			return false
		}
		for p, n := d.queue.head, popped+1; p != nil; p, n = p.next, n+1 {
			if _, shard := d.shardLayout(topology.Slot(p.slot)); shard.Leader.Node != d.server.options.Self.ID {
				d.calls = n
			}
		}
	}
	return popped >= d.calls || d.closed || d.deaf.Load()
}
