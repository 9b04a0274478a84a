package lane

import (
	"slices"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// A member that stands aside runs, but cannot take part. It can still say how far its disk goes. If
// the reports of both rounds go as far, the recovery adopts all that the member could have given it,
// and so need not wait for it, whoever else is in doubt.
//
// Its cell helps others to recover only if the member is just like one that is present and lags: it has nothing
// that the cell lacks, and its return could undo nothing that the cell has recorded for them.

// A DiskSummary is no lower than anything that a member's disk has.
type DiskSummary struct {
	Lanes      []LogSummary
	Lineages   []Lineage
	Renewals   Renewals
	Membership membership.Membership
	// The rest is what the member's own cell knows of it, and is not sent.
	Member Member
	// Outranks says that its log would replace the cell's.
	Outranks bool
}

// Code implements wire.Value.
func (d *DiskSummary) Code(c *wire.Codec) {
	c.Stamp()
	wire.Slice(c, &d.Lanes, topology.MaxRegions, (*LogSummary).Code)
	wire.Slice(c, &d.Lineages, topology.MaxRegions, (*Lineage).Code)
	d.Renewals.Code(c)
	if c.Since(6) {
		d.Membership.Code(c)
	}
	c.Require(len(d.Lanes) == len(d.Lineages))
}

// Depose returns one for the state, and for records that it has not applied.
func (s *State) Depose(logged []wire.Value) *DiskSummary {
	d := &DiskSummary{Lanes: s.testify(), Lineages: slices.Clone(s.lineages), Renewals: s.renewals, Membership: s.Membership}
	for id, end := range s.Claim().Ends {
		d.Lanes[id].raise(LogSummary{Last: end})
	}
	for _, record := range logged {
		switch r := record.(type) {
		case *Batch:
			d.Lanes[r.Lane].raise(LogSummary{r.Epoch, r.End()})
		case *Seal:
			d.Lanes[r.Lane].raise(LogSummary{Promised: r.Epoch})
		case *Recovered:
			d.Lineages[r.Region].merge(r.Lineage)
		case *Stages:
			d.Membership = d.Membership.Merge(r.Membership)
		case *Renewals:
			d.Renewals = d.Renewals.with(*r...)
		}
	}
	return d
}

func (s *State) testify() (lanes []LogSummary) {
	for id := range s.Logs {
		lanes = append(lanes, LogSummary{s.Logs[id].Promised, s.Logs[id].Last()})
	}
	return lanes
}

func (t *LogSummary) raise(to LogSummary) {
	if t.Promised = max(t.Promised, to.Promised); t.Last.Before(to.Last) {
		t.Last = to.Last
	}
}

// unaccounted returns the absent members whose disks may have more than this cell and the present round's reports.
func (e *Replicator) unaccounted() []topology.NodeID {
	return slices.DeleteFunc(e.Absent(), func(id topology.NodeID) bool {
		d := e.env.DiskSummary(id)
		return d != nil && e.covers(d, e.bestReported(), e.reportedLineages(), e.knownRenewals())
	})
}

// unmatched returns the absent members that keep the cell from helping another.
func (e *Replicator) unmatched() []topology.NodeID {
	return slices.DeleteFunc(e.Absent(), func(id topology.NodeID) bool {
		d := e.env.DiskSummary(id)
		return d != nil && !d.Outranks && e.covers(d, e.state.testify(), e.state.lineages, e.state.renewals)
	})
}

// bestReported returns the highest that this cell, or any in the present round, has in each lane.
func (e *Replicator) bestReported() []LogSummary {
	best := e.state.testify()
	for _, m := range e.recovery.reports {
		for id := 0; m != nil && id < len(best); id++ {
			best[id].raise(m.Lanes[id])
		}
	}
	return best
}

// covers reports whether a summary shows nothing beyond the given lanes, lineages and renewals.
func (e *Replicator) covers(d *DiskSummary, lanes []LogSummary, lineages []Lineage, renewals Renewals) bool {
	if len(d.Lanes) == 0 {
		return false
	}
	d.Lanes, d.Lineages = fit(d.Lanes, len(e.lanes)), fit(d.Lineages, len(e.lanes))
	for id, best := range lanes {
		if best.Promised < d.Lanes[id].Promised || best.Last.Before(d.Lanes[id].Last) || !lineages[id].covers(d.Lineages[id]) {
			return false
		}
	}
	return renewals.covers(d.Renewals) && e.membership.Covers(d.Membership)
}
