package route

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/redis/redirect"
)

// This file keeps what is under way at one node from harm, when slot maps turn to another. It has both sides: the
// node that gives up a shard tells its directory of open transactions and calls, and the one that takes it waits.

// A turnWait says how far a connection has waited for a shard's former primary.
type turnWait struct {
	turn uint64
	// back says that it has waited for an earlier turn too.
	back bool
	// againUntil is set while the client may have been turned for only one slot, and be fetching the map that turns the rest.
	againUntil time.Duration
	// report is set if a request has given up on it. The next one goes on waiting, or a silent node would have all refused.
	report *drainReport
}

func (w turnWait) isBack(shard *topology.ShardLayout) bool {
	return w.back || w.turn != 0 && w.turn < shard.Turned
}

// A drainReport is nil until the other nodes have drained.
type drainReport = atomic.Pointer[topology.Drained]

// keepSlot has maps name this node for a slot until the connection's transaction ends, if they do now.
func (c *Conn) keepSlot(slot topology.Slot) bool {
	t := c.node
	t.mu.Lock()
	defer t.mu.Unlock()
	if !c.node.isPrimary(slot) {
		return false
	}
	if c.keeps {
		t.watches[c.kept]--
	}
	t.watches[slot]++
	t.watched.Store(true)
	c.kept, c.keeps = slot, true
	return true
}

// Kept returns that slot, if there is one.
func (c *Conn) Kept() (slot topology.Slot, keeps bool) { return c.kept, c.keeps }

// ReleaseSlot follows the end of a transaction.
func (c *Conn) ReleaseSlot() {
	if t := c.node; c.keeps {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.watches[c.kept]--
		c.keeps = false
	}
}

// followRedirect holds up a request that was sent behind a redirected one, until that has run at the new primary.
func (c *Conn) followRedirect(slot topology.Slot) error {
	l := &c.node.Limits
	m, _ := c.moveOf(slot)
	if m == nil || m.id == 0 {
		return nil
	}
	var entry topology.Redirect
	free := func() bool {
		entry = c.node.redirects.Advance(m.id, topology.Passed, c.host.Now())
		return !redirect.KeepsPlace(entry)
	}
	if !free() {
		c.heldBy = m.id
		c.host.Await(c.deadline-c.host.Now(), free)
		c.heldBy, c.tryAt = 0, c.host.Now()+l.RedirectInterval // as the client has turned, and a redirect would be passed
		if !free() {
			return errQueued
		}
	}
	if entry.State == topology.Passed && !m.toldPassed {
		if m.toldPassed = c.host.Notify(0, entry, c.deadline-c.host.Now()); !m.toldPassed {
			return errQueued
		}
	}
	return nil
}

// letOthersPass holds up a client that may just have been turned to this node, until what it sent to others has ended.
// It returns the error for a redirected request that has lost its place.
func (c *Conn) letOthersPass(slot topology.Slot, words [][]byte) error {
	layout, shard := c.node.shardLayout(slot)
	if c.resent == 0 {
		if c.resent = c.node.redirects.FindPassed(slot, words); c.resent != 0 {
			return errPassed
		}
	}
	// A leader may be the last to hear that it has become the primary.
	primary := shard.PrimaryOf(slot).Node == c.node.Self
	early := !primary && shard.Leader.Node == c.node.Self
	// The client may also have been turned here while this node was the primary, though it is no longer.
	id, turn := c.node.Cluster.ShardOf(slot), shard.Turned
	if !primary {
		turn = shard.Gained
	}
	if c.resent != 0 || !early && (!primary && turn == 0 || !c.awaitsOthers(slot, turn, c.host.Now(), c.host.Traits())) {
		return nil
	}
	if c.waited == nil {
		c.waited, c.queued = make(map[topology.Shard]turnWait), make(map[topology.Slot]*redirect.Wait)
	}
	switch w := c.waited[id]; {
	case !layout.Direct:
		c.undrained = nil
	case c.agedBytes > 0 && c.agedAt >= shard.Turned:
	case w.report != nil && w.turn == shard.Turned:
		if c.agedBytes = 0; !c.awaitReport(w.report) { // which is older than this input, and so covers no other shard
			c.agedBytes, c.agedAt = c.waitingBytes(), layout.Serial
		}
	default:
		c.awaitDrains(nil)
		if c.undrained != nil && primary {
			c.waited[id] = turnWait{turn: shard.Turned, back: w.isBack(shard), report: c.undrained}
		}
	}
	if err := c.awaitEarlier(slot, words); err != nil || c.resent != 0 {
		return err
	}
	if old := c.waited[id]; primary && (old.turn < shard.Turned || old.report != nil) {
		w := turnWait{turn: shard.Turned, back: old.isBack(shard)}
		if c.drained.Redirecting {
			w.againUntil = c.host.Now() + c.node.Limits.FetchTime
		}
		c.waited[id] = w
	} else if !primary && (old.turn < turn || old.report != nil) {
		c.waited[id] = turnWait{turn: turn}
	}
	return nil
}

// awaitEarlier waits for what the latest report has for a slot, unless the request in hand takes a redirected one's place.
func (c *Conn) awaitEarlier(slot topology.Slot, words [][]byte) error {
	const retryInterval = 2 * time.Millisecond
	for began, asked := c.host.Now(), false; ; asked = true {
		if c.undrained != nil {
			return errUndrained
		}
		if id, found := redirect.Find(c.drained.Redirects, slot, words); found {
			delete(c.queued, slot) // as more may have followed it to the old primary
			return c.takePlace(id)
		}
		wait := c.queuedWait(slot, asked)
		awaited := redirect.Awaited(c.drained.Redirects, slot)
		if awaited == nil {
			delete(c.queued, slot)
			return nil
		}
		until := c.deadline
		if slices.ContainsFunc(awaited, redirect.IsQueued) { // so it is as if late in a pipeline
			until = began + c.patience(slot, wait)
		}
		if c.deadline = max(c.deadline, until); c.host.Now() >= until {
			return c.waitedInVain(wait)
		}
		c.host.Await(retryInterval, func() bool { return false })
		if bytes, at := c.agedBytes, c.agedAt; !c.awaitDrains(awaited) {
			c.agedBytes, c.agedAt, c.undrained = bytes, at, nil // the last report still serves other slots
			return c.waitedInVain(wait)
		}
	}
}

// patience is how long a request waits for those that are queued elsewhere. Two connections may be waiting for each other,
// each with thousands of requests for as many slots. So it runs out, and first at a node that has lost the slot again.
func (c *Conn) patience(slot topology.Slot, wait *redirect.Wait) time.Duration {
	most := c.node.Limits.MaxDrainTime
	if !c.node.isPrimary(slot) {
		most = min(most, c.node.Limits.PassingTime)
	}
	return most >> max(wait.Failures, c.failures)
}

func (c *Conn) waitedInVain(wait *redirect.Wait) error {
	wait.Failures++
	c.failures++
	return errQueued
}

// queuedWait returns a slot's wait, and leaves in the report only what that is for. One is kept from a report that the
// request in hand has asked for, and in which no redirect hides what is queued behind it.
func (c *Conn) queuedWait(slot topology.Slot, asked bool) *redirect.Wait {
	_, shard := c.node.shardLayout(slot)
	whole := !slices.ContainsFunc(redirect.Awaited(c.drained.Redirects, slot), func(e topology.Redirect) bool { return !redirect.IsQueued(e) })
	if wait := c.queued[slot]; whole && wait != nil && wait.Turn == shard.Turned {
		c.drained.Redirects = wait.Earlier(c.drained.Redirects, slot)
		return wait
	}
	wait := redirect.NewWait(c.drained.Redirects, slot, shard.Turned)
	if delete(c.queued, slot); whole && asked {
		c.queued[slot] = wait
	}
	return wait
}

// awaitDrains has the other nodes advance some of their redirects and drain, and reports whether they did so in time.
// The input that has arrived waits too, and so need not again.
func (c *Conn) awaitDrains(requests []topology.Redirect) bool {
	region := c.node.Region
	c.host.ReadAhead()
	c.agedBytes, c.agedAt = c.waitingBytes(), region.Layout().Serial
	report := new(drainReport)
	region.AwaitDrains(requests, func(d topology.Drained) {
		report.Store(&d)
		c.host.Wake()
	})
	return c.awaitReport(report)
}

func (c *Conn) waitingBytes() int { return 1 + len(c.host.Behind()) + c.input.Bytes() }

func (c *Conn) awaitReport(report *drainReport) (came bool) {
	c.atBarrier = true
	c.host.AwaitReading(c.deadline, func() bool { return report.Load() != nil }) // for a drain to search
	c.atBarrier, c.undrained = false, report
	if drained := report.Load(); drained != nil {
		c.drained, c.undrained = *drained, nil
		for _, e := range drained.Redirects {
			if e.State == topology.Passed {
				c.node.Note(e, c.host.Now())
			}
		}
	}
	return c.undrained == nil
}

// takePlace lets the request in hand run as a redirected one, unless that has been passed.
func (c *Conn) takePlace(id uint64) error {
	if c.resent = id; !c.awaitDrains([]topology.Redirect{{ID: id, State: topology.Arrived}}) {
		return errUndrained
	}
	if slices.ContainsFunc(c.drained.Redirects, func(e topology.Redirect) bool { return e.ID == id && e.State == topology.Passed }) {
		return errPassed
	}
	return nil
}

// Follow follows each request. After a redirected one, it lets those run that were sent behind that to the old primary.
func (c *Conn) Follow() {
	if c.resent != 0 && !c.host.Transaction().InMulti() {
		c.leavePlace()
	}
}

func (c *Conn) leavePlace() {
	defer c.countWaits(c.input.Arrived, c.input.Excused)
	c.host.AwaitCalls()
	answered := topology.Redirect{ID: c.resent, State: topology.Answered}
	c.node.Advance(answered, c.host.Now())
	c.deadline = max(c.deadline, c.host.Now()+c.node.Limits.PassingTime)
	c.awaitDrains([]topology.Redirect{answered})
	c.resent = 0
}

// awaitsOthers reports whether the client may have sent a slot's earlier requests to another node before some turn, and not awaited them.
func (c *Conn) awaitsOthers(slot topology.Slot, turn uint64, now time.Duration, traits library.Traits) bool {
	if !traits.Has(library.SendsUnawaited) {
		return false
	}
	w := c.waited[c.node.Cluster.ShardOf(slot)]
	return w.turn < turn || w.report != nil || now < w.againUntil || c.node.redirects.Expects(slot) ||
		slices.ContainsFunc(c.drained.Redirects, func(e topology.Redirect) bool { return e.Slot == slot && redirect.KeepsPlace(e) })
}
