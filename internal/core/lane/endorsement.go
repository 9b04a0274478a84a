package lane

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// A cell whose marks spared it a recovery has *resumed*. Marks speak only for their own machines, so it may have recovered
// on others in between. Every other region recorded that, and heeds it no longer: see Admits. But a region that moved with
// it, and has also returned, knows nothing. So two cells that have resumed ignore each other until one is *endorsed*:
//
//   - by a voter that answers it, and is neither in doubt nor has resumed itself, or
//   - by all other cells, if they have, or
//   - by an operator. A region that is silent may be lost, or the only one that knows better, and no cell can tell which.
//
// It first commits the recoveries that they know of. It may have recorded one on the other machines, and left before its own.
//
// In a cluster of two regions, a cell with amnesia may lack the only record of the other's recovery. So it recovers
// from none that has resumed, and waits for its own folders, or for an operator to endorse that one.
// A cell that is short of a member may lack it too, and waits for that member, as it would beside a cell in doubt.

func (e *Replicator) resumed() bool { return !e.InDoubt() && !e.env.Endorsed() }

// trusts takes a message whose lineages are in order, and reports whether to heed it.
func (e *Replicator) trusts(p *peer, resumed bool, message wire.Value) bool {
	b, beacon := message.(*Beacon)
	if _, report := message.(*Report); beacon || report {
		p.resumed = resumed
	}
	// A region that has yet to join may have missed a recovery. So may a barred one, if it has been removed since.
	holders := e.membership.Holders().Without(e.self)
	if beacon && e.resumed() && holders.Has(p.region) &&
		!b.InDoubt && b.Echo.Replicator == e.id && e.learnRecoveries(b.Recoveries) { // any other may be from before the move
		e.endorsers = e.endorsers.With(p.region)
		if !resumed && e.membership.Voters().Has(p.region) || holders&^e.endorsers == 0 && e.unheardOutsiders() == 0 {
			e.Endorse()
		}
	}
	if !resumed || !e.resumed() {
		return true
	}
	if beacon { // which is only echoed
		e.onBeacon(p, &Beacon{Sent: b.Sent, Lanes: make([]Progress, len(e.lanes))}, e.env.Now())
	}
	return false
}

// answerTime is how long a sound region may take to answer nodes that have just started. It may be changing
// its leader, and a connection may lose its first packet. TCP, TLS, the greeting and the beacon then take a trip each.
func (p *peer) answerTime() time.Duration { return 2*leaseTime + 4*p.rtt }

// mayHaveMoved reports whether a cell has resumed, and only this one's members could know that it has served elsewhere.
func (e *Replicator) mayHaveMoved(p *peer) bool { return e.paired() && p.resumed }

// distrusts reports whether a recovery must do without a report, until its sender is endorsed.
func (e *Replicator) distrusts(p *peer, m *Report) bool {
	return e.mayHaveMoved(p) && hasAmnesia(e.report(), e.self, e.knownRenewals().with(m.Renewals...))
}

// blocksFounding reports whether a cell that has resumed without any entry keeps the other of two from its first recovery.
// Once it is in doubt too, the shard is vacant, and the order to found the cluster starts it again.
func (e *Replicator) blocksFounding() bool {
	return e.paired() && !e.state.HasEntries() && e.env.Unfinished() && len(e.Endorsers()) > 0
}

// Unendorsed returns the other region of two, if the cell's recovery waits for it to be endorsed.
func (e *Replicator) Unendorsed() (region topology.Region, waits bool) {
	return e.peers[0].region, e.waiting() && e.recovery.distrustful
}

func (e *Replicator) recoveriesFor(p *peer) (recoveries []Generation) {
	for region := 0; p.resumed && region < len(e.lanes); region++ {
		recoveries = append(recoveries, e.state.lineages[region].RecoveryGeneration)
	}
	return recoveries
}

// learnRecoveries reports whether the cell has committed a beacon's.
func (e *Replicator) learnRecoveries(recoveries []Generation) bool {
	if recoveries = fit(recoveries, len(e.lanes)); len(recoveries) == 0 {
		return false
	}
	lineages := make([]Lineage, len(recoveries))
	for region, generation := range recoveries {
		lineages[region].RecoveryGeneration = generation
		e.learnLineage(topology.Region(region), lineages[region])
	}
	return e.knows(lineages)
}

// Endorse has the cell go on.
func (e *Replicator) Endorse() {
	e.env.Endorse()
	e.beaconAll()
}

// Endorsers returns the regions that a cell waits for, if it has resumed, and those that it hears cannot endorse it.
func (e *Replicator) Endorsers() (regions []topology.Region) {
	awaited := e.membership.Holders()&^e.endorsers | e.unheardOutsiders()
	for _, p := range e.listed {
		heard := e.endorsers != 0 || e.paired() && p.beacon.InDoubt
		if e.resumed() && heard && awaited.Has(p.region) && e.env.Now()-e.started >= p.answerTime() {
			regions = append(regions, p.region)
		}
	}
	return regions
}
