package directory

import (
	"cmp"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

const (
	// nodesPerHandover sets how many chains of leads change hands in one plan.
	nodesPerHandover = 8
	// A move may be long, or be held up by its own cell's trouble, and the planner cannot tell which. So a node
	// that has n moves gets one more once the latest has lasted for n² times overdueTime.
	overdueTime = time.Minute
)

// copies are those that each node is sending, or receiving.
type copies map[topology.NodeID]struct {
	count    int
	youngest time.Duration
}

func (c copies) add(node topology.NodeID, age time.Duration) {
	own := c[node]
	if own.count++; own.count == 1 || age < own.youngest {
		own.youngest = age
	}
	c[node] = own
}

func (c copies) busy(node topology.NodeID) bool {
	own := c[node]
	return own.youngest < time.Duration(own.count*own.count)*overdueTime
}

// stepToward starts as many of the moves to the goal as the limits allow: a cell
// replaces one member at a time, and a node sends one copy and receives one.
// It reports whether any move is under way that is likely to end soon.
func (r *Record) stepToward(goal [][]topology.NodeID, seen conditions) (moving bool) {
	sending, receiving := copies{}, copies{}
	down := func(id topology.NodeID) bool { return seen.down[id] }
	count := func(shard int, to topology.NodeID, age time.Duration) {
		if receiving.add(to, age); !seen.avoided[to] {
			sending.add(seen.leads[shard].Leader, age)
			moving = moving || age < overdueTime
		}
	}
	for shard := range r.Cells {
		p := &r.Cells[shard]
		for _, id := range p.Settled.Voters {
			if down(id) && !p.stuck(down) && (seen.lost[id] || !slices.Contains(goal[shard], id)) {
				p.letGoFirst(id)
			}
		}
		// A cell without a quorum, or without a member that stays, cannot move. It must not hold up those that can.
		if p.Moving() && !p.stuck(down) && !slices.ContainsFunc(p.Wanted, down) {
			count(shard, p.newcomer(), seen.now-seen.beganAt[shard])
		}
	}
	for _, urgent := range []bool{true, false} { // cells that lack a replica go first
		for shard := range r.Cells {
			p := &r.Cells[shard]
			from, to := p.nextStep(goal[shard], seen)
			if to == 0 || slices.ContainsFunc(p.Holders(), down) != urgent || p.stuck(down) || receiving.busy(to) {
				continue
			}
			// A move whose new member is no longer wanted, or is avoided, is redirected.
			unwanted := !p.Settled.Has(from) && (!r.node(from).Active || seen.lost[from])
			free := !p.Moving() || !p.Settled.Has(from) && seen.avoided[from]
			if unwanted || free && !sending.busy(seen.leads[shard].Leader) {
				p.replace(from, to)
				count(shard, to, 0)
			}
		}
	}
	return moving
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
				if !visited[id] && !seen.down[id] && r.node(id).Active && !r.Cells[shard].Moving() {
					visited[id], through[id], queue = true, shard, append(queue, id)
				}
			}
		}
	}
	return false
}
