package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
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

// contact is what a leader knows about reaching another region's cell.
//
// Letters go around a cut link through a third cell. Everything between regions
// travels in them, so nothing else has to know that a link is cut.
type contact struct {
	leader  topology.NodeID
	term    group.Term
	version group.Rank // of its members
	members []topology.NodeID

	heardAt  time.Duration // by any path
	directAt time.Duration
	// arrivedAt counts letters that are not heeded too, and overheardAt is when a follower last passed a beacon on.
	arrivedAt, overheardAt time.Duration

	hears    topology.RegionSet
	reaches  topology.RegionSet
	shortage headroom.Level

	requestTerm ServingTerm // of the last forwarded call taken
	requestAt   time.Duration
}

// takesRequest keeps an earlier serving term's calls from landing behind a later one's,
// for as long as they may not have expired.
func (c *contact) takesRequest(servingTerm ServingTerm, now time.Duration) bool {
	if servingTerm.Before(c.requestTerm) && now-c.requestAt < call.Timeout {
		return false
	}
	c.requestTerm, c.requestAt = servingTerm, now
	return true
}

// reaches reports whether letters sent straight to a region are arriving.
func (l *leader) reaches(region topology.Region, now time.Duration) bool {
	c := &l.contacts[region]
	return now-c.heardAt < contactTime && c.hears.Has(l.self.Region)
}

// relays reports whether a region is heard from, yet not reached directly.
func (l *leader) relays(region topology.Region) bool {
	now := l.env.Now()
	return now-l.contacts[region].heardAt < contactTime && !l.reaches(region, now)
}

func (l *leader) Send(to topology.Region, body wire.Value) { l.post(to, body, false) }

func (l *leader) SendBulk(to topology.Region, body wire.Value) {
	if b, ok := body.(*lane.Batch); ok {
		if notice := b.BatchNotice(); notice != nil {
			l.Send(to, notice)
		}
	}
	l.post(to, body, true)
}

func (l *leader) post(to topology.Region, body wire.Value, bulk bool) {
	now := l.env.Now()
	m := &Envelope{From: l.self.Region, To: to, Leader: l.self.ID, Term: l.servingTerm.Term, Lineages: l.replicator.LineagesFor(to), Bulk: bulk, Body: body}
	if b, ok := body.(*lane.Batch); ok {
		l.stopwatch.sent(b, now+l.cluster.RTT[l.self.Region][to])
	}
	m.Version, m.Shortage = l.group.Members().Rank(), l.toldShortage()
	for region := range topology.Region(len(l.contacts)) {
		if now-max(l.contacts[region].directAt, l.since) < contactTime {
			m.Hears = m.Hears.With(region)
		}
		if l.reaches(region, now) {
			m.Reaches = m.Reaches.With(region)
		}
	}
	_, beacon := body.(*lane.Beacon)
	if beacon {
		m.Members = l.group.Members().Voters
	}
	if m.Reaches.Has(to) {
		l.deliver(l.contacts[to].leader, m)
		return
	}
	relay, relayed := l.relayTo(m)
	if relayed {
		l.deliver(relay, m)
	}
	if !relayed || beacon { // beacons find out when the link is back
		l.deliverBlindly(m)
	}
}

// relayTo picks the cell that gives a letter the shortest way around.
func (l *leader) relayTo(m *Envelope) (relay topology.NodeID, found bool) {
	var shortest time.Duration
	for via := range topology.Region(len(l.contacts)) {
		c, way := &l.contacts[via], l.cluster.RTT[m.From][via]+l.cluster.RTT[via][m.To]
		if m.Reaches.Has(via) && c.reaches.Has(m.To) && (!found || way < shortest) {
			relay, shortest, found = c.leader, way, true
		}
	}
	return relay, found
}

// deliverBlindly sends a letter to whichever node may lead its cell. Batches
// are too large for that, and can be fetched later.
func (l *leader) deliverBlindly(m *Envelope) {
	c := &l.contacts[m.To]
	if b, ok := m.Body.(*lane.Batch); m.Bulk || ok && b.Entries != nil && c.leader != 0 {
		l.deliver(c.leader, m)
		return
	}
	for node := range topology.Either(c.members, l.env.Placement(m.To)) {
		l.deliver(node, m)
	}
}

func (l *leader) deliver(to topology.NodeID, m *Envelope) {
	switch {
	case to == 0:
	case m.Bulk:
		l.env.SendBulk(to, m)
	default:
		l.env.Send(to, m)
	}
}

// noteLetter learns from a letter's envelope, and passes it on if it is for
// another cell. It reports whether the letter is for this one.
func (l *leader) noteLetter(from topology.NodeID, m *Envelope) bool {
	if int(max(m.From, m.To)) >= len(l.contacts) || m.From == l.self.Region {
		return false
	}
	if m.To != l.self.Region {
		if from == m.Leader {
			l.deliver(l.contacts[m.To].leader, m)
		}
		return false
	}
	// A deposed leader must not draw the answers to itself. But a cell that was
	// founded again may have started from a lower term.
	c, now := &l.contacts[m.From], l.env.Now()
	if m.Term < c.term && !c.version.Former(m.Version) && now-c.heardAt < contactTime {
		return false
	}
	// Former members on old or empty disks may have formed the cell a second time.
	// They start in doubt, and stay so for as long as no region answers them.
	if m.Version.Former(l.env.SettledVersion(m.From)) || m.Version.Former(c.version) && now-c.heardAt < rivalTime {
		return false
	}
	c.version, c.shortage = m.Version, m.Shortage
	c.leader, c.term, c.heardAt, c.hears, c.reaches = m.Leader, m.Term, now, m.Hears, m.Reaches
	if from == m.Leader {
		c.directAt = now
	}
	if len(m.Members) > 0 {
		c.members = m.Members
	}
	return true
}
