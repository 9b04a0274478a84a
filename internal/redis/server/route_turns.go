package server

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/redis/redirect"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// This file keeps what is under way at one node from harm, when slot maps turn to another. It has both sides: the
// node that gives up a shard tells its directory of open transactions and calls, and the one that takes it waits.

// turns is what a server knows for its directory.
type turns struct {
	mu      sync.Mutex
	watches [topology.Slots]int32
	// watched says that any slot has ever been.
	watched   atomic.Bool
	redirects redirect.Ledger
}

// A turnWait says how far a connection has waited for a shard's former primary.
type turnWait struct {
	turn uint64
	// againUntil is set while the client may have been turned for only one slot, and be fetching the map that turns the rest.
	againUntil time.Duration
	// report is set if a request has given up on it. The next one goes on waiting, or a silent node would have all refused.
	report *drainReport
}

// A drainReport is nil until the other nodes have drained.
type drainReport = atomic.Pointer[topology.Drained]

// WithWatches implements directory.Clients.
func (s *Server) WithWatches(f func(watched func(topology.Slot) bool)) {
	t := &s.turns
	t.mu.Lock()
	defer t.mu.Unlock()
	f(func(slot topology.Slot) bool { return t.watches[slot] > 0 })
}

// HasWatchers implements directory.Clients.
func (s *Server) HasWatchers() bool { return s.turns.watched.Load() }

// keepSlot has maps name this node for a slot until the connection's transaction ends, if they do now.
func (c *conn) keepSlot(slot topology.Slot) bool {
	t := &c.server.turns
	t.mu.Lock()
	defer t.mu.Unlock()
	if !c.isPrimary(slot) {
		return false
	}
	if c.routing.keeps {
		t.watches[c.routing.kept]--
	}
	t.watches[slot]++
	t.watched.Store(true)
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

// followRedirect holds up a request that was sent behind a redirected one, until that has run at the new primary.
func (c *conn) followRedirect(slot topology.Slot) error {
	r, l := c.routing, &c.server.limits
	m, _ := c.moveOf(slot)
	if m == nil || m.id == 0 {
		return nil
	}
	var entry topology.Redirect
	free := func() bool {
		entry = c.server.turns.redirects.Advance(m.id, topology.Passed, c.now)
		return !redirect.KeepsPlace(entry)
	}
	if !free() {
		r.heldBy = m.id
		c.awaitAtMost(r.deadline-c.now, free)
		r.heldBy, r.tryAt = 0, c.now+l.redirectInterval // as the client has turned, and a redirect would be passed
		if !free() {
			return errQueued
		}
	}
	if entry.State == topology.Passed && !m.toldPassed {
		if m.toldPassed = c.notify(0, entry, r.deadline-c.now); !m.toldPassed {
			return errQueued
		}
	}
	return nil
}

// notify has a node take a copy of a redirect, or all if that is zero, and reports whether they did so in time.
func (c *conn) notify(node topology.NodeID, entry topology.Redirect, limit time.Duration) bool {
	var told atomic.Bool
	c.server.options.Backend.Notify(node, entry, func() {
		told.Store(true)
		c.task.Wake()
	})
	c.awaitAtMost(limit, told.Load)
	return told.Load()
}

// letOthersPass holds up a client that may just have been turned to this node, until what it sent to others has ended.
// It returns the error for a redirected request that has lost its place.
func (c *conn) letOthersPass(slot topology.Slot, words [][]byte) error {
	layout, shard := c.shardLayout(slot)
	r, o := c.routing, &c.server.options
	if r.resent == 0 {
		if r.resent = c.server.turns.redirects.FindPassed(slot, words); r.resent != 0 {
			return errPassed
		}
	}
	// A leader may be the last to hear that it has become the primary.
	primary := shard.PrimaryOf(slot).Node == o.Self.ID
	early := !primary && shard.Leader.Node == o.Self.ID
	if r.resent != 0 || !early && (!primary || !c.awaitsOthers(slot, shard)) {
		return nil
	}
	id := o.Cluster.ShardOf(slot)
	if r.waited == nil {
		r.waited, r.queued = make(map[topology.Shard]turnWait), make(map[topology.Slot]*redirect.Wait)
	}
	switch w := r.waited[id]; {
	case !layout.Direct:
		r.undrained = nil
	case r.agedBytes > 0 && r.agedAt >= shard.Turned:
	case w.report != nil && w.turn == shard.Turned:
		if r.agedBytes = 0; !c.awaitReport(w.report) { // which is older than this input, and so covers no other shard
			r.agedBytes, r.agedAt = c.waitingBytes(), layout.Serial
		}
	default:
		c.awaitDrains(nil)
		if r.undrained != nil && primary {
			r.waited[id] = turnWait{turn: shard.Turned, report: r.undrained}
		}
	}
	if err := c.awaitEarlier(slot, words); err != nil || r.resent != 0 {
		return err
	}
	if old := r.waited[id]; primary && (old.turn < shard.Turned || old.report != nil) {
		w := turnWait{turn: shard.Turned}
		if r.drained.Redirecting {
			w.againUntil = c.now + c.server.limits.fetchTime
		}
		r.waited[id] = w
	}
	return nil
}

// awaitEarlier waits for what the latest report has for a slot, unless the request in hand takes a redirected one's place.
func (c *conn) awaitEarlier(slot topology.Slot, words [][]byte) error {
	const retryInterval = 2 * time.Millisecond
	r := c.routing
	for began, asked := c.now, false; ; asked = true {
		if r.undrained != nil {
			return errUndrained
		}
		if id, found := redirect.Find(r.drained.Redirects, slot, words); found {
			delete(r.queued, slot) // as more may have followed it to the old primary
			return c.takePlace(id)
		}
		wait := c.queuedWait(slot, asked)
		awaited := redirect.Awaited(r.drained.Redirects, slot)
		if awaited == nil {
			delete(r.queued, slot)
			return nil
		}
		until := r.deadline
		if slices.ContainsFunc(awaited, redirect.IsQueued) { // so it is as if late in a pipeline
			// Two connections may be waiting for each other, each with thousands of requests. So their patience runs out.
			until = began + c.server.limits.maxDrainTime>>wait.Failures
		}
		if r.deadline = max(r.deadline, until); c.now >= until {
			wait.Failures++
			return errQueued
		}
		c.awaitAtMost(retryInterval, func() bool { return false })
		if bytes, at := r.agedBytes, r.agedAt; !c.awaitDrains(awaited) {
			r.agedBytes, r.agedAt, r.undrained = bytes, at, nil // the last report still serves other slots
			wait.Failures++
			return errQueued
		}
	}
}

// queuedWait returns a slot's wait, and leaves in the report only what that is for. One is kept from a report that the
// request in hand has asked for, and in which no redirect hides what is queued behind it.
func (c *conn) queuedWait(slot topology.Slot, asked bool) *redirect.Wait {
	r := c.routing
	_, shard := c.shardLayout(slot)
	whole := !slices.ContainsFunc(redirect.Awaited(r.drained.Redirects, slot), func(e topology.Redirect) bool { return !redirect.IsQueued(e) })
	if wait := r.queued[slot]; whole && wait != nil && wait.Turn == shard.Turned {
		r.drained.Redirects = wait.Earlier(r.drained.Redirects, slot)
		return wait
	}
	wait := redirect.NewWait(r.drained.Redirects, slot, shard.Turned)
	if delete(r.queued, slot); whole && asked {
		r.queued[slot] = wait
	}
	return wait
}

// awaitDrains has the other nodes advance some of their redirects and drain, and reports whether they did so in time.
// The input that has arrived waits too, and so need not again.
func (c *conn) awaitDrains(requests []topology.Redirect) bool {
	r, backend := c.routing, c.server.options.Backend
	c.readAhead()
	r.agedBytes, r.agedAt = c.waitingBytes(), backend.Layout().Serial
	report := new(drainReport)
	backend.AwaitDrains(requests, func(d topology.Drained) {
		report.Store(&d)
		c.task.Wake()
	})
	return c.awaitReport(report)
}

func (c *conn) waitingBytes() int { return 1 + len(c.work.batch.behind) + c.input.Bytes() }

func (c *conn) awaitReport(report *drainReport) (came bool) {
	r := c.routing
	defer c.wakeAt(r.deadline).Stop()
	r.atBarrier = true
	c.await(func() bool {
		if report.Load() != nil || c.now >= r.deadline {
			return true
		}
		c.readAhead() // for a drain to search
		return c.output.Aborted()
	})
	c.work.batch.void.Fill() // even if the report came at once
	r.atBarrier, r.undrained = false, report
	if drained := report.Load(); drained != nil {
		r.drained, r.undrained = *drained, nil
		for _, e := range drained.Redirects {
			if e.State == topology.Passed {
				c.server.Note(e)
			}
		}
	}
	return r.undrained == nil
}

// takePlace lets the request in hand run as a redirected one, unless that has been passed.
func (c *conn) takePlace(id uint64) error {
	r := c.routing
	if r.resent = id; !c.awaitDrains([]topology.Redirect{{ID: id, State: topology.Arrived}}) {
		return errUndrained
	}
	if slices.ContainsFunc(r.drained.Redirects, func(e topology.Redirect) bool { return e.ID == id && e.State == topology.Passed }) {
		return errPassed
	}
	return nil
}

// leavePlace follows a redirected request, and lets those run that were sent behind it to the old primary.
func (c *conn) leavePlace() {
	r := c.routing
	defer c.countWaits(c.input.Arrived, c.input.Excused)
	c.awaitCalls()
	answered := topology.Redirect{ID: r.resent, State: topology.Answered}
	c.server.Advance(answered)
	r.deadline = max(r.deadline, c.now+c.server.limits.passingTime)
	c.awaitDrains([]topology.Redirect{answered})
	r.resent = 0
}

// awaitsOthers reports whether the client may have sent a slot's earlier requests to another node, and not awaited them.
func (c *conn) awaitsOthers(slot topology.Slot, shard *topology.ShardLayout) bool {
	if !c.has(library.SendsUnawaited) {
		return false
	}
	r := c.routing
	w := r.waited[c.server.options.Cluster.ShardOf(slot)]
	return w.turn < shard.Turned || w.report != nil || c.now < w.againUntil || c.server.turns.redirects.Expects(slot) ||
		slices.ContainsFunc(r.drained.Redirects, func(e topology.Redirect) bool { return e.Slot == slot && redirect.KeepsPlace(e) })
}

// Advance implements directory.Clients.
func (s *Server) Advance(r topology.Redirect) { s.turns.redirects.Advance(r.ID, r.State, poll.Now()) }

// Note implements directory.Clients.
func (s *Server) Note(r topology.Redirect) { s.turns.redirects.Note(r, poll.Now()) }
