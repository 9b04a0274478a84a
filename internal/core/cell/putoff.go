package cell

import (
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// The writes of a leader's own lanes wait for it to apply them. Other regions' writes wait only for its commit and its
// acknowledgement, and come in large batches. So it leaves applying those to its host's spare time, as a follower does
// all its entries. It puts none off beyond its next tick, its lead, or a record that is no batch. Meanwhile its followers
// are not told that those entries are committed.

// Behind reports whether something is ready to be applied that no commit waits for. The host
// chooses when to call ApplyNext, and then Advance.
func (c *Cell) Behind() bool { return c.putOff || c.group.Behind() }

func (m machine) PutOffFrom() group.Index {
	if m.putOff {
		return m.putOffFrom
	}
	return 0
}

// ApplyNext applies at most one entry, while the replica is Behind.
func (c *Cell) ApplyNext() {
	if !c.putOff {
		c.group.ApplyNext()
		return
	}
	id, entry, ok := c.lanes.Next(c.limits.BatchBytes)
	if c.putOff = ok; ok {
		c.applyEntry(id, entry)
	}
}

// applyAwaited is applyFinal, less what may be put off.
func (c *Cell) applyAwaited() {
	l := c.leader
	if l == nil || !l.serving {
		c.applyFinal()
		return
	}
	if !c.putOff {
		c.putOffFrom = c.group.Applied().Index
	}
	c.putOff = false
	for id := range lane.ID(len(c.lanes.Logs)) {
		for l.replicator.Tenure(id) != 0 && c.lanes.HasNext(id) {
			c.applyEntry(id, c.lanes.NextIn(id, c.limits.BatchBytes))
		}
	}
	for id := range lane.ID(len(c.lanes.Logs)) {
		c.putOff = c.putOff || c.lanes.HasNext(id)
	}
	if c.putOff && !l.replicator.Steady() {
		c.applyPutOff()
	}
}

func (c *Cell) applyPutOff() {
	if c.putOff {
		c.putOff = false
		c.applyFinal()
	}
}
