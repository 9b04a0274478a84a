package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/clock"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/mobility"
)

// A view is what a leader publishes so that reads can be served without it. It
// is immutable, and never claims more than the store holds.
type view struct {
	spell
	policy   *mobility.Policy
	applied  lane.Vector
	homes    topology.RegionSet // whose lanes may have users
	fenced   topology.RegionSet // whose lanes a whole restore is filling
	leaseEnd time.Duration
	// until is when each lane stops being readable: its copy gets too old, or the
	// leader's lease ends.
	until  [topology.MaxRegions]time.Duration
	epochs [topology.MaxRegions]lane.Epoch
}

// A spell is an unbroken run of views, during which the store only moves forward. Whatever
// erases or replaces its data withdraws the view first.
type spell struct {
	servingTerm ServingTerm
	era         clock.Era
	number      uint64        // within the leader's term
	end         topology.Slot // of the slots that it serves
}

// publish replaces the view, if it has changed.
func (l *leader) publish() {
	if !l.serving || l.lanes.Loading {
		l.view.Store(nil)
		return
	}
	old := l.view.Load()
	if old == nil {
		l.spells++
	}
	v := view{spell: spell{l.servingTerm, l.clock.Era(), l.spells, l.relay.Splits.End}, policy: l.policy, applied: l.lanes.Applied(), leaseEnd: l.group.LeaseEnd()}
	// A region that hears the others but cannot answer stays fresh. It refuses reads
	// all the same, so that its callers move to one that also takes their writes.
	isolated := l.replicator.Isolated()
	fenced, known := l.relay.FencedLanes()
	v.homes, v.fenced = l.replicator.Membership().Homes(), fenced
	for id := range l.lanes.Logs {
		log := &l.lanes.Logs[id]
		v.epochs[id] = log.PointAt(log.Applied).Epoch
		if freshUntil := l.replicator.FreshUntil(lane.ID(id)); l.floors[id].reach(log.Applied, freshUntil) && !isolated && known {
			v.until[id] = min(freshUntil, v.leaseEnd)
		}
	}
	if old == nil || *old != v {
		l.view.Store(new(v))
	}
}

// A basis is what a local read rests on: a view, at a moment between the call's arrival and its
// first look at the data. The read may then wait and take any time. It finds no less than the view
// promised, so long as the basis stands.
type basis struct {
	*view
	at time.Duration
}

// shows reports whether a slot is served, and a lane is fresh enough and has all that a session has seen.
func (b basis) shows(slot topology.Slot, id lane.ID, after *lane.Vector) bool {
	return slot < b.end && b.at < b.until[id] && b.applied[id] >= after[id]
}

// stands is the one check between a local read's last look at the data and its reply. It reports
// whether what was read may be returned, and how far the lanes may be reflected in that.
//
// The lease must still run. After it another replica may lead, which need not know of all that this
// one has found to be final since.
func (c *Cell) stands(b basis) (seen lane.Vector, ancestry *lane.Ancestry, ok bool) {
	for id := range c.cluster.Regions { // first, as an erasure would take these back
		seen[id] = lane.Position(c.reflected[id].Load())
	}
	ancestry = c.forwarder.Ancestry()
	current := c.view.Load()
	now, timely := c.clock.In(b.era)
	return seen, ancestry, timely && current != nil && current.spell == b.spell && now < current.leaseEnd
}

// heedFence withdraws a view from before a lane was fenced, as a read under way could find a part of the restore.
func (c *Cell) heedFence() {
	if v := c.view.Load(); v != nil {
		if fenced, _ := c.relay.FencedLanes(); fenced&^v.fenced != 0 {
			c.view.Store(nil)
		}
	}
}
