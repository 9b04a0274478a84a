package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/receiver"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

// Every region stores every write, so a lack of room anywhere is everyone's concern. A replica
// whose disk is Full or worse tells the other members. A cell is as short of room as the disks
// that it has no quorum without, and its leader says so on every letter.
//
//   - One full disk of three stops nothing. Once it is Overdrawn its replica is sent no more entries,
//     and waits for a copy that fits.
//   - One full cell stops nothing either, while two others work. Once it is Overdrawn it steps
//     aside: it freezes, as for a load, which keeps the room that such a load needs.
//   - Otherwise every owner refuses the writes that add data.
//
// Word of a shortage is believed only while it is repeated, so a node or a region that falls
// silent is missed like any other, and holds nobody up.

const (
	// shortageTime is how long word of a shortage is believed. It spans an election.
	shortageTime = time.Second
	// confirmingRegions is the number that a write needs.
	confirmingRegions = 2
)

// A Shortage tells the other members what its sender lacks.
type Shortage struct {
	Level headroom.Level
	// Crowded says that the node is staging another shard.
	Crowded bool
	// Mending says that the replica stages a copy in place of damaged data, which is what the reserve is for.
	Mending bool
}

// Code implements wire.Value.
func (m *Shortage) Code(c *wire.Codec) {
	wire.Int(c, &m.Level)
	c.Bool(&m.Crowded)
	c.Bool(&m.Mending)
}

// shortages is what a replica knows of its cell's disks.
type shortages struct {
	members map[topology.NodeID]shortage // this replica too
	tellAt  time.Duration
	// level is the cell's, as its leader sees it. Any below Full counts as Ample.
	level headroom.Level
}

type shortage struct {
	Shortage
	until time.Duration
}

func (c *Cell) onShortage(from topology.NodeID, m *Shortage) {
	if c.shortages.members == nil {
		c.shortages.members = make(map[topology.NodeID]shortage)
	}
	c.shortages.members[from] = shortage{*m, c.env.Now() + shortageTime}
}

func (c *Cell) tickShortage(now time.Duration) {
	held := c.receiver.HeldBack()
	if held && !c.heldBack {
		c.logger.Warn("waiting for room on the disk before joining the cell")
	}
	c.heldBack = held
	s := &c.shortages
	if level := c.env.Headroom(); now >= s.tellAt && (level >= headroom.Full || c.lanes.Loading) && level < headroom.Exhausted && !c.group.Retired() {
		_, mending := c.receiver.Replays()
		m := &Shortage{level, c.lanes.Loading && c.receiver.Crowded(now), mending}
		s.tellAt = now + receiver.RoomInterval
		c.onShortage(c.self.ID, m)
		for _, id := range c.group.Members().Voters {
			if id != c.self.ID {
				c.env.Send(id, m)
			}
		}
	}
	s.level = headroom.Ample
	for level := headroom.Full; c.leader != nil && len(s.members) > 0 && level < headroom.Exhausted; level++ {
		if !c.group.ReliesOn(func(id topology.NodeID) bool { return now < s.members[id].until && s.members[id].Level >= level }) {
			break
		}
		s.level = level
	}
}

// Cramped leaves out a member that is mending. Were it called stale it would drop its copy, have room again, and begin anew.
func (m machine) Cramped(id topology.NodeID) bool {
	s := m.shortages.members[id]
	return s.Level >= headroom.Overdrawn && !s.Mending && m.env.Now() < s.until
}

func (l *leader) Shortage() headroom.Level { return l.shortages.level }

func (l *leader) MemberCrowded(now time.Duration) bool {
	for _, s := range l.shortages.members {
		if s.Crowded && now < s.until {
			return true
		}
	}
	return false
}

// toldShortage is what other regions are told. A cell that is frozen spends no room on their deletes.
func (c *Cell) toldShortage() headroom.Level {
	if c.lanes.Loading {
		return min(c.shortages.level, headroom.Full)
	}
	return c.shortages.level
}

// bar names the region whose lack of room limits the shard's writes, if any does, and gives its level.
func (l *leader) bar(now time.Duration) (name string, worst headroom.Level) {
	var short topology.RegionSet
	for region := range topology.Region(len(l.cluster.Regions)) {
		level, heardAt := l.contacts.Shortage(region)
		if region == l.self.Region {
			level = l.toldShortage()
		} else if now-heardAt >= shortageTime {
			continue
		}
		if level >= headroom.Full {
			short = short.With(region)
		}
		if level > worst {
			name, worst = l.cluster.Regions[region], level
		}
	}
	if short.Len() == 1 && (l.replicator.Working()&^short).Len() >= confirmingRegions {
		return "", headroom.Ample
	}
	return name, worst
}

// barredBy is bar for one request. The directory is never limited, since adding nodes is one
// way to make room.
func (l *leader) barredBy(r *call.Request, now time.Duration) (name string, level headroom.Level) {
	if name, level = l.bar(now); name != "" && partition.Hidden(r.Slot, r.Partition) {
		return "", headroom.Ample
	}
	return name, level
}

// MustStepAside reports whether writes that add data are about to take the room that the cell
// would need to free any.
func (l *leader) MustStepAside(now time.Duration) bool {
	if l.shortages.level < headroom.Overdrawn || l.lanes.Loading || l.inDoubt() {
		return false
	}
	full, _ := l.bar(now)
	return full == ""
}

// StaysAside reports whether a cell that is frozen has no room to go on from the logs, and can be spared.
func (l *leader) StaysAside(now time.Duration) bool {
	if !l.lanes.Loading || l.shortages.level < headroom.Full {
		return false
	}
	if now-l.since < shortageTime { // it has yet to hear from the others
		return true
	}
	full, _ := l.bar(now)
	return l.replicator.Working().Len() >= confirmingRegions && (full == "" || l.shortages.level >= headroom.Overdrawn)
}
