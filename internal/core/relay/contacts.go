// Package relay takes letters from one cell's leader to another's.
//
// Letters go around a link that is cut, or that stalls, through a third cell. Everything between
// regions travels in them, so nothing else has to know of either.
package relay

import (
	"log/slog"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

// contactTime without a letter makes a link suspect. Beacons send one more than
// twice as often.
const contactTime = timing.Suspicion

// rivalTime is how long a cell's latest members may be silent before earlier ones
// are believed. It is ample for the directory to say which are right.
const rivalTime = 10 * time.Second

// Env is what Contacts need from their node.
type Env interface {
	// Send and SendBulk keep nothing of the message.
	Send(to topology.NodeID, message wire.Value)
	SendBulk(to topology.NodeID, message wire.Value)
	// Placement returns the nodes that a region's cell is expected to be on.
	Placement(region topology.Region) []topology.NodeID
	// SettledVersion returns a version of members that a region's cell has reached.
	SettledVersion(region topology.Region) group.Rank
}

// Contacts are what one leader knows about reaching the other regions' cells.
type Contacts struct {
	cluster *topology.Cluster
	self    topology.Region
	env     Env
	logger  *slog.Logger
	since   time.Duration
	regions []contact

	tickedAt, calmFrom time.Duration // see stalls.go
}

type contact struct {
	leader  topology.NodeID
	term    group.Term
	version group.Rank // of its members
	members []topology.NodeID

	heardAt  time.Duration // by any path
	directAt time.Duration
	// arrivedAt counts letters that are not heeded too, and overheardAt is when a follower last passed a beacon on.
	arrivedAt, overheardAt time.Duration

	beacon   Passed // the last
	beaconAt time.Duration

	hears    topology.RegionSet
	reaches  topology.RegionSet
	shortage headroom.Level

	stalls stalls
}

// New returns the contacts of a leader that begins now.
func New(cluster *topology.Cluster, self topology.Region, env Env, logger *slog.Logger, now time.Duration) *Contacts {
	return &Contacts{cluster: cluster, self: self, env: env, logger: logger, since: now, tickedAt: now, regions: make([]contact, len(cluster.Regions))}
}

// Leader returns the last known leader of a region's cell, or zero.
func (cs *Contacts) Leader(region topology.Region) topology.NodeID { return cs.regions[region].leader }

// Shortage returns what a region's last letter said of its disks, and when that came.
func (cs *Contacts) Shortage(region topology.Region) (_ headroom.Level, heardAt time.Duration) {
	return cs.regions[region].shortage, cs.regions[region].heardAt
}

// linked reports whether letters sent straight to a region are arriving, however late.
func (cs *Contacts) linked(region topology.Region, now time.Duration) bool {
	c := &cs.regions[region]
	return now-c.heardAt < contactTime && c.hears.Has(cs.self)
}

// sound is linked for a link that has not stalled either.
func (cs *Contacts) sound(region topology.Region, now time.Duration) bool {
	return cs.linked(region, now) && !cs.regions[region].stalls.avoided(now)
}

// Reaches reports whether letters go straight to a region, and arrive.
func (cs *Contacts) Reaches(region topology.Region, now time.Duration) bool {
	return cs.sound(region, now) || cs.linked(region, now) && cs.relayTo(region, now) == 0
}

// Relays reports whether a region is heard from, yet not reached directly.
func (cs *Contacts) Relays(region topology.Region, now time.Duration) bool {
	return now-cs.regions[region].heardAt < contactTime && !cs.Reaches(region, now)
}

// Troubled reports whether some other region should be reached by now, and is not. A link that stalls does not
// count: its gaps would make each member in turn seem the better leader.
func (cs *Contacts) Troubled(present topology.RegionSet, now time.Duration) bool {
	for region := range present.All {
		if region != cs.self && now-cs.since > contactTime && !cs.linked(region, now) && !cs.regions[region].stalls.avoided(now) {
			return true
		}
	}
	return false
}

// Post adds what the leader hears to one of its letters, and sends it by the best way. It keeps nothing of it.
func (cs *Contacts) Post(m *Envelope, cargo Cargo, now time.Duration) {
	for region := range topology.Region(len(cs.regions)) {
		if now-max(cs.regions[region].directAt, cs.since) < contactTime {
			m.Hears = m.Hears.With(region)
		}
		if cs.sound(region, now) {
			m.Reaches = m.Reaches.With(region)
		}
	}
	c := &cs.regions[m.To]
	_, beacon := m.Body.(*lane.Beacon)
	if m.Stalled = now < c.stalls.foundUntil; beacon {
		m.Number = c.stalls.sent
	}
	if cs.Reaches(m.To, now) {
		m.Number = max(m.Number, c.stalls.number(cargo, now))
		cs.deliver(c.leader, m)
		return
	}
	relay := cs.relayTo(m.To, now)
	switch cs.deliver(relay, m); {
	case relay != 0 && !beacon: // beacons find out when the link is back
	case cs.linked(m.To, now):
		cs.deliver(c.leader, m)
	default:
		cs.deliverBlindly(m)
	}
}

// relayTo returns the leader that gives letters the shortest way around, or zero.
func (cs *Contacts) relayTo(to topology.Region, now time.Duration) (relay topology.NodeID) {
	var shortest time.Duration
	for via := range topology.Region(len(cs.regions)) {
		c, way := &cs.regions[via], cs.cluster.RTT[cs.self][via]+cs.cluster.RTT[via][to]
		if cs.sound(via, now) && c.reaches.Has(to) && (relay == 0 || way < shortest) {
			relay, shortest = c.leader, way
		}
	}
	return relay
}

// deliverBlindly sends a letter to whichever node may lead its cell. Batches
// are too large for that, and can be fetched later.
func (cs *Contacts) deliverBlindly(m *Envelope) {
	c := &cs.regions[m.To]
	if b, ok := m.Body.(*lane.Batch); m.Bulk || ok && b.Entries != nil && c.leader != 0 {
		cs.deliver(c.leader, m)
		return
	}
	for node := range topology.Either(c.members, cs.env.Placement(m.To)) {
		cs.deliver(node, m)
	}
}

func (cs *Contacts) deliver(to topology.NodeID, m *Envelope) {
	switch {
	case to == 0:
	case m.Bulk:
		cs.env.SendBulk(to, m)
	default:
		cs.env.Send(to, m)
	}
}

// Receive learns from the envelope of a letter from one of the cluster's regions, and passes it on
// if it is for another cell. It reports whether the letter is for this one.
func (cs *Contacts) Receive(from topology.NodeID, m *Envelope, now time.Duration) bool {
	cs.regions[m.From].arrivedAt = now
	if int(m.To) >= len(cs.regions) || m.From == cs.self {
		return false
	}
	if m.To != cs.self {
		if from == m.Leader {
			cs.deliver(cs.regions[m.To].leader, m)
		}
		return false
	}
	// A deposed leader must not draw the answers to itself. But a cell that was
	// founded again may have started from a lower term.
	c := &cs.regions[m.From]
	if m.Term < c.term && !c.version.Former(m.Version) && now-c.heardAt < contactTime {
		return false
	}
	// Former members on old or empty disks may have formed the cell a second time.
	// They start in doubt, and stay so for as long as no region answers them.
	if m.Version.Former(cs.env.SettledVersion(m.From)) || m.Version.Former(c.version) && now-c.heardAt < rivalTime {
		return false
	}
	cs.watchLink(from, m, now)
	c.version, c.shortage = m.Version, m.Shortage
	c.leader, c.term, c.heardAt, c.hears, c.reaches = m.Leader, m.Term, now, m.Hears, m.Reaches
	if from == m.Leader {
		c.directAt = now
	}
	if len(m.Members) > 0 {
		c.members, c.beacon, c.beaconAt = m.Members, Passed{from, *m}, now
	}
	return true
}

// Overheard notes that a follower has passed on a region's beacon.
func (cs *Contacts) Overheard(region topology.Region, now time.Duration) {
	cs.regions[region].overheardAt = now
}

// DeafTo counts the regions whose letters reach only the leader's followers.
func (cs *Contacts) DeafTo(now time.Duration) (regions uint8) {
	for i := range cs.regions {
		if c := &cs.regions[i]; now-c.overheardAt < contactTime && c.overheardAt-max(c.arrivedAt, cs.since) > timing.Silence {
			regions++
		}
	}
	return regions
}
