package flow

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

const (
	askInterval = 100 * time.Millisecond
	// turnTime is how long a silent node keeps a turn, and how long a node waits for a
	// silent coordinator before it takes one.
	turnTime = 2 * time.Second
	// spareTime is how long a link has had room before one more node may copy over it.
	spareTime = 2 * time.Second
)

// A TurnRequest tells the coordinator which regions a node wants to copy shards from, which
// it is copying from, which of those links have room to spare, and on which its last copy was brief.
type TurnRequest struct{ Wanted, Copying, Spare, Brief topology.RegionSet }

// Code implements wire.Value.
func (m *TurnRequest) Code(c *wire.Codec) {
	wire.Int(c, &m.Wanted)
	wire.Int(c, &m.Copying)
	wire.Int(c, &m.Spare)
	if c.Since(6) {
		wire.Int(c, &m.Brief)
	}
}

// A TurnGrant answers with the regions that the node may begin a copy from.
type TurnGrant struct{ Regions topology.RegionSet }

// Code implements wire.Value.
func (m *TurnGrant) Code(c *wire.Codec) { wire.Int(c, &m.Regions) }

// Links are a node's, by region, and the bay that their copies are staged in.
type Links struct {
	Bay  StagingSlot
	Pace Pace

	links         []Link
	self          topology.Region
	askAt, hopeAt time.Duration
}

// NewLinks returns the links of a node whose copies and fetches travel in units of up
// to chunkBytes and batchBytes.
func NewLinks(cluster *topology.Cluster, self topology.Region, chunkBytes, batchBytes int) *Links {
	ls := &Links{self: self, Pace: Pace{bytes: initialPace, left: initialPace}}
	for _, rtt := range cluster.RTT[self] {
		ls.links = append(ls.links, Link{
			Copies:     NewWindow(copyQueue, initialCopyBytes, copyChunks*chunkBytes),
			Fetches:    NewWindow(max(fetchQueue, rtt), initialFetchBytes, windowBatches*batchBytes),
			fetchBytes: FetchBatches * batchBytes, rtt: rtt, Pace: &ls.Pace,
		})
	}
	own := ls.From(self)
	own.Copies.target, own.leastTurns, own.granted = localQueue, localTurns, true
	return ls
}

// From returns the link from a region.
func (ls *Links) From(region topology.Region) *Link { return &ls.links[region] }

// Tick returns what to send to the coordinator, if anything.
func (ls *Links) Tick(now time.Duration) *TurnRequest {
	if now < ls.askAt {
		return nil
	}
	var m TurnRequest
	for region := range topology.Region(len(ls.links)) {
		l := ls.From(region)
		wanted, copying, brief := l.use(now)
		if region != ls.self && brief {
			m.Brief = m.Brief.With(region)
		}
		if region != ls.self && wanted {
			m.Wanted = m.Wanted.With(region)
		}
		if region != ls.self && copying {
			m.Copying = m.Copying.With(region)
		}
		if l.Copies.Spare(now) {
			m.Spare = m.Spare.With(region)
		}
	}
	if m.Wanted|m.Copying|m.Brief == 0 {
		ls.Granted(&TurnGrant{}, now)
		return nil
	}
	if ls.askAt = now + askInterval; now >= ls.hopeAt {
		ls.Granted(&TurnGrant{m.Wanted}, now)
	}
	return new(m)
}

// Granted takes the coordinator's answer.
func (ls *Links) Granted(m *TurnGrant, now time.Duration) {
	ls.hopeAt = now + turnTime
	for region := range topology.Region(len(ls.links)) {
		ls.From(region).grant(region == ls.self || m.Regions.Has(region))
	}
}

// A LinkCoordinator gives a region's nodes turns on the links into it.
//
// Copies that share a link all end late, and their sources must keep snapshots and logs
// for that long. So a link has one copy at a time, and gets another only while those that
// it has cannot fill it. Each node whose copies are brief makes room for one more that is yet to tell.
// Any node can be the coordinator, as requests say all that it knows.
type LinkCoordinator struct {
	turns [topology.MaxRegions][]turn
}

type turn struct {
	node    topology.NodeID
	heardAt time.Duration
	fullAt  time.Duration // when its link last had no room to spare
	brief   bool
}

// Answer decides on a node's request. Regions are those of the links, nearest first.
func (s *LinkCoordinator) Answer(node topology.NodeID, m *TurnRequest, regions []topology.Region, now time.Duration) *TurnGrant {
	grant, gained := new(TurnGrant), false
	for _, region := range regions {
		own, held := turn{node: node, fullAt: now}, false
		others := slices.DeleteFunc(s.turns[region], func(t turn) bool {
			if t.node == node {
				own, held = t, true
			}
			return t.node == node || now-t.heardAt > turnTime
		})
		room := 1
		for _, t := range others {
			if t.brief {
				room++
			} else if t.heardAt-t.fullAt < spareTime {
				room--
			}
		}
		own.brief = m.Brief.Has(region)
		// It gains one link at a time, which leaves the rest to other nodes.
		if m.Wanted.Has(region) && (room > 0 || own.brief) && (held || !gained) {
			grant.Regions, gained = grant.Regions.With(region), gained || !held
		}
		if own.heardAt = now; !m.Spare.Has(region) {
			own.fullAt = now
		}
		if s.turns[region] = others; grant.Regions.Has(region) || m.Copying.Has(region) || own.brief {
			s.turns[region] = append(others, own)
		}
	}
	return grant
}
