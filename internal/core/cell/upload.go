package cell

import (
	"math"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/receiver"
	"github.com/homestead-db/homestead/internal/core/snapshot"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

// When the logs cannot bring a replica or a whole cell up to date, it is sent a snapshot
// of another's data. This file is the sender's side. The other is package receiver.

// serveMember answers a replica that rebuilds, or a damaged leader that loads this one's data.
func (c *Cell) serveMember(id topology.NodeID, m *snapshot.Request) {
	c.sender.Receive(m, func() *snapshot.Upload {
		if node, known := c.env.Lookup(id); known && node.Region != c.self.Region {
			if l := c.leader; l != nil && l.Leads() && l.replicator.MayRebuild(node.Region) {
				return c.uploadTo(node.Region, m, c.lanes.SummaryWithLineages())
			}
			return nil
		}
		if id == c.group.Leader() && c.group.Basis().Stale && m.Needs != (lane.Vector{}) { // a rebuild names no needs
			return c.uploadTo(c.self.Region, m, c.lanes.Summary())
		}
		if !c.group.MayCopyTo(id) || c.unsound() && !c.unrelieved() {
			return nil
		}
		data, cp := c.receiver.Offer(m.Wants)
		return c.upload(data, cp, func() group.Index { return max(cp.Group.Applied.Index, c.group.Matched(id)) })
	}, func(chunk *snapshot.Chunk) { c.env.SendBulk(id, chunk) })
}

// serveRegion answers a cell that loads.
func (c *Cell) serveRegion(region topology.Region, m *snapshot.Request) {
	c.sender.Receive(m, func() *snapshot.Upload {
		return c.uploadTo(region, m, c.lanes.Summary())
	}, func(chunk *snapshot.Chunk) {
		if c.leader != nil {
			c.leader.SendBulk(region, chunk)
		}
	})
}

func (c *Cell) uploadTo(region topology.Region, m *snapshot.Request, summary *lane.State) *snapshot.Upload {
	merging := m.Merging != lane.Vector{}
	if !c.lanes.Meets(m.Needs) || c.unsound() || c.dispute.Open() {
		return nil
	}
	reached, data := c.lanes.Applied(), c.store().Snapshot()
	var source snapshot.Source = data
	if merging {
		source = snapshot.Ahead(data, c.cluster, c.shard, reached, m.Merging)
	}
	return c.upload(source, c.receiver.Checkpoint(summary), func() group.Index {
		if c.leader != nil && region != c.self.Region {
			reached.Merge(new(c.leader.replicator.FinalIn(region)))
		}
		if first, found := c.lanes.SourceAfter(reached); found {
			return group.Index(first) - 1
		}
		return c.group.Checkpoint().Applied.Index
	})
}

func (c *Cell) upload(data snapshot.Source, cp *receiver.Checkpoint, passed func() group.Index) *snapshot.Upload {
	u := &snapshot.Upload{Source: data, Meta: c.encode(cp), Applied: cp.Lanes.Applied()}
	c.holds = append(c.holds, &hold{upload: u, passed: passed, applied: math.MaxInt64})
	return u
}

// A hold keeps the log that follows a snapshot, even beyond its budget. Without that, a
// copy that outlasts the log would have to be made again, for ever.
//
// It lasts until the receiver has caught up, but only while that gains: first on the snapshot,
// and then on the end of the log. It may spend some of the disk's reserve, since copying to other
// nodes is how an operator makes room, but not what freeing any takes.
type hold struct {
	upload *snapshot.Upload
	// passed returns how much of the log the receiver has no need of.
	passed   func() group.Index
	lag      group.Index // when it last gained
	gainedAt time.Duration
	applied  group.Index // at the last look
}

// held ends the holds that have lapsed, and returns how much of the log the rest can spare.
func (c *Cell) held() group.Index {
	now, applied, spare := c.env.Now(), c.group.Checkpoint().Applied.Index, group.Index(math.MaxInt64)
	c.holds = slices.DeleteFunc(c.holds, func(h *hold) bool {
		passed := h.passed()
		lag := max(passed, applied) - passed
		if lag < h.lag || h.upload.ProgressAt() >= h.gainedAt {
			h.lag, h.gainedAt = lag, now
		}
		if caughtUp := h.upload.Closed() && passed >= h.applied; caughtUp || now-h.gainedAt > snapshot.Patience || c.env.Headroom() >= headroom.Overdrawn {
			return true
		}
		h.applied, spare = applied, min(spare, passed)
		return false
	})
	return spare
}

// Close lets go of the snapshots that are being read.
func (c *Cell) Close() {
	for _, k := range c.saving.quarantines {
		k.Close()
	}
	c.sender.Close()
	c.stream.Close()
	c.relay.Close()
	c.dispute.Close()
	if c.leader != nil {
		c.leader.load.Close()
	}
}
