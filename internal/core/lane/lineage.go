package lane

import (
	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// Generation tells apart the lives of a cell: it grows whenever the cell may
// have forgotten something.
type Generation uint64

// A Lineage says which of a cell's histories it speaks from. The other cells keep the
// latest that they know of, as the cell itself may forget, and heed no earlier one.
type Lineage struct {
	// RecoveryGeneration is the generation in which the cell last recovered, or is recovering.
	RecoveryGeneration Generation
	// Losses grows each time that its region, or every one of its members, is declared lost.
	Losses uint32
	// Declared is the last generation in which a recovery went on without members' folders, on an order.
	// It fences nothing, and only settles a conflict: see givenup.go.
	Declared Generation
}

// Code implements wire.Value.
func (l *Lineage) Code(c *wire.Codec) {
	wire.Int(c, &l.RecoveryGeneration)
	if c.Since(2) {
		wire.Int(c, &l.Losses)
	}
	if c.Since(5) {
		wire.Int(c, &l.Declared)
	}
}

func (l Lineage) covers(m Lineage) bool {
	return l.RecoveryGeneration >= m.RecoveryGeneration && l.Losses >= m.Losses
}

func (l *Lineage) merge(m Lineage) {
	l.RecoveryGeneration, l.Losses = max(l.RecoveryGeneration, m.RecoveryGeneration), max(l.Losses, m.Losses)
	l.Declared = max(l.Declared, m.Declared)
}

// Lineages are a message's sender's, and its addressee's as far as the sender knows.
type Lineages struct {
	From, To Lineage
	// Resumed says that the sender's has yet to be endorsed: see endorsement.go.
	Resumed bool
	// Rollback is the date of the last that the sender knows of: see rollback.go.
	Rollback Date
	// Membership is the sender's, or zero for the founding one.
	Membership membership.Membership
}

// Code implements wire.Value.
func (l *Lineages) Code(c *wire.Codec) {
	l.From.Code(c)
	l.To.Code(c)
	c.Bool(&l.Resumed)
	if c.Since(6) {
		wire.Int(c, &l.Rollback)
		l.Membership.Code(c)
	}
}

// LineagesFor returns what a message to a region must come with.
func (e *Replicator) LineagesFor(to topology.Region) Lineages {
	l := Lineages{From: e.lineage(), To: e.state.lineages[to], Resumed: e.resumed(), Rollback: max(e.rollback, e.state.rollback)}
	if e.membership != e.founding {
		l.Membership = e.membership
	}
	return l
}

func (e *Replicator) lineage() Lineage {
	l := e.state.lineages[e.self]
	l.Declared = max(l.Declared, e.declared)
	if e.InDoubt() {
		l.RecoveryGeneration = e.env.Generation()
	}
	return l
}

// Admits reports whether to heed a message, which it is if neither end has been superseded.
//
// A cell may recover without a member, or its former members may without any of the real
// ones. Those then have all that they ever had, and yet lack what the cell has since
// promised and acknowledged. And a region that was declared lost may return with writes
// that were given up.
func (e *Replicator) Admits(from topology.Region, l Lineages, message wire.Value) bool {
	if e.orders.regions.Has(from) {
		return false // so it cannot recover, and confirm writes, before this cell has
	}
	e.hearStages(l.Membership)
	if m, ok := message.(*Report); ok {
		e.noteOutsider(e.peer(from), m)
	}
	if !e.present(e.self) || !e.present(from) {
		e.meetOutsider(e.peer(from), message)
		return false
	}
	e.hearRollback(l.Rollback)
	known := e.state.lineages[from]
	if l.From.covers(known) {
		e.declared = max(e.declared, l.To.Declared)
		if last := l.To.RecoveryGeneration; e.state.lineages[e.self].RecoveryGeneration < last && last < e.env.Generation() {
			e.missedRecovery = true
		}
	}
	if l.From.Losses >= known.Losses && !e.lineage().covers(l.To) {
		if !e.mayPredateOrder(l, message) {
			e.giveWay(l.To)
		}
		return false
	}
	switch m := message.(type) {
	case *RecoveryRequest:
		// A new leader cannot know whom its predecessor heard. If the recovering cell has a
		// rival, that must have time to be heard, or else to stop serving reads.
		if known.RecoveryGeneration != 0 && l.From.RecoveryGeneration > known.RecoveryGeneration && e.env.Now()-e.started < timing.Staleness {
			return false
		}
	case *Beacon:
		if m.Able && l.From.covers(known) && !e.InDoubt() { // this cell may have missed a recovery
			e.learnLineage(from, l.From)
		}
	}
	return l.From.covers(known) && !e.superseded && e.trusts(e.peer(from), l.Resumed, message)
}

func (e *Replicator) learnLineage(region topology.Region, lineage Lineage) {
	if known := e.state.lineages[region]; region != e.self && (!known.covers(lineage) || known.Declared < lineage.Declared) {
		e.env.Propose(&Recovered{region, lineage})
	}
}

// knows reports whether the cell has committed the other regions' lineages.
func (e *Replicator) knows(lineages []Lineage) bool {
	for region, lineage := range lineages {
		if topology.Region(region) != e.self && !e.state.lineages[region].covers(lineage) {
			return false
		}
	}
	return true
}

// giveWay acts on word of a later lineage of this cell. Only a leader with a lease
// does, since a deposed one is behind in any case.
func (e *Replicator) giveWay(to Lineage) {
	switch {
	case !e.env.Leads() || e.superseded:
	case to.Losses > e.lineage().Losses:
		e.logger.Warn("discarding the cell's data, as its region was declared lost")
		e.superseded = true
		e.env.Propose(&Reset{to.Losses})
	case e.InDoubt():
		// A member from that generation could return and outrank this one.
		e.logger.Debug("re-forming the cell above a generation that it had forgotten")
		e.env.Reform(to.RecoveryGeneration)
	default:
		e.logger.Warn("recovering, as other regions know of a later generation of the cell")
		e.doubt()
	}
}
