package lane

import (
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// Damaged returns the cell's damaged members, if it has no whole one. One that was
// declared lost counts as whole, with what is left of its data.
func (e *Replicator) Damaged() []topology.NodeID { return e.notDeclared(e.env.Damaged()) }

// unreplaced returns the damaged members of all cells, if no cell is left to supply what they
// have lost. A recovery would then go on without confirmed writes, so it waits for an operator.
func (e *Replicator) unreplaced(r *recovery) (nodes []topology.NodeID) {
	nodes = e.Damaged()
	if len(nodes) == 0 && e.state.HasEntries() {
		return nil
	}
	for _, p := range e.counted {
		m := r.reports[p.region]
		if r.lost.Has(p.region) {
			continue
		}
		if m == nil || !m.InDoubt || len(m.Damaged) == 0 && m.hasEntries() {
			return nil
		}
		nodes = append(nodes, m.Damaged...)
	}
	return nodes
}

// Misses reports whether the cell goes without what a member holds, or once held.
func (e *Replicator) Misses(node topology.NodeID) bool {
	return slices.Contains(slices.Concat(e.Absent(), e.Damaged(), e.Forgetful(), e.notDeclared(e.env.Unaware())), node) ||
		slices.ContainsFunc(e.claims(), func(m LoadedEnds) bool { return m.Node == node })
}
