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
// A recovery also waits for them if just one cell has kept serving: see needsOutsiders.
//
// One that has amnesia knows nothing. It may be new, or else its volumes are not mounted, and only an operator can tell.

// outsiders is a replicator's dealings with those.
type outsiders struct {
	// answered have said what they know, and blank have said that they have amnesia.
	answered, blank topology.RegionSet
	askAt           time.Duration
}

func (e *Replicator) unheardOutsiders() (regions topology.RegionSet) {
	for _, p := range e.listed {
		regions = regions.With(p.region)
	}
	if e.outsiders.blank != 0 && !e.mayHaveOldData() {
		regions &^= e.outsiders.blank
	}
	return regions &^ (e.membership.Counting() | e.membership.Reached(membership.Removed) | e.outsiders.answered)
}

// mayHaveOldData reports whether a cell that has restarted has entries. If none has, the shard needs an order anyway, or has had one.
func (e *Replicator) mayHaveOldData() bool {
	r := e.recovery
	return r == nil || e.state.HasEntries() || slices.ContainsFunc(e.counted, func(p *peer) bool {
		return r.reports[p.region] != nil && r.reports[p.region].hasEntries() && !r.hasKeptServing(p)
	})
}

// Blank reports whether a region is awaited although it answers, as it has no data and is not known to count.
func (e *Replicator) Blank(region topology.Region) bool {
	return (e.outsiders.blank & e.unheardOutsiders()).Has(region)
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
	if m.Nonce != e.id || len(m.Absent) > 0 {
		return
	}
	known := e.knownRenewals().with(m.Renewals...)
	forgotten := known.forgotten(m.Members)
	declared := len(forgotten) > 0 && len(undeclared(forgotten)) == 0
	if int(p.region) < len(m.Lineages) && (declared || !hasAmnesia(m, p.region, known)) {
		e.outsiders.answered = e.outsiders.answered.With(p.region)
	} else {
		e.outsiders.blank = e.outsiders.blank.With(p.region)
	}
}

// meetOutsider takes a message whose sender or addressee has yet to be added, or has been removed.
func (e *Replicator) meetOutsider(p *peer, message wire.Value) {
	switch m := message.(type) {
	case *Beacon:
		if e.present(e.self) && e.env.Leads() {
			e.env.Send(p.region, &Ack{}) // whose envelope tells it
		}
	case *RecoveryRequest:
		if !e.present(e.self) && e.env.Leads() {
			e.env.Send(p.region, &Report{Nonce: m.Nonce, Absent: e.Absent()})
		}
	}
}
