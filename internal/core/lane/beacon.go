package lane

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
)

const (
	beaconInterval = timing.Beacon
	// silenceTime without a beacon is taken as a sign that a cell is down.
	silenceTime = timing.Silence
	// leaseTime is how long a cell that grants a lease withholds its consent to a
	// takeover. The owner counts from when it asked, and a little less.
	leaseTime = timing.LaneLease
	// steadyTime is how long a cell keeps up before it is given lanes back.
	steadyTime = timing.Steady
)

// peer is what a replicator knows of another region's cell.
type peer struct {
	region topology.Region
	rtt    time.Duration // as configured
	// measured is the round trip of the last beacon that was echoed, or rtt until one is.
	measured time.Duration
	// confirms says that both cells vote, and so confirm each other's entries and grant each other leases.
	confirms bool

	heardAt   time.Duration
	beacon    Beacon  // the last one; Lanes has an element for every lane
	granted   []Epoch // by lane, in answer to that beacon
	hearsUsAt time.Duration
	beaconDue bool
	resumed   bool // as of that beacon

	// For repeats: the last beacon as it came, its digest, and that of the last one sent.
	whole                   Beacon
	heardDigest, sentDigest uint64

	readingBack [topology.MaxRegions]bool // for its Fetch, by lane

	request   *RecoveryRequest           // to be answered once its seals are committed
	sentEarly [topology.MaxRegions]Point // by lane, the last
}

func newPeer(region topology.Region, rtt time.Duration, lanes int) *peer {
	return &peer{region: region, rtt: rtt, measured: rtt, beacon: Beacon{Lanes: make([]Progress, lanes)}, granted: make([]Epoch, lanes)}
}

// trip is the round trip that a call must leave time for: the configured one, which no queue
// sways, unless that is plainly too long.
func (p *peer) trip() time.Duration { return min(p.rtt, p.measured+beaconInterval) }

func (p *peer) live(now time.Duration) bool { return now-p.heardAt < silenceTime }

// inTouch reports whether messages have lately gone both ways.
func (p *peer) inTouch(now time.Duration) bool {
	return p.live(now) && now-p.hearsUsAt < p.rtt+2*silenceTime
}

// grant is the lease that this cell last granted on a lane.
type grant struct {
	epoch Epoch
	until time.Duration
	// assumed says that an earlier leader may have granted it, on any epoch.
	assumed bool
}

func (e *Replicator) sendBeacon(p *peer, now time.Duration) {
	b := e.beaconFor(p, now)
	p.beaconDue, p.sentDigest = false, e.digest(b)
	e.env.Send(p.region, b)
	e.sendLogEnds(p, now)
}

func (e *Replicator) beaconFor(p *peer, now time.Duration) *Beacon {
	b := &Beacon{
		Sent: Stamp{e.id, now}, Echo: p.beacon.Sent, Held: now - p.heardAt, Delay: e.env.Delay(),
		Able: e.able(now), Steady: e.steady(now), Drained: e.drained(),
		Loading: e.state.Loading, InDoubt: e.InDoubt() || !e.Joined(), Recoveries: e.recoveriesFor(p), Settled: e.settled(now),
		ClosedFrom: e.env.ClosedFrom(),
		Lanes:      make([]Progress, len(e.lanes)),
	}
	for _, t := range e.lanes {
		b.Lanes[t.id] = Progress{
			Promised: t.log.Promised, First: t.log.first(),
			Final: t.log.PointAt(t.log.Final), Last: t.log.Last(),
			Owning: t.tenure != nil, Leased: t.tenure.leased(now),
			Granted: p.granted[t.id],
		}
	}
	return b
}

func (e *Replicator) onBeacon(p *peer, b *Beacon, now time.Duration) {
	sameReplicator, whole := b.Sent.Replicator == p.beacon.Sent.Replicator, *b
	if b.Lanes = fit(b.Lanes, len(e.lanes)); len(b.Lanes) == 0 || sameReplicator && b.Sent.Time < p.beacon.Sent.Time {
		return
	}
	previous := p.beacon.Lanes
	p.beacon, p.heardAt, p.whole, p.heardDigest = *b, now, whole, e.digest(&whole)
	p.beacon.Able = b.Able && e.membership.Voters().Has(p.region)
	p.beaconDue = p.beaconDue || !sameReplicator // a new leader is waiting for an echo
	echoed := b.Echo.Replicator == e.id
	if echoed {
		p.hearsUsAt, p.measured = max(p.hearsUsAt, b.Echo.Time), max(0, now-b.Echo.Time-b.Held)
	}
	for _, t := range e.lanes {
		s := &b.Lanes[t.id]
		e.considerLease(t, p, s, now)
		p.beaconDue = p.beaconDue || s.Owning && !previous[t.id].Owning // so is a new owner
		if echoed && s.Leased {
			t.fresh.expect(b.Echo.Time+timing.Shorten(b.Held), s.Last)
		}
		if t.tenure != nil && echoed && p.confirms && s.Granted == t.tenure.epoch {
			e.renewLease(t, b.Echo.Time+timing.Shorten(leaseTime), now)
		}
		if s.Promised > t.log.Promised && e.active() {
			// That cell takes nothing from a lower epoch, so the lane needs a
			// higher one in any case.
			e.seal(t, s.Promised, now)
		}
		e.learnFinal(t, p, s.Final, s.Promised)
		t.intake.notice(t.log, s, p.confirms, now)
	}
}

// considerLease grants, or frees this cell from, a lease of the beacon's sender.
func (e *Replicator) considerLease(t *track, p *peer, s *Progress, now time.Duration) {
	p.granted[t.id] = 0
	g := &t.grant
	switch epoch := s.Last.Epoch; {
	case s.Owning && p.confirms && epoch >= max(t.log.Promised, g.epoch) && e.active() && e.env.Leads():
		// This beacon may be a former owner's, and late. The last leader may have granted its successor a lease.
		assumed := now < e.started+leaseTime
		*g = grant{epoch: epoch, until: now + leaseTime, assumed: assumed}
		p.granted[t.id] = epoch
	case !g.assumed && g.epoch.Owner() == p.region && s.Promised > g.epoch:
		g.until = min(g.until, now) // the owner has sealed itself
	}
}

// Translate returns a time on this machine's clock as one on the clock of
// another region's replicator, erring early.
func (e *Replicator) Translate(at time.Duration, region topology.Region) Stamp {
	p := e.peer(region)
	return Stamp{p.beacon.Sent.Replicator, p.beacon.Sent.Time + timing.Shorten(at-p.heardAt)}
}

// Stamped reports whether a stamp is on this replicator's clock.
func (e *Replicator) Stamped(s Stamp) bool { return s.Replicator == e.id }

// Isolated reports whether the cell is out of touch with every other.
func (e *Replicator) Isolated() bool { return e.env.Now() >= e.isolatedAt() }

func (e *Replicator) isolatedAt() time.Duration {
	inTouch := e.started
	for _, p := range e.peers {
		inTouch = max(inTouch, min(p.heardAt, p.hearsUsAt+p.rtt))
	}
	return inTouch + leaseTime
}

// able reports whether the cell could complete a takeover.
func (e *Replicator) able(now time.Duration) bool { return e.Votes() && e.reachesQuorum(now) }

func (e *Replicator) reachesQuorum(now time.Duration) bool {
	cells := 1
	for _, p := range e.counted {
		if p.inTouch(now) {
			cells++
		}
	}
	return e.active() && cells >= e.takeoverQuorum()
}

func (e *Replicator) keepsUp(now time.Duration) bool {
	return e.reachesQuorum(now) && !slices.ContainsFunc(e.lanes, func(t *track) bool { return t.inhabited && !t.fresh.at(now) })
}

func (e *Replicator) trackSteadiness(now time.Duration) {
	if !e.keepsUp(now) {
		e.steadySince = 0
	} else if e.steadySince == 0 {
		e.steadySince = now
	}
}

// KeepsUp reports whether the cell could own a lane, and finds all of them fresh.
func (e *Replicator) KeepsUp() bool { return e.steadySince != 0 }

func (e *Replicator) steady(now time.Duration) bool {
	return e.steadySince != 0 && now-e.steadySince >= steadyTime
}

// Owner returns the region that holds a lane's last applied tenure, and whether
// it still seems to: it has been heard from lately, and has not been fenced.
func (e *Replicator) Owner(id ID) (owner topology.Region, serving bool) {
	t := e.lanes[id]
	epoch := t.log.PointAt(t.log.Tenure).Epoch
	if p := e.peer(epoch.Owner()); p != nil {
		s := &p.beacon.Lanes[id]
		serving = p.live(e.env.Now()) && s.Owning && s.Last.Epoch == epoch
	} else {
		serving = e.Tenure(id) != 0
	}
	return epoch.Owner(), serving && epoch != 0 && epoch == t.log.Promised
}

// Successor returns the other region that owns a lane, if this cell has yet to apply the opening of its epoch.
func (e *Replicator) Successor(id ID) (owner topology.Region, found bool) {
	log := e.lanes[id].log
	owner = log.Promised.Owner()
	p := e.peer(owner)
	return owner, log.PointAt(log.Tenure).Epoch < log.Promised && p != nil && p.live(e.env.Now()) &&
		p.beacon.Lanes[id].Leased && p.beacon.Lanes[id].Last.Epoch == log.Promised
}

// Wanting reports whether a live cell lacks an entry that this replica can no longer send.
func (e *Replicator) Wanting() bool {
	now := e.env.Now()
	for _, p := range e.peers {
		if p.live(now) && slices.ContainsFunc(e.lanes, func(t *track) bool { return p.beacon.Lanes[t.id].Final.Position+1 < t.log.first() }) {
			return true
		}
	}
	return false
}

// CommonDelay returns how long records are waiting in at least two other cells.
// One cell that is slow for reasons of its own is left to lag.
func (e *Replicator) CommonDelay() time.Duration {
	var worst, second time.Duration
	for _, p := range e.peers {
		if p.live(e.env.Now()) && p.beacon.Able {
			second = max(second, min(worst, p.beacon.Delay))
			worst = max(worst, p.beacon.Delay)
		}
	}
	return second
}

// Trip returns the round trip to another region's cell.
func (e *Replicator) Trip(region topology.Region) time.Duration { return e.peer(region).trip() }

// PartnerTrip returns the round trip to the nearest cell that can confirm writes.
func (e *Replicator) PartnerTrip() (trip time.Duration) {
	for _, p := range e.peers {
		if trip = p.trip(); p.live(e.env.Now()) && p.beacon.Able {
			break
		}
	}
	return trip
}

// Steady reports whether the cell has been keeping up with every lane, and none
// is changing hands.
func (e *Replicator) Steady() bool {
	now := e.env.Now()
	return e.steady(now) && !slices.ContainsFunc(e.lanes, func(t *track) bool {
		return t.takeover != nil || t.open && t.tenure == nil && now >= t.grant.until-leaseTime/2
	})
}
