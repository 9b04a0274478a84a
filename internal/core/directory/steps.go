package directory

import (
	"cmp"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// nodesPerHandover sets how many chains of leads change hands in one plan.
const nodesPerHandover = 8

// stepToward starts as many of the moves to the goal as the limits allow: a cell
// replaces one member at a time, and a node sends one copy and receives one.
func (r *Record) stepToward(goal [][]topology.NodeID, seen conditions) {
	sending, receiving := map[topology.NodeID]bool{}, map[topology.NodeID]bool{}
	// A cell without a quorum cannot move, and must not hold up those that can.
	stuck := func(p *Placement) bool { return p.stuck(func(id topology.NodeID) bool { return seen.down[id] }) }
	for shard := range r.Cells {
		p := &r.Cells[shard]
		for _, id := range p.Wanted {
			if !p.Settled.Has(id) && !stuck(p) && !seen.down[id] {
				sending[seen.leads[shard].Leader], receiving[id] = true, true
			}
		}
	}
	for _, urgent := range []bool{true, false} { // cells that lack a replica go first
		for shard := range r.Cells {
			p, leader := &r.Cells[shard], seen.leads[shard].Leader
			from, to := p.nextStep(goal[shard], seen)
			if to == 0 || seen.down[from] != urgent || stuck(p) {
				continue
			}
			// A move whose new member is no longer wanted is redirected.
			redirected := !p.Settled.Has(from) && (!r.node(from).Active || seen.lost[from])
			if receiving[to] || !redirected && (p.Moving() || sending[leader]) {
				continue
			}
			p.Wanted = slices.Clone(p.Wanted)
			p.Wanted[slices.Index(p.Wanted, from)] = to
			sending[leader], receiving[to] = true, true
		}
	}
}

// nextStep returns a member to replace on the way to the goal, and its successor.
// A member that is down goes first, or else holds up the others.
func (p *Placement) nextStep(goal []topology.NodeID, seen conditions) (from, to topology.NodeID) {
	outside := func(list, of []topology.NodeID) []topology.NodeID {
		return slices.DeleteFunc(slices.Clone(list), func(id topology.NodeID) bool { return slices.Contains(of, id) })
	}
	leaving, arriving := outside(p.Wanted, goal), outside(goal, p.Wanted)
	if len(leaving) == 0 {
		return 0, 0
	}
	i := slices.IndexFunc(leaving, func(id topology.NodeID) bool { return !p.Settled.Has(id) })
	if i < 0 {
		i = slices.IndexFunc(leaving, func(id topology.NodeID) bool { return seen.down[id] })
	}
	if i < 0 {
		if slices.ContainsFunc(p.Wanted, func(id topology.NodeID) bool { return seen.down[id] }) {
			return 0, 0
		}
		i = len(leaving) - 1 // the leader last
	}
	return leaving[i], arriving[i]
}

// spreadLeaders evens out the preferred leaders, a few at a time.
func (r *Record) spreadLeaders(seen conditions) {
	for range 1 + len(r.Nodes)/nodesPerHandover {
		leads := make(map[topology.NodeID][]int)
		for shard, p := range r.Cells {
			leads[p.Wanted[0]] = append(leads[p.Wanted[0]], shard)
		}
		busiest := slices.Clone(r.Nodes)
		slices.SortStableFunc(busiest, func(a, b Node) int { return cmp.Compare(len(leads[b.ID]), len(leads[a.ID])) })
		visited := make(map[topology.NodeID]bool)
		if !slices.ContainsFunc(busiest, func(n Node) bool { return r.shedLead(n.ID, leads, visited, seen) }) {
			return
		}
	}
}

// shedLead takes one lead from a node and gives one to a node with at least two
// fewer. The two may share no cell, so it finds the shortest chain of cells whose
// leads can each pass one node along. Nodes that a busier one has visited in vain
// are no use to this one.
func (r *Record) shedLead(giver topology.NodeID, leads map[topology.NodeID][]int, visited map[topology.NodeID]bool, seen conditions) bool {
	if visited[giver] || seen.down[giver] {
		return false
	}
	visited[giver] = true
	through := make(map[topology.NodeID]int) // the shard by which each node was reached
	for queue := []topology.NodeID{giver}; len(queue) > 0; queue = queue[1:] {
		if taker := queue[0]; len(leads[taker])+2 <= len(leads[giver]) {
			for taker != giver {
				p := &r.Cells[through[taker]]
				wanted := slices.Clone(p.Wanted)
				wanted[0], wanted[slices.Index(p.Wanted, taker)] = taker, p.Wanted[0]
				p.Wanted, taker = wanted, p.Wanted[0]
			}
			return true
		}
		for _, shard := range leads[queue[0]] {
			for _, id := range r.Cells[shard].Wanted {
				if !visited[id] && !seen.down[id] && r.node(id).Active {
					visited[id], through[id], queue = true, shard, append(queue, id)
				}
			}
		}
	}
	return false
}
