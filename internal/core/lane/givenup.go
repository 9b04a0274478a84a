package lane

import (
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// MayHaveGivenUp reports whether an earlier state has entries that this one lacks, and that may have been confirmed.
//
// Those are its final ones, and any that a leap has passed over, or that nothing replaces. Takeovers replace only what
// was never confirmed, but an order is always followed by a leap, and a replica may learn that an entry is
// final only after its client does.
func (s *State) MayHaveGivenUp(earlier *State) bool {
	for id := range earlier.Logs {
		log, last := &s.Logs[id], earlier.Logs[id].Last()
		if !log.Holds(last) && (log.Promised >= last.Epoch.Leap(0) || last.Epoch.FarAbove(log.Promised) || !s.HasEntries()) {
			return true
		}
	}
	return !s.Includes(earlier)
}

// Folders that were declared lost may return, and form a cell with no member that could outrank them. That is no reason
// to empty it, as it may also have a member that was never declared. But if its final entries conflict with those of a
// cell that is not in doubt, its log is the one that the order gave up.

// noteDeclared records the orders that a recovery relies on in other cells, whose leaders may yet lose them.
func (e *Replicator) noteDeclared(r *recovery) {
	for region, m := range r.reports {
		if m != nil && slices.ContainsFunc(m.Members, func(m Member) bool { return m.Forgot && m.Declared }) {
			e.learnLineage(topology.Region(region), Lineage{Declared: m.Generation})
		}
	}
}

// WasDeclaredLost reports whether the cell is recovering from a log that is older than an order to give up its members' folders.
func (e *Replicator) WasDeclaredLost() bool {
	return e.InDoubt() && e.state.lineages[e.self].RecoveryGeneration < e.lineage().Declared
}

// YieldTo empties such a cell, whose final entries conflict with a region's. It waits for that one to recover first.
func (e *Replicator) YieldTo(region topology.Region) {
	if !e.peer(region).beacon.InDoubt && e.env.Leads() && !e.superseded {
		e.logger.Warn("giving up the cell's data, as its folders were declared lost")
		e.superseded = true
		e.env.Propose(&Reset{e.lineage().Losses})
	}
}

// wasGivenUp reports whether the cell is recovering from a log that outranks what another has made final, and yet
// lacks that. If it has also missed an order that gave up data, then its own is that data, whatever its epochs are.
func (e *Replicator) wasGivenUp(t *track, p *peer, final Point) bool {
	return e.missedOrder() && e.InDoubt() && !p.beacon.InDoubt && final.Before(t.log.Last()) && !t.log.Holds(final)
}

// missedOrder reports whether the cell may have. An order's date is no later than the last one's if clocks have gone back.
func (e *Replicator) missedOrder() bool {
	return e.state.rollback < e.rollback || e.rollback != 0 && e.missedRecovery
}

// mayPredateOrder reports whether word of this cell's loss may come from folders that an order has given up, as its sender
// knows nothing of the cell's last recovery. One that has truly gone on without this cell will say so again once it serves.
func (e *Replicator) mayPredateOrder(l Lineages, message wire.Value) bool {
	b, beacon := message.(*Beacon)
	serves := beacon && !b.InDoubt && !l.Resumed
	return e.state.rollback != 0 && l.To.RecoveryGeneration < e.state.lineages[e.self].RecoveryGeneration && !serves
}
