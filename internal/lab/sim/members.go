package sim

import (
	"fmt"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/directory"
)

// reassign has a node give an operator's order to add some nodes of its region and
// drain others. The result is set once the order is stored.
func (w *world) reassign(via *process, add, drain []*process) (stored *bool) {
	stored = new(bool)
	w.tracef(via, "operator: add %v, drain %v", names(add), names(drain))
	if l := via.life; l != nil {
		l.do(func() {
			l.Post(func() {
				l.host.Directory().Amend(
					func(r *directory.Record) error { return r.Reassign(names(add), names(drain)) },
					func(err error) { *stored = err == nil },
				)
			})
		})
	}
	return stored
}

// reshuffle leaves some of a region's nodes active, and drains the rest.
func (n *nemesis) reshuffle() (end func()) {
	nodes := n.shuffled(n.nodesIn(n.focus))
	if len(nodes) == topology.CellSize {
		return nil
	}
	active := pick(n.random, topology.CellSize, topology.CellSize, len(nodes))
	n.reassign(n.victim(), nodes[:active], nodes[active:])
	return func() {}
}

// unplaced says which cell is not yet on the nodes that the directory wants it on.
func (w *world) unplaced() string {
	for _, p := range w.memberNodes() {
		if p.life == nil {
			continue
		}
		for _, n := range p.life.host.Directory().Status().Nodes {
			if n.State == directory.Draining {
				return fmt.Sprintf("a node is still draining\n  %s", n.Name)
			}
		}
		for shard, placement := range p.life.host.Directory().Record(p.node.Region).Cells {
			if placement.Moving() {
				return fmt.Sprintf("a cell is still moving\n  %s has %+v for shard %d", p.node.Name, placement, shard)
			}
		}
	}
	return ""
}
