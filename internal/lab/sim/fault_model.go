package sim

import (
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// This file holds the nemesis, and the nodes, to the fault model of docs/contributing/details/promises.md.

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
		return w.removed.Has(p.node.Region) || !w.wounded(p) && !w.custody.forsaken[p] && !slices.Contains(nodes, p)
	})
}

// bearable reports whether, without some nodes, every write would have a holder, and after any
// damage every shard a member that has lost nothing.
func (w *world) bearable(nodes ...*process) bool {
	whole := others(w.memberNodes(), w.lostWith(nodes)...)
	for shard := range topology.Shard(w.shards) {
		if w.custody.damage && !slices.ContainsFunc(whole, func(p *process) bool { return w.custody.held(p, shard) != laneEnds{} }) {
			return false
		}
	}
	return w.expendable(nodes...)
}

// mayDamage reports whether some region would be sound without the nodes, as far as founding goes.
// From then on, losses must leave one.
func (w *world) mayDamage(nodes ...*process) bool {
	before := w.custody.damage
	if w.custody.damage = true; w.founded() || w.bearable(nodes...) {
		return true
	}
	w.custody.damage = before
	return false
}

// founded reports whether every cell has had an entry. One that has not looks as if it had been emptied.
func (w *world) founded() bool {
	for _, l := range w.custody.cells {
		if l.reached == (laneEnds{}) {
			return false
		}
	}
	return len(w.custody.cells) == w.regions*w.shards
}

// wounded reports whether a fault has taken data from a node, and that is yet to be made good.
func (w *world) wounded(p *process) bool { return w.custody.wounds[p] != nil }

// healWounds forgets the losses that have been made good.
func (w *world) healWounds() {
	for _, p := range w.processes { // in order, as a reading of a clock may draw from the seed
		had, healed := w.custody.wounds[p], true
		for shard := range had {
			healed = p.regained(topology.Shard(shard), &had[shard]) && healed
		}
		if healed {
			delete(w.custody.wounds, p)
		}
	}
}

// regained reports whether a node again holds what its cell had, or else the members that took
// its place do. That includes all that the cell commits until the node is back and out of doubt,
// as some of it may rest on an acknowledgement that was on its way.
func (p *process) regained(shard topology.Shard, had *laneEnds) bool {
	l := p.custody.ledger(cellName{p.node.Region, shard})
	heirs := l.members.Voters
	if slices.Contains(heirs, p.node.ID) {
		back := func(c *cell.Cell) bool { return c.Shard() == shard && !inDoubt(c) && c.Group().Leader() != 0 }
		if heirs = []topology.NodeID{p.node.ID}; !slices.ContainsFunc(p.cells(), back) {
			*had = l.reached
			return false
		}
	}
	return !slices.ContainsFunc(heirs, func(id topology.NodeID) bool {
		held := p.custody.held(p.processes[id-1], shard)
		return !held.covers(had)
	})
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
