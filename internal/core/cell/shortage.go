package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

// Every region stores every write, so one cell that is out of room must stop all of
// its shard's owners from adding data. A replica whose disk is Full tells the other
// members. The cell is full if it has no quorum without such replicas, and its leader
// then says so on every letter.
//
// One full disk of three thus stops nothing. It goes on to be Exhausted, and counts
// as stalled. Word of a shortage is believed only while it is repeated, so a node or
// a region that falls silent is missed like any other, and holds nobody up.

const (
	shortageInterval = 100 * time.Millisecond
	// shortageTime is how long word of a shortage is believed. It spans an election.
	shortageTime = time.Second
)

// A Shortage says that its sender's disk is down to its reserve.
type Shortage struct{}

// Code implements wire.Value.
func (*Shortage) Code(*wire.Codec) {}

// shortages is what a replica knows of its cell's disks.
type shortages struct {
	until  map[topology.NodeID]time.Duration // this replica's too
	tellAt time.Duration
	full   bool // the cell is, as its leader sees it
}

func (c *Cell) onShortage(from topology.NodeID) {
	if c.shortages.until == nil {
		c.shortages.until = make(map[topology.NodeID]time.Duration)
	}
	c.shortages.until[from] = c.env.Now() + shortageTime
}

func (c *Cell) tickShortage(now time.Duration) {
	s := &c.shortages
	if now >= s.tellAt && c.env.Headroom() == headroom.Full && !c.group.Retired() {
		s.tellAt = now + shortageInterval
		c.onShortage(c.self.ID)
		for _, id := range c.group.Members().Voters {
			if id != c.self.ID {
				c.env.Send(id, &Shortage{})
			}
		}
	}
	s.full = c.leader != nil && s.until != nil && c.group.ReliesOn(func(id topology.NodeID) bool { return now < s.until[id] })
}

// fullRegion names a region whose cell has no room for more data, if there is one.
func (l *leader) fullRegion(now time.Duration) string {
	for region := range l.contacts {
		if c := &l.contacts[region]; c.full && now-c.heardAt < shortageTime {
			return l.cluster.Regions[region]
		}
	}
	if l.shortages.full {
		return l.cluster.Regions[l.self.Region]
	}
	return ""
}

// barredBy names the region whose lack of room limits a request, if any. The directory
// is never limited, since adding nodes is one way to make room.
func (l *leader) barredBy(r *call.Request, now time.Duration) string {
	full := l.fullRegion(now)
	if full != "" && partition.Hidden(r.Slot, r.Partition) {
		return ""
	}
	return full
}
