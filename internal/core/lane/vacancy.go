package lane

import (
	"slices"

	"github.com/homestead-db/homestead/internal/base/lanepos"
	"github.com/homestead-db/homestead/internal/base/topology"
)

// A shard is vacant if every cell is in doubt, and none has an entry. It is then new, or has
// lost all its data, or its folders are elsewhere. Only an operator can tell, so a recovery
// goes no further. It has sealed nothing by then, and so outranks no folder that is put back.

// The history that is given up may yet come back, and no disk says which epochs it used. If the new
// one used them again, their entries would pass for each other. So it begins at a random epoch, of
// between one and two times restartEpoch, which a first history would take 16,384 leaps to reach.
const restartEpoch Epoch = 1 << 29

// Vacant reports whether the cell's recovery waits only for an order to start empty.
func (e *Replicator) Vacant() bool {
	r := e.recovery
	if !e.waiting() || r.adopting || r.vouched || e.orders.startEmpty || e.state.HasEntries() {
		return false
	}
	if regions, nodes := e.Awaited(); len(regions)+len(nodes) > 0 {
		return false
	}
	return !slices.ContainsFunc(r.reports[:], func(m *Report) bool { return m != nil && (!m.InDoubt || m.hasEntries()) })
}

// OthersKeepers returns those of the other regions, while the shard is vacant. Any one cell's order would give up their data.
func (e *Replicator) OthersKeepers() (nodes []topology.NodeID) {
	if e.Vacant() {
		for _, m := range e.recovery.reports {
			if m != nil {
				nodes = append(nodes, m.Keepers...)
			}
		}
	}
	return nodes
}

// A Past is the most that a vacant shard can have done before.
type Past uint8

// A shard that may have begun needs new epochs. One that may have served also dates a Rollback.
const (
	NeverBegun Past = iota
	MayHaveBegun
	MayHaveServed
)

// StartEmpty lets the recovery of a vacant shard go on, and reports whether one does. The
// other cells need no order, as they recover from this one.
func (e *Replicator) StartEmpty(past Past) bool {
	if e.Vacant() {
		e.logger.Warn("starting the shard empty, on an operator's order")
		if e.orders.startEmpty, e.orders.past = true, past; past != NeverBegun {
			e.orders.startAbove = (restartEpoch + Epoch(e.env.Random())%restartEpoch).Next(e.self)
			e.orders.startAbove += lanepos.HighBits(e.orders.startAbove.Era())
		}
	}
	return e.orders.startEmpty
}

// Begun reports whether the shard is known to have a history.
func (e *Replicator) Begun() bool {
	return slices.ContainsFunc(e.state.Logs, func(l Log) bool { return l.Final > 0 })
}

// HasEntries reports whether any lane has one. It may be final, although this cell has applied none.
func (s *State) HasEntries() bool {
	return slices.ContainsFunc(s.Logs, func(l Log) bool { return l.Last() != Point{} })
}

func (m *Report) hasEntries() bool {
	return slices.ContainsFunc(m.Lanes, func(t LogSummary) bool { return t.Last != Point{} })
}
