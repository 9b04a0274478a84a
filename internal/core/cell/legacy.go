package cell

import (
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/receiver"
	"github.com/homestead-db/homestead/internal/data/layout"
)

// This file replays the records that only formats 1 and 2 wrote. Those loaded a copy over the
// cell's data, and a checkpoint may have been saved halfway. So a replica does as they did,
// and if the log ends before the copy does, the data stays torn until a staged one replaces it.

// lapsed is format 1's declaration of a lost region, which a restart ended.
type lapsed struct{}

func (*lapsed) Code(c *wire.Codec) { wire.Int(c, new(uint8)) }

// prune is format 2's record that deletes some of what a merge is going to replace.
type prune struct{ Effects []byte }

func (r *prune) Code(c *wire.Codec) { c.Bytes(&r.Effects) }

func (c *Cell) replayChunk(r *receiver.Chunk) {
	if len(r.Cursor) == 0 && !r.Merges {
		c.store().Erase()
		c.lanes.Tear = lane.Tear{Torn: true}
	}
	c.must(c.store().Apply(layout.UpgradeEffects(r.Effects)))
	if len(r.Next) == 0 {
		cp := c.emptyCheckpoint(group.Members{})
		c.must(c.decodeCheckpoint(r.Checkpoint, cp))
		if r.Merges {
			c.lanes.Mix(cp.Lanes)
		}
		c.receiver.EndLoad(cp.Lanes)
	}
}

func (c *Cell) replayMerge(m *lane.Merge) {
	if c.lanes.Loading && !c.lanes.BeginMerge(m, c.applyEntry) {
		c.logger.Warn("discarding the replica's data, as it has applied more than the leader that merged")
		c.group.Abandon()
	}
}

func (c *Cell) replayPrune(r *prune) {
	if c.lanes.Tear.Floor != (lane.Vector{}) {
		c.must(c.store().Apply(layout.UpgradeEffects(r.Effects)))
	}
}

func (c *Cell) reportTear() {
	if tear := c.lanes.Tear; tear.Torn {
		c.logger.Warn("an earlier release left a copy half done", "merge", tear.Floor != lane.Vector{})
	}
}
