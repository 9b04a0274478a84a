package sim

import (
	"maps"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// This file holds the nemesis, and the nodes, to the fault model of docs/promises.md.

// mayLose reports whether nodes' disks may be destroyed.
//
// While no other data is lost, one region's always may, and so may one in each region. The
// holders are not consulted for those, or a node that discarded data too soon would be spared
// the consequence. Any more may go only if every write keeps a holder. Without damage, even
// that is all: the cluster is then held to more than it promises.
func (w *world) mayLose(nodes ...*process) bool {
	var regions topology.RegionSet
	lost := w.lostWith(nodes)
	for _, p := range lost {
		regions = regions.With(p.node.Region)
	}
	return regions.Len() <= 1 || regions.Len() == len(lost) || w.bearable(nodes...)
}

// lostWith returns some nodes, and all others whose data counts as lost.
func (w *world) lostWith(nodes []*process) []*process {
	return slices.DeleteFunc(slices.Clone(w.nodes()), func(p *process) bool {
		return !w.wounded(p) && !w.custody.forsaken[p] && !slices.Contains(nodes, p)
	})
}

// bearable reports whether, without some nodes, every write would have a holder, and after any
// damage every shard a member that has lost nothing.
func (w *world) bearable(nodes ...*process) bool {
	whole := others(w.nodes(), w.lostWith(nodes)...)
	for shard := range topology.Shard(w.shards) {
		if w.custody.damage && !slices.ContainsFunc(whole, func(p *process) bool { return w.custody.held(p, shard) != laneEnds{} }) {
			return false
		}
	}
	return w.expendable(nodes...)
}

// wounded reports whether a fault has taken data from a node, and that is yet to be made good.
func (w *world) wounded(p *process) bool { return w.custody.wounds[p] != nil }

// healWounds forgets the losses that have been made good: the node again holds all that its
// cells had, or else the members that took its place do. A node that has noticed damage cannot
// know that until it is back in a cell that is not in doubt.
func (w *world) healWounds() {
	k := w.custody
	maps.DeleteFunc(k.wounds, func(p *process, had []laneEnds) bool {
		unsure := func(c *cell.Cell) bool { return !c.Group().Retired() && (inDoubt(c) || c.Group().Leader() == 0) }
		if k.damage && (p.life == nil || slices.ContainsFunc(p.cells(), unsure)) {
			return false
		}
		for shard := range topology.Shard(w.shards) {
			heirs := k.ledger(cellName{p.node.Region, shard}).members.Voters
			if slices.Contains(heirs, p.node.ID) {
				heirs = []topology.NodeID{p.node.ID}
			}
			for _, id := range heirs {
				if held := k.held(w.processes[id-1], shard); !held.covers(&had[shard]) {
					return false
				}
			}
		}
		return true
	})
}

// checkDiscard fails if a replica that has emptied itself was the last holder of a write. It may
// leave one to a member that was declared lost and has returned with it, and be rebuilt from that.
func (p *process) checkDiscard(shard topology.Shard) {
	for id := range lane.ID(p.regions) {
		keeps := func(q *process) bool { return q != p && !p.custody.kept(q, shard)[id].Before(p.owed(shard)[id]) }
		if slices.Equal(p.holders(shard, id), []*process{p}) && !slices.ContainsFunc(p.nodesIn(p.node.Region), keeps) {
			p.failf("a replica discarded the last copy of a write\n  %s had %v in lane %d", p.node.Name, p.owed(shard)[id], id)
		}
	}
}

// exposed returns a loss that the fault model allows, and that would leave some write with no
// holder that the custody knows of. That need not be a fault, as a cell in doubt may have more.
func (w *world) exposed() (holders []*process) {
	for shard := range topology.Shard(w.shards) {
		for id := range lane.ID(w.regions) {
			if holders := w.holders(shard, id); len(holders) > 0 && w.mayLose(holders...) {
				return holders
			}
		}
	}
	return nil
}
