package lane

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
)

const (
	// bidInterval is how often an unanswered bid is repeated.
	bidInterval = 50 * time.Millisecond
	// bidStagger is how long a cell leaves to each that is preferred to it.
	bidStagger = 700 * time.Millisecond
	// The first in line asks the others canvassLead before the lease ends, and they answer as early, which saves a round trip to
	// the farthest. It seals sealGrace after that end, as an owner that is only just late is better kept.
	canvassLead = 2 * beaconInterval
	sealGrace   = beaconInterval / 2
	// phaseTimeout ends a takeover that has stopped making progress.
	phaseTimeout = time.Second
	// sealingTimeout takes its place while a cell that is in touch with enough others awaits their commits, or its own.
	// To begin again would only have them make more.
	sealingTimeout = 5 * phaseTimeout
)

type phase uint8

const (
	canvassing phase = iota // asking whether the others would agree
	sealing                 // collecting promises, its own first
	adopting                // fetching the highest log among them
)

// takeover is this cell's attempt to become a lane's owner.
type takeover struct {
	nonce    uint64
	planned  bool
	phase    phase
	epoch    Epoch // zero while canvassing
	deadline time.Duration
	bidAt    time.Duration
	sealedAt time.Duration // when it proposed its own seal

	consents topology.RegionSet
	promised Epoch    // the highest heard of
	best     adoption // the highest log heard of
	reached  Position // when the deadline was last extended
}

// Takeovers counts the lanes taken with their owners' consent, and without it.
type Takeovers struct{ Planned, Forced uint64 }

// Takeovers returns how many this replicator has completed.
func (e *Replicator) Takeovers() Takeovers { return e.takeovers }

// Bidding reports whether a takeover has gone so far that to give it up would leave its lane without an owner.
func (e *Replicator) Bidding() bool {
	return slices.ContainsFunc(e.lanes, func(t *track) bool {
		unopened := t.tenure != nil && t.log.Last().Epoch != t.tenure.epoch // so a successor could not resume it
		return unopened || t.takeover != nil && t.takeover.phase != canvassing
	})
}

// ExpectsBid reports that a lane's owner has just fallen silent, or that a bidder awaits this cell's promise. A
// new leader would assume that it had just granted a lease, and so hold the takeover up for all of that.
func (e *Replicator) ExpectsBid(now time.Duration) bool {
	return slices.ContainsFunc(e.lanes, func(t *track) bool {
		owner := e.peer(t.log.Promised.Owner())
		return t.owed != nil || owner != nil && now-owner.heardAt > beaconInterval*3/2 && now-owner.heardAt < 2*leaseTime
	})
}

type owedPromise struct {
	to      topology.Region
	prepare Prepare
}

// takeoverQuorum is the number of cells, its own included, that a takeover
// needs: enough to include one of any two that confirmed a write. Two regions
// need each other for every write, so they never take over alone.
func (e *Replicator) takeoverQuorum() int { return max(2, e.membership.Counting().Len()-1) }

func (e *Replicator) drained() bool {
	return e.state.Drained || e.env.RegionDrained() || !e.membership.Staying().Has(e.self)
}

// preference lists the able regions in the order in which they should own a
// lane: nearest to its native region first, then drained ones, and last those that are being removed.
func (e *Replicator) preference(id ID, now time.Duration, steadyOr topology.Region, needSteady bool) []topology.Region {
	var order, drained, leaving []topology.Region
	own := Beacon{Able: e.able(now), Steady: e.steady(now), Drained: e.drained()}
	for _, region := range e.lanes[id].nearest {
		b := own
		if p := e.peer(region); p != nil {
			b = p.beacon
			b.Able = b.Able && p.live(now)
		}
		switch {
		case !b.Able || needSteady && !b.Steady && region != steadyOr:
		case !e.membership.Staying().Has(region):
			leaving = append(leaving, region)
		case b.Drained:
			drained = append(drained, region)
		default:
			order = append(order, region)
		}
	}
	return slices.Concat(order, drained, leaving)
}

// betterHome reports whether a region should take a lane from its live owner.
func (e *Replicator) betterHome(t *track, region topology.Region, now time.Duration) bool {
	owner := t.log.Promised.Owner()
	order := e.preference(t.id, now, owner, true)
	return region != owner && len(order) > 0 && order[0] == region && slices.Contains(order, owner)
}

func (e *Replicator) tickTakeover(t *track, now time.Duration) {
	if e.InDoubt() || e.awaitsFirstRecoveries() {
		t.intake.doubtedAt = now
		return
	}
	if !t.open || t.takeover != nil || t.tenure != nil || now < t.quietUntil || !e.able(now) {
		return
	}
	if now < t.grant.until {
		if e.steady(now) && now-e.steadySince >= timing.LaneInTurn(int(e.env.Shard())) && !t.grant.assumed && e.betterHome(t, e.self, now) {
			e.startTakeover(t, true, now)
		}
		if t.takeover != nil || !t.grant.ending(now) {
			return
		}
	}
	rank, from := slices.Index(e.preference(t.id, now, 0, false), e.self), t.grant.until
	if rank == 0 {
		from -= canvassLead
	}
	if now >= max(from, t.quietUntil, e.reservedUntil(t))+time.Duration(rank)*bidStagger {
		e.startTakeover(t, false, now)
	}
}

// awaitsFirstRecoveries keeps a shard that is being founded without entries, until every region has recovered or was declared lost.
// One that has not looks as if it had been emptied. After a power cut the shard is then vacant, and does not wait for folders that never were.
func (e *Replicator) awaitsFirstRecoveries() bool {
	return !e.state.HasEntries() && e.env.Unfinished() && slices.ContainsFunc(e.peers, func(p *peer) bool {
		return p.confirms && e.state.lineages[p.region].Losses == 0 && (p.heardAt == 0 || p.beacon.InDoubt)
	})
}

// reservedUntil leaves a lane that has had no owner to its own region, for a while. A new shard's
// cells recover one after another, and the last would have to wait seconds to be given its lane.
func (e *Replicator) reservedUntil(t *track) time.Duration {
	if t.id.Native() == e.self || t.log.Last().Position > 0 {
		return 0
	}
	return max(e.started, t.intake.doubtedAt) + steadyTime
}

// ending reports whether a lease is over, or within canvassLead of that.
func (g *grant) ending(now time.Duration) bool { return now >= g.until-canvassLead }

func (e *Replicator) startTakeover(t *track, planned bool, now time.Duration) {
	t.takeover = &takeover{nonce: e.env.Random(), planned: planned, deadline: now + phaseTimeout}
}

func (e *Replicator) abandonTakeover(t *track, now time.Duration) {
	if t.takeover.phase != canvassing {
		e.logger.Debug("abandoning a takeover after sealing")
	}
	t.takeover, t.intake.adopt = nil, nil
	t.quietUntil = max(t.quietUntil, now+time.Duration(e.env.Random()%uint64(beaconInterval)))
}

func (e *Replicator) advanceTakeover(t *track, now time.Duration) {
	o := t.takeover
	if o == nil {
		return
	}
	// Entries that are not final count too: none may become so until the lane has an owner.
	if reached := max(t.log.Final, t.intake.matched.Position); o.phase == adopting && reached > o.reached {
		o.reached, o.deadline = reached, now+phaseTimeout
	}
	if storing := t.intake.proposedBytes > t.intake.lobby.bytes; o.phase == sealing && e.able(now) || o.phase == adopting && storing {
		o.deadline = max(o.deadline, min(now+phaseTimeout, o.sealedAt+sealingTimeout))
	}
	overtaken := o.phase != canvassing && t.log.Promised > o.epoch
	needless := o.phase == canvassing && (now < t.quietUntil || !o.planned && !t.grant.ending(now))
	if now >= o.deadline || overtaken || needless || !e.active() || !e.Votes() { // a promise may have said that it is barred
		e.abandonTakeover(t, now)
		return
	}

	agreed := (o.consents&e.membership.Counting()).Len()+1 >= e.takeoverQuorum()
	switch {
	case o.phase == canvassing && agreed && (!o.planned && now >= t.grant.until+sealGrace || o.planned && o.consents.Has(t.log.Promised.Owner())):
		e.logger.Debug("sealing the lane, to take it over")
		o.phase, o.epoch = sealing, max(o.promised, t.log.Promised).Next(e.self)
		o.consents, o.bidAt, o.sealedAt, o.deadline = 0, 0, now, now+phaseTimeout
		e.env.Propose(&Seal{Lane: t.id, Epoch: o.epoch})
	case o.phase == sealing && t.log.Promised < o.epoch:
		// It asks nobody before its own seal is durable. Were it to forget an
		// epoch that others know, recovery could not rule out its using it twice.
	case o.phase == sealing && agreed && now >= t.grant.until:
		o.phase, o.best.epoch, o.deadline = adopting, o.epoch, now+phaseTimeout
		if t.log.Last().Before(o.best.last) {
			e.logger.Debug("adopting another region's log, to take the lane over")
		}
		t.intake.adopt = &o.best
		e.pull(t, now)
	case o.phase != adopting && now >= o.bidAt:
		o.bidAt = now + bidInterval
		for _, p := range e.peers {
			if !o.consents.Has(p.region) {
				e.env.Send(p.region, &Prepare{Lane: t.id, Nonce: o.nonce, Epoch: o.epoch, Planned: o.planned})
			}
		}
	}

	if o.phase == adopting && !t.log.Last().Before(o.best.last) && t.intake.proposedBytes == 0 {
		e.logger.Info("taking the lane over", "lane", e.cluster.Regions[t.id], "epoch", o.epoch, "planned", o.planned)
		if o.planned {
			e.takeovers.Planned++
		} else if t.log.Last().Position > 0 { // a lane's first owner takes it from nobody
			e.takeovers.Forced++
		}
		t.takeover, t.intake = nil, intake{}
		e.beginTenure(t, o.epoch)
	}
}

func (e *Replicator) onPromise(t *track, p *peer, m *Promise) {
	o := t.takeover
	if o == nil || m.Nonce != o.nonce || m.Epoch != o.epoch || o.phase == adopting {
		return
	}
	o.consents, o.promised = o.consents.With(p.region), max(o.promised, m.Promised)
	if o.phase == sealing && o.best.last.Before(m.Last) {
		o.best = adoption{from: p, last: m.Last}
	}
}

func (e *Replicator) onPrepare(t *track, p *peer, m *Prepare) {
	now := e.env.Now()
	switch {
	case e.InDoubt() || !e.env.Leads():
	case m.Epoch == 0:
		if e.wouldConsent(t, p, m, now) {
			e.env.Send(p.region, &Promise{Lane: t.id, Nonce: m.Nonce, Promised: t.log.Promised})
		}
	case m.Epoch >= t.log.Promised && (t.owed == nil || m.Epoch >= t.owed.prepare.Epoch):
		if m.Epoch > t.log.Promised {
			e.seal(t, m.Epoch, now)
		}
		t.owed = &owedPromise{to: p.region, prepare: *m}
	}
}

// wouldConsent keeps a cell that alone has lost sight of the owner from
// deposing it. Safety does not depend on it.
func (e *Replicator) wouldConsent(t *track, p *peer, m *Prepare, now time.Duration) bool {
	switch {
	case now < t.quietUntil, t.takeover != nil && t.takeover.phase != canvassing:
		return false
	case !m.Planned:
		return t.tenure == nil && t.grant.ending(now)
	case t.tenure != nil:
		return e.betterHome(t, p.region, now)
	}
	return !t.grant.assumed
}

// payPromise answers a bid once the seal is durable, and any lease that this
// cell granted to an earlier epoch is over.
func (e *Replicator) payPromise(t *track, now time.Duration) {
	owed := t.owed
	if owed == nil || t.log.Promised < owed.prepare.Epoch || now < t.grant.until {
		return
	}
	if t.owed = nil; t.log.Promised == owed.prepare.Epoch {
		e.env.Send(owed.to, &Promise{
			Lane: t.id, Nonce: owed.prepare.Nonce, Epoch: owed.prepare.Epoch, Promised: t.log.Promised, Last: t.log.Last(),
		})
	}
}

// seal promises another cell's epoch, and leaves that cell time to use it. One that is
// recovering cannot, and standing back for it would let a farther region take the lane.
func (e *Replicator) seal(t *track, epoch Epoch, now time.Duration) {
	e.env.Propose(&Seal{Lane: t.id, Epoch: epoch})
	if bidder := e.peer(epoch.Owner()); bidder == nil || bidder.beacon.Able {
		t.quietUntil = now + phaseTimeout
	}
}
