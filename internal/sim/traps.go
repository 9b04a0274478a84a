package sim

import (
	"slices"
	"time"
)

// traps are faults in a row. The first leaves recent writes with as few copies as
// the protocol allows, and the others go for those copies.
var traps = []faultKind{
	{"trap for regions", (*nemesis).trapRegions},
	{"trap for nodes", (*nemesis).trapNodes},
	{"trap for takers", (*nemesis).trapTakers},
}

// spring ends a trap's first fault after a while, and causes the others.
func (n *nemesis) spring(first func(), wait time.Duration, others func() []func()) {
	n.after(n.between(0, wait), func() {
		if first(); n.holdOff || n.over {
			return
		}
		for _, end := range others() {
			n.endLater(end)
		}
	})
}

// trapRegions leaves writes with only two regions. One of them then loses its
// disks, while the other is out of reach.
func (n *nemesis) trapRegions() (end func()) {
	loser := n.focus
	holder := pick(n.random, n.cluster.ByDistance(loser)[1], n.anyRegionBut(loser))
	n.spring(n.split(loser, holder, bothWays), 1500*millisecond, func() []func() {
		return []func(){n.forget(n.wipe, false, n.nodesIn(loser)...), n.isolate(holder, n.direction())}
	})
	return func() {}
}

// trapNodes leaves a cell's entries with only its leader and one follower. A
// follower then loses data, while the leader is away.
func (n *nemesis) trapNodes() (end func()) {
	leader := n.leader(n.focus)
	followers := slices.DeleteFunc(slices.Clone(n.nodesIn(n.focus)), func(p *process) bool { return p == leader })
	n.random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	n.spring(n.cut([]*process{leader}, outward, followers[:1]), 400*millisecond, func() []func() {
		if restart := n.forget(pick(n.random, n.wipe, n.tear, n.restore), false, followers[1]); restart != nil {
			restart()
		}
		return []func(){pick(n.random, n.kill, n.pause)(leader)}
	})
	return func() {}
}

// trapTakers cuts off each region that takes a lane over, just as it does, and lets
// the last one back. That leaves regions with rival tails, from many epochs.
func (n *nemesis) trapTakers() (end func()) {
	heal, left := n.isolate(n.focus, bothWays), 4
	n.onTakeover = func(taker *process) {
		if left--; left == 0 {
			n.onTakeover = nil
		}
		n.after(n.between(0, pick(n.random, 0, 100*millisecond)), func() {
			if heal(); !n.holdOff && !n.over {
				heal = n.isolate(taker.node.Region, n.direction())
			}
		})
	}
	return func() {}
}
