package relay

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// A link that loses many packets is worse than one that is cut. Its few beacons still get through, while
// TCP holds the entries and calls up for seconds, behind each packet that is lost several times.
//
// So those letters are numbered, and each beacon, which has a connection of its own, names the last. If that one
// trails the beacon by long, or the beacon itself was long held up, the link has stalled. Both ends then go
// around it. Beacons keep crossing it, and it is used again once they have been punctual for a while.
//
// That is only a preference. Letters take a stalled link if there is no sound way around.

const (
	// stallTime is how long a letter may be held up. A way around seldom adds as much.
	stallTime = timing.Suspicion
	// A node that was paused or overloaded finds everything late. So it judges no link for calmTime after a tick
	// that came pauseTime after the last.
	pauseTime = 2 * timing.Heartbeat
	calmTime  = time.Second
	// proofTime has enough beacons that a link which loses a quarter of its packets seldom passes.
	proofTime = 5 * time.Second
	// longestStall is the silence after which a link counts as cut instead.
	longestStall = 30 * time.Second
	// largeTime is how long letters may be held up by a large one that was admitted for the link.
	largeTime = 2 * lane.CarryTime
)

// A Cargo says what a letter's timeliness shows of its link.
type Cargo uint8

// The kinds of cargo.
const (
	// Untimed letters have connections on which no write waits.
	Untimed Cargo = iota
	// Timed letters are entries, calls and their answers.
	Timed
	// Large ones may take long on a sound link, and so may those behind them.
	Large
)

// stalls watches the direct link to one region.
type stalls struct {
	sent       uint64
	largeUntil time.Duration

	synced   bool // a beacon has said where the sender's numbers stand
	received uint64
	// awaited is what a beacon named at awaitedAt.
	awaited   uint64
	awaitedAt time.Duration
	// stamp is the last beacon's, which came at beaconAt.
	stamp    lane.Stamp
	beaconAt time.Duration

	// The link is avoided until these times, on this leader's finding and on the other's.
	foundUntil, toldUntil time.Duration
}

func (s *stalls) avoided(now time.Duration) bool { return now < max(s.foundUntil, s.toldUntil) }

// number returns that of a letter which is about to cross the link.
func (s *stalls) number(cargo Cargo, now time.Duration) uint64 {
	if cargo == Large {
		s.largeUntil = now + largeTime
	}
	if cargo == Untimed || now < s.largeUntil {
		return 0
	}
	s.sent++
	return s.sent
}

// beacon takes one that has crossed the link, and reports whether it shows a stall.
func (s *stalls) beacon(number uint64, sent lane.Stamp, now time.Duration) (stalled bool) {
	heldUp := sent.Replicator == s.stamp.Replicator && timing.Shorten(now-s.beaconAt)-(sent.Time-s.stamp.Time) >= stallTime
	s.stamp, s.beaconAt = sent, now
	trails := s.synced && s.received < s.awaited && now-s.awaitedAt >= stallTime
	if trails || !s.synced { // those letters may be lost, and no others follow them
		s.synced, s.received, s.awaited = true, number, number
	}
	if s.received >= s.awaited {
		s.awaited, s.awaitedAt = number, now
	}
	return heldUp || trails
}

// Tick acts on the passing of time. It wants a call with each heartbeat at least.
func (cs *Contacts) Tick(now time.Duration) {
	if now-cs.tickedAt > pauseTime {
		cs.calmFrom = now + calmTime
	}
	cs.tickedAt = now
	for i := range cs.regions { // silence is no proof
		s := &cs.regions[i].stalls
		if silence := now - max(s.beaconAt, cs.since); s.avoided(now) && silence >= timing.Silence && silence < longestStall {
			s.foundUntil = now + proofTime
		}
	}
}

// watchLink looks for signs of a stall in a letter that is heeded, before its contact is brought up to date.
func (cs *Contacts) watchLink(from topology.NodeID, m *Envelope, now time.Duration) {
	c := &cs.regions[m.From]
	s := &c.stalls
	// Another leader has other numbers, and what was sent into a cut will never come.
	if m.Term != c.term || now-c.directAt >= contactTime {
		s.synced = false
	}
	if m.Stalled {
		s.toldUntil = now + timing.Silence
	}
	switch b, beacon := m.Body.(*lane.Beacon); {
	case from != m.Leader:
	case !beacon:
		s.received = max(s.received, m.Number)
	case s.beacon(m.Number, b.Sent, now) && now-cs.tickedAt <= pauseTime && now >= cs.calmFrom:
		if !s.avoided(now) {
			cs.logger.Warn("the link to a region stalls, so letters go around it where they can", "region", cs.cluster.Regions[m.From])
		}
		s.foundUntil = now + proofTime
	}
}
