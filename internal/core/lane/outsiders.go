package lane

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// If every cell that one counts has restarted, all may be on disks from before some region counted. So it then neither
// recovers nor is endorsed until each other region in its file has said what it knows, unless that has been removed.
// One that the operator has taken out of the description has no nodes to ask.
// A recovery also waits for them if just one cell has kept serving: see needsOutsiders.

// outsiders is a replicator's dealings with those.
type outsiders struct {
	answered topology.RegionSet
	askAt    time.Duration
}

func (e *Replicator) unheardOutsiders() (regions topology.RegionSet) {
	spared := e.membership.Counting() | e.membership.Reached(membership.Removed) | e.outsiders.answered
	for _, p := range e.listed {
		if !spared.Has(p.region) && !e.cluster.LeftOut(p.region) {
			regions = regions.With(p.region)
		}
	}
	return regions
}

// newcomers returns the regions that a recovery knows never to have counted, and so to have confirmed no write.
func (e *Replicator) newcomers(r *recovery) topology.RegionSet {
	if e.needsOutsiders(r) {
		return 0
	}
	return ^e.membership.Reached(membership.Counted)
}

// AllOthersServe reports whether the cell is such a newcomer, and every region but one has told it that it serves.
func (e *Replicator) AllOthersServe(but topology.Region) bool {
	r := e.recovery
	return r != nil && e.newcomers(r).Has(e.self) && !slices.ContainsFunc(e.counted, func(p *peer) bool { return p.region != but && !r.hasKeptServing(p) })
}

// needsOutsiders reports whether too few voters have kept serving for a recovery to be sure that it knows which regions count.
// Any one may have been removed, and never heard so, unless it was one of only two. A second would know of that.
func (e *Replicator) needsOutsiders(r *recovery) bool {
	return e.servingVoters(r) < min(2, len(e.counted))
}

func (e *Replicator) askOutsiders(now time.Duration) {
	if e.cluster.Added > 0 && now >= e.outsiders.askAt && (e.InDoubt() || e.resumed()) {
		e.outsiders.askAt = now + requestInterval
		for region := range e.unheardOutsiders().All {
			e.env.Send(region, &RecoveryRequest{Nonce: e.id})
		}
	}
}

func (e *Replicator) noteOutsider(p *peer, m *Report) {
	if m.Nonce == e.id && len(m.Absent) == 0 {
		e.outsiders.answered = e.outsiders.answered.With(p.region)
	}
}

// meetOutsider takes a message whose sender or addressee has yet to be added, or has been removed.
func (e *Replicator) meetOutsider(p *peer, message wire.Value) {
	switch m := message.(type) {
	case *Beacon:
		if e.env.Leads() {
			e.env.Send(p.region, &Ack{}) // whose envelope tells it
		}
	case *RecoveryRequest:
		// An empty cell on machines that have served may only lack the folders which show that it counts.
		if !e.present(e.self) && e.env.Leads() && (e.state.HasEntries() || !e.env.HasServed()) {
			e.env.Send(p.region, &Report{Nonce: m.Nonce, Absent: e.unmatched()})
		}
	}
}
