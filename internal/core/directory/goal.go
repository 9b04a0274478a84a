package directory

import (
	"cmp"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A draft is a placement that is being improved, one replica at a time.
type draft struct {
	cells [][]*seat // by shard
	open  []*seat   // those that can take replicas
}

// A seat is a node in a draft.
type seat struct {
	*Node
	leaving bool // it is drained or lost
	avoided bool // see stalls.go
	shards  []int
	mates   map[*seat]int // how many cells it shares with each other node
}

// A move takes one replica to another node.
type move struct {
	shard    int
	from, to *seat
	cost     [costs]int
}

// What ranks moves, the weightiest first.
const (
	avoidedCost = iota // a third replica in any zone is better than none
	zoneCost           // how many more of the cell's members share a zone
	loadCost
	leadCost // a lead changes hands
	peerCost // the peers that the new node would gain
	costs
)

// goal returns the nodes that each cell should end up on. It starts from where the
// cells are wanted now, and moves a replica only to get it off a node that is
// leaving or cannot take it, out of a zone that its cell is in twice, or onto a node
// with at least two fewer.
func goal(r *Record, seen conditions) [][]topology.NodeID {
	d := newDraft(r, seen)
	d.forEachReplica(func(shard int, from *seat) {
		if from.leaving {
			d.apply(d.best(from, []int{shard}, func(move) bool { return true }))
		} else if from.avoided && from.ID == r.Cells[shard].newcomer() {
			d.apply(d.best(from, []int{shard}, func(m move) bool { return !m.to.avoided }))
		}
	})
	if r.calm(seen) {
		d.forEachReplica(func(shard int, from *seat) {
			if d.crowding(shard, from, from) > 0 {
				d.apply(d.best(from, []int{shard}, func(m move) bool { return m.cost[zoneCost] < 0 && !m.to.avoided }))
			}
		})
		d.level()
	}
	cells := make([][]topology.NodeID, len(d.cells))
	d.forEachReplica(func(shard int, s *seat) { cells[shard] = append(cells[shard], s.ID) })
	return cells
}

func newDraft(r *Record, seen conditions) *draft {
	d, seats := &draft{cells: make([][]*seat, len(r.Cells))}, make(map[topology.NodeID]*seat)
	for i, n := range r.Nodes {
		s := &seat{Node: &r.Nodes[i], leaving: !n.Active || seen.lost[n.ID], avoided: seen.avoided[n.ID], mates: make(map[*seat]int)}
		if seats[n.ID] = s; n.Active && !seen.down[n.ID] {
			d.open = append(d.open, s)
		}
	}
	for shard, p := range r.Cells {
		for _, id := range p.Wanted {
			d.cells[shard], seats[id].shards = append(d.cells[shard], seats[id]), append(seats[id].shards, shard)
		}
		d.countMates(shard, 1)
	}
	return d
}

func (d *draft) forEachReplica(visit func(shard int, s *seat)) {
	for shard, cell := range d.cells {
		for _, s := range cell {
			visit(shard, s)
		}
	}
}

// level moves replicas from the fullest nodes to the emptiest.
func (d *draft) level() {
	for givers := slices.Clone(d.open); len(givers) > 0; {
		from := slices.MaxFunc(givers, func(a, b *seat) int { return cmp.Compare(len(a.shards), len(b.shards)) })
		helps := func(m move) bool {
			return m.cost[zoneCost] <= 0 && !m.to.avoided && len(m.to.shards)+2 <= len(from.shards)
		}
		if !d.apply(d.best(from, from.shards, helps)) {
			givers = slices.DeleteFunc(givers, func(s *seat) bool { return s == from })
		}
	}
}

// best returns the cheapest acceptable move of one of a node's replicas, if any.
func (d *draft) best(from *seat, shards []int, acceptable func(move) bool) (best move) {
	for _, shard := range shards {
		cell, crowding := d.cells[shard], d.crowding(shard, from, from)
		for _, to := range d.open {
			m := move{shard, from, to, [costs]int{zoneCost: d.crowding(shard, from, to) - crowding, loadCost: len(to.shards)}}
			if to.avoided {
				m.cost[avoidedCost] = 1
			}
			if cell[0] == from {
				m.cost[leadCost] = 1
			}
			if slices.Contains(cell, to) || !acceptable(m) || best.to != nil && slices.Compare(m.cost[:], best.cost[:]) >= 0 {
				continue
			}
			for _, mate := range cell {
				if mate != from && to.mates[mate] == 0 {
					m.cost[peerCost]++
				}
			}
			if best.to == nil || slices.Compare(m.cost[:], best.cost[:]) < 0 {
				best = m
			}
		}
	}
	return best
}

// crowding counts the cell's members in a node's zone, other than the one that
// the node would replace.
func (d *draft) crowding(shard int, replaced, node *seat) (count int) {
	for _, s := range d.cells[shard] {
		if s != replaced && s.Zone != "" && s.Zone == node.Zone {
			count++
		}
	}
	return count
}

// apply makes a move, and reports whether there was one.
func (d *draft) apply(m move) bool {
	if m.to == nil {
		return false
	}
	d.countMates(m.shard, -1)
	d.cells[m.shard][slices.Index(d.cells[m.shard], m.from)] = m.to
	d.countMates(m.shard, 1)
	m.from.shards = slices.DeleteFunc(m.from.shards, func(shard int) bool { return shard == m.shard })
	m.to.shards = append(m.to.shards, m.shard)
	return true
}

func (d *draft) countMates(shard, delta int) {
	for _, a := range d.cells[shard] {
		for _, b := range d.cells[shard] {
			a.mates[b] += delta
		}
	}
}
