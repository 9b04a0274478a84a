package cell

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/snapshot"
)

// This file is every replica's side of a load. Chunks fill the store's spare bank, and the last
// one switches the banks. A node's reserve has room for one shard twice, so its cells take turns.

// staging is what a replica has of a load.
type staging struct {
	loaded loadMark
	staged bool // the spare bank has some of a copy
	// berth is its claim on the node's bay, which it keeps until that room is free again.
	berth flow.Claim
}

// A loadMark says how far a load has got. Every replica has it, so the next leader goes on
// from there.
type loadMark struct {
	From topology.Region
	snapshot.Position
}

func (m *loadMark) Code(c *wire.Codec) {
	wire.Int(c, &m.From)
	m.Position.Code(c)
}

// resumeStaging goes on from a checkpoint. That of a merge has no mark, so the spare bank of any
// cell that is loading may be in use.
func (c *Cell) resumeStaging(mark loadMark) {
	if c.loaded, c.staged = mark, c.lanes.Loading; mark.Offset > 0 {
		c.occupyBay()
	}
}

// applyLoadChunk stages a part of a copy.
func (c *Cell) applyLoadChunk(r *Chunk) {
	if r.inPlace {
		c.replayChunk(r)
		return
	}
	if len(r.Cursor) == 0 {
		c.unstage()
	}
	c.occupyBay()
	c.must(c.store().Spare().Apply(r.Effects))
	if !r.Merges {
		c.loaded = loadMark{r.From, snapshot.Position{Snapshot: r.Snapshot, Cursor: slices.Clone(r.Next), Offset: r.End}}
	}
	if len(r.Next) == 0 {
		cp := c.emptyCheckpoint(group.Members{})
		c.must(c.decodeCheckpoint(r.Checkpoint, cp))
		c.live.Store(c.store().Switch())
		c.staged, c.saving.due = false, true // which frees the old data
		c.endLoad(cp.Lanes)
	}
}

// endLoad goes on from the data that a summary describes.
func (c *Cell) endLoad(summary *lane.State) {
	c.lanes.Loaded(summary)
	c.adopt(c.lanes)
	c.logger.Info("loaded a copy of the data")
}

// unstage drops a copy that is not whole.
func (c *Cell) unstage() {
	c.store().Spare().Erase()
	c.saving.due = c.saving.due || c.staged
	c.loaded, c.staged = loadMark{}, false
}

// doubles reports whether a copy takes room beside data of the cell's own. One that is being
// founded has next to none, and may load beside any others.
func (c *Cell) doubles() bool { return !c.lanes.Doubt }

// occupyBay claims the room for as long as the source would wait.
func (c *Cell) occupyBay() {
	if c.staged = true; c.doubles() {
		now := c.env.Now()
		c.env.Bay().Occupy(&c.berth, now+snapshot.Patience, now)
	}
}

// tickBay leaves the bay once a checkpoint has freed one of the banks.
func (c *Cell) tickBay() {
	if !c.staged && !c.saving.due && !c.saving.busy {
		c.berth.Release()
	}
}

func (c *Cell) crowded(now time.Duration) bool {
	return c.lanes.Loading && c.doubles() && c.env.Bay().Taken(&c.berth, now)
}
