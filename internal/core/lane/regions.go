package lane

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
)

// Regions join and leave by the stages of package membership. Two voters confirm a write, and takeovers and
// recoveries ask the regions that count. So a region must count, in every cell, for as long as it may be one of only
// two to have a write. Package lab/model/resizing has the rules.
//
// Every letter says what its sender knows, and a leader acts on that at once. Any voter may take the next step, once
// it and every other cell that counts have committed the last. It commits its own first, and heeds only later word
// from the others. So one that then forgets learns it again as it recovers.

// Stages is the record that regions have reached some.
type Stages struct{ membership.Membership }

// regions is what a replicator knows of them.
type regions struct {
	founding, membership membership.Membership
	proposedMembership   membership.Membership
	// committedAt is since when the cell has been out of doubt with all of that committed, or zero.
	committedAt time.Duration
	// barredEnds are, by region, how far each lane went in the other cells once they had all barred it.
	barredEnds [topology.MaxRegions][]Point

	// listed are all others in the cluster's file, and counted are those that takeovers and recoveries ask.
	listed, counted []*peer
	outsiders       outsiders
	joining         joining
}

// Membership returns all that the cell has heard of.
func (e *Replicator) Membership() membership.Membership { return e.membership }

func (e *Replicator) committedMembership() membership.Membership {
	return e.founding.Merge(e.state.Membership)
}

// Joined reports whether the cell has recorded that it is a member, and has not been removed.
func (e *Replicator) Joined() bool {
	return e.committedMembership().Homes().Has(e.self) && e.present(e.self)
}

func (e *Replicator) present(region topology.Region) bool { return e.membership.Present().Has(region) }

// Votes reports whether it has not been barred either. Only then does it take calls, so that those end while it still gets entries.
func (e *Replicator) Votes() bool { return e.Joined() && e.membership.Voters().Has(e.self) }

// paired reports whether only one other region can have the cell's writes.
func (e *Replicator) paired() bool { return e.membership.Holders().Without(e.self).Len() == 1 }

// hearStages takes word from another cell, or from the directory.
func (e *Replicator) hearStages(heard membership.Membership) {
	was := e.membership
	if was.Covers(heard) {
		return
	}
	e.membership, e.committedAt = was.Merge(heard), 0
	e.assignRoles()
	for id := range (e.membership.Lanes() &^ was.Lanes()).All {
		e.lanes[id].quietUntil = e.env.Now() // so that the nearest region bids first
	}
	// Earlier reports may lack a write that only a removed region had then, or a seal from before this one counted.
	changed := was.Counting() != e.membership.Counting() || was.Homes().Has(e.self) != e.membership.Homes().Has(e.self)
	if changed {
		e.joining = joining{}
	}
	if changed && e.waiting() && !e.recovery.vouched {
		e.startRecovery()
	}
	e.recordStages()
}

func (e *Replicator) among(set topology.RegionSet) []*peer {
	return slices.DeleteFunc(slices.Clone(e.listed), func(p *peer) bool { return !set.Has(p.region) })
}

func (e *Replicator) assignRoles() {
	m := e.membership
	if err := m.Check(e.cluster); err != nil {
		e.env.Fail(err)
	}
	e.peers, e.counted = append(e.among(m.Voters()), e.among(m.Present()&^m.Voters())...), e.among(m.Counting())
	for _, p := range e.listed {
		p.confirms, p.beacon.Able = e.Votes() && m.Voters().Has(p.region), p.beacon.Able && m.Voters().Has(p.region)
	}
	for _, t := range e.lanes {
		t.open, t.inhabited = m.Lanes().Has(t.id.Native()), m.Homes().Has(t.id.Native())
		if t.tenure != nil && !e.Votes() {
			e.endTenure(t, "the region is being removed")
		}
	}
}

// recordStages leaves the log of a cell that only waits blank. A cell records that it is a member only once it has the seals
// of all takeovers that did not count it: from a recovery which began after it heard so, or else as in joining.go.
func (e *Replicator) recordStages() {
	committed, r := e.committedMembership(), e.recovery
	joins := e.membership.Holders().Has(e.self) && !committed.Homes().Has(e.self)
	switch {
	case committed.Merge(e.proposedMembership).Covers(e.membership) || e.superseded:
	case r == nil && e.InDoubt(), r != nil && (!r.adopting || joins && !r.asMember):
	case r == nil && joins && !e.advanceJoining():
	default:
		e.proposedMembership = e.membership
		e.env.Propose(&Stages{e.membership})
	}
}

// settled returns what the cell has had committed for so long that no lease from before is left, or zero.
func (e *Replicator) settled(now time.Duration) membership.Membership {
	if e.committedAt == 0 || now-e.committedAt < leaseTime || e.InDoubt() {
		return 0
	}
	return e.membership
}

func (e *Replicator) tickStages(now time.Duration) {
	e.hearStages(e.env.Membership())
	if e.recordStages(); e.membership == e.founding {
		return
	}
	if e.InDoubt() || e.committedMembership() != e.membership {
		e.committedAt = 0
	} else if e.committedAt == 0 {
		e.committedAt = now
		clear(e.barredEnds[:])
	}
	if e.settled(now) == 0 || !e.Votes() {
		return
	}
	for region := range e.membership.Changing().All {
		if next, due := e.nextStage(region, now); due {
			e.logger.Info("a region has reached its next stage", "region", e.cluster.Regions[region], "stage", next.String())
			e.hearStages(e.membership.With(region, next))
			return
		}
	}
}

func (e *Replicator) nextStage(region topology.Region, now time.Duration) (next membership.Stage, due bool) {
	subject := e.peer(region)
	agrees := func(p *peer) bool {
		return p.live(now) && p.beacon.Settled == e.membership && e.Stamped(p.beacon.Echo) && p.beacon.Echo.Time > e.committedAt
	}
	others := slices.DeleteFunc(slices.Clone(e.counted), func(p *peer) bool { return p == subject })
	if subject == nil || slices.ContainsFunc(others, func(p *peer) bool { return !agrees(p) }) {
		return 0, false
	}
	switch e.membership.Stage(region) {
	case membership.Copying:
		return membership.Counted, agrees(subject) && subject.beacon.Steady && e.lanes[region].fresh.at(now)
	case membership.Counted:
		return membership.Member, agrees(subject)
	case membership.Draining:
		// One that works is of use until those that are to take its place do.
		needed := subject.live(now) && subject.beacon.Able && e.membership.Joining() != 0
		return membership.Barred, !needed && !slices.ContainsFunc(e.lanes, func(t *track) bool {
			owner, serving := e.Owner(t.id)
			return t.open && (!serving || owner == region)
		})
	default:
		return membership.Removed, e.spreadWithout(region, others)
	}
}

// spreadWithout reports whether this cell and the others have all that was confirmed with a region that they have barred.
func (e *Replicator) spreadWithout(barred topology.Region, others []*peer) bool {
	if e.barredEnds[barred] == nil {
		for _, t := range e.lanes {
			end := LogSummary{Last: t.log.Last()}
			for _, p := range others {
				end.raise(LogSummary{Last: p.beacon.Lanes[t.id].Last})
			}
			e.barredEnds[barred] = append(e.barredEnds[barred], end.Last)
		}
	}
	return !slices.ContainsFunc(e.lanes, func(t *track) bool {
		end := e.barredEnds[barred][t.id]
		return t.log.PointAt(t.log.Final).Before(end) || slices.ContainsFunc(others, func(p *peer) bool { return p.beacon.Lanes[t.id].Final.Before(end) })
	})
}
