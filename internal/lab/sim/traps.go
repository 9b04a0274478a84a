package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// A trap is faults in a row, between which time passes. The first ones bring the
// cluster to where it has the least to spare, and the last go for what is left.
type trap struct {
	name string
	set  func(*nemesis)
	// cramped says that it needs logs that are soon overrun, and piecemeal copies of many chunks.
	cramped, piecemeal bool
}

var traps = []trap{
	{name: "trap for copies", set: func(n *nemesis) {
		n.trapCopies(n.focus, pick(n.random, n.nearest(n.focus), n.anyRegionBut(n.focus)))
	}},
	{name: "trap for recoveries", set: (*nemesis).trapRecovery},
	{name: "trap for laggards", set: (*nemesis).trapLaggard, cramped: true},
	{name: "trap for loads", set: (*nemesis).trapLoads, cramped: true},
	{name: "trap for rebuilds", set: (*nemesis).trapRebuilds, cramped: true, piecemeal: true},
	{name: "trap for missed recoveries", set: (*nemesis).trapMissedRecovery},
	{name: "trap for nodes", set: (*nemesis).trapNodes},
	{name: "trap for latecomers", set: (*nemesis).trapLatecomers},
	{name: "trap for takers", set: (*nemesis).trapTakers},
}

// trapCopies has writes confirmed with as few copies as the protocol allows: in two
// regions, and often on two nodes of each. It then goes for those copies, just as
// everyone who lacks them comes back.
func (n *nemesis) trapCopies(home, partner topology.Region) {
	n.backups = append(n.backups, n.backUp())
	thinning := []func(){n.split(home, partner, pick(n.random, outward, bothWays))}
	for _, region := range []topology.Region{home, partner} {
		if nodes := n.nodesIn(region); n.chance(0.5) && !slices.ContainsFunc(nodes, (*process).silent) {
			thinning = append(thinning, pick(n.random, absences...)(n, pick(n.random, others(nodes, n.leader(region))...)))
		}
	}
	s := n.surge(home)
	n.runUntil(5*second, func() bool { return s.confirmed > 0 })
	actor := n.lurk(pick(n.random, n.between(0, 300*millisecond), 2*second), pick(n.random, n.skipping(4), n.alarming), home, partner)
	s.stopped = true

	returning := slices.Concat(thinning, n.exiles)
	n.exiles = nil
	raided := []topology.Region{home, partner}
	n.random.Shuffle(len(raided), func(i, j int) { raided[i], raided[j] = raided[j], raided[i] })
	for _, region := range raided {
		if actor != nil && actor.node.Region == region && n.chance(0.7) {
			n.singleOut(actor)
		} else {
			n.raid(region, lane.ID(home))
		}
	}
	for _, end := range returning {
		n.after(n.between(0, pick(n.random, 0, 0, 0, second, 5*second)), end)
	}
	n.run(n.between(2*second, 8*second))
}

// raid goes for a region's copies of the latest writes in a lane.
func (n *nemesis) raid(region topology.Region, id lane.ID) {
	nodes := n.nodesIn(region)
	switch n.random.IntN(9) {
	case 0, 1:
		n.hide(nodes...)
	case 2, 3:
		n.destroy(nodes...)
	case 4:
		n.scatter(region)
	case 5: // the faults so far may be enough
	default:
		holders := slices.DeleteFunc(n.holders(topology.Shard(n.random.IntN(n.shards)), id), func(p *process) bool { return p.node.Region != region })
		for i, p := range n.shuffled(holders) {
			if i == 0 && n.chance(0.5) {
				n.hide(p)
			} else {
				n.destroy(p)
			}
		}
	}
}

// trapRecovery strikes a region again while it gets over a restart, and then relies
// on what is left of it.
func (n *nemesis) trapRecovery() {
	region, nodes, halt := n.focus, n.nodesIn(n.focus), pick(n.random, n.kill, n.reboot, n.reboot)
	halt(nodes...)()
	if actor := n.lurk(second, n.skipping(3), region); actor != nil && n.chance(0.4) {
		n.singleOut(actor)
	} else if actor != nil {
		// It is left alone with what it has just done, and then taken away.
		n.after(n.between(0, second), halt(others(nodes, actor)...))
		n.run(n.between(0, 4*n.diskTime))
		n.exiles = append(n.exiles, pick(n.random, absences...)(n, actor))
	}
	n.run(second)
	n.runUntil(6*second, func() bool {
		return n.unready(nodes, nodes...) == ""
	})
	n.trapCopies(n.anyRegionBut(region), region)
}

// trapLaggard leaves a region far behind, and relies on it while it catches up.
func (n *nemesis) trapLaggard() {
	laggard := n.focus
	heal, s := n.isolate(laggard, bothWays), n.surge(n.anyRegionBut(laggard))
	n.run(n.between(3*second, 6*second))
	s.stopped = true
	heal()
	n.run(n.between(0, 700*millisecond))
	n.trapCopies(n.anyRegionBut(laggard), laggard)
}

// trapLoads has both sides of a split write and lose their logs, a node at a time. It
// then destroys a region while they copy from each other.
func (n *nemesis) trapLoads() {
	heal := n.split(n.focus, n.anyRegionBut(n.focus), bothWays)
	var surges []*surge
	for region := range topology.Region(n.regions) {
		surges = append(surges, n.surge(region))
	}
	n.run(n.between(second, 3*second))
	for _, s := range surges {
		s.stopped = true
	}
	for i := range topology.CellSize {
		for region := range topology.Region(n.regions) {
			if restart := n.empty(n.nodesIn(region)[i]); restart != nil {
				restart()
			}
		}
		n.run(1500 * millisecond)
	}
	heal()
	event, victim := pick(n.random, loaded, merging), n.anyRegion()
	if actor := n.lurk(6*second, func(e string) bool { return e == event }, n.cluster.ByDistance(0)...); actor != nil && n.chance(0.5) {
		victim = actor.node.Region
	}
	n.run(n.between(0, 400*millisecond))
	if slices.ContainsFunc(n.nodes(), (*process).loading) {
		n.cover("a region is struck during a load")
	}
	n.destroy(n.nodesIn(victim)...)
	n.run(n.between(2*second, 6*second))
}

func (p *process) loading() bool {
	return slices.ContainsFunc(p.cells(), func(c *cell.Cell) bool { return c.Lanes().Loading })
}

// trapNodes leaves a cell's entries with only its leader and one follower. A
// follower then loses data, while the leader is away.
func (n *nemesis) trapNodes() {
	leader := n.leader(n.focus)
	followers := n.shuffled(others(n.nodesIn(n.focus), leader))
	heal := n.cut([]*process{leader}, outward, followers[:1])
	n.run(n.between(0, 400*millisecond))
	heal()
	n.destroy(followers[1])
	n.hide(leader)
}

// trapLatecomers cuts the power in all regions at once, while each has one member with the best
// log. Those come back after the rest have gone on, and are then destroyed.
func (n *nemesis) trapLatecomers() {
	var late []*process
	var early []func()
	for region := range topology.Region(n.regions) {
		leader := n.leader(region)
		s := n.surge(region)
		n.after(second, func() { s.stopped = true })
		early = append(early, n.cut([]*process{leader}, bothWays, others(n.nodesIn(region), leader)))
		late = append(late, leader)
	}
	if n.run(n.between(0, 100*millisecond)); n.chance(0.6) { // the others elect one of their own
		n.lurk(second, func(event string) bool { return event == elected }, n.cluster.ByDistance(0)...)
		n.run(n.between(0, 2*n.diskTime))
		for i, p := range late {
			late[i] = slices.MaxFunc(n.nodesIn(p.node.Region), func(p, q *process) int { return cmp.Compare(p.lastTerm(), q.lastTerm()) })
		}
	}
	all(append(early, n.reboot(others(n.nodes(), late...)...))...)()
	n.run(n.diskTime)
	back := n.reboot(late...)
	n.run(n.between(4*second, 6*second))
	back()
	n.lurk(2*second, destructive, n.cluster.ByDistance(0)...)
	n.run(n.between(0, pick(n.random, 5*millisecond, 100*millisecond)))
	n.destroy(late...)
	n.run(n.between(2*second, 4*second))
}

// lastTerm returns that of the last entry in a node's first log.
func (p *process) lastTerm() group.Term {
	if ends := p.logEnds(); len(ends) > 0 {
		return ends[0].last.Term
	}
	return 0
}

// trapTakers cuts off each region that takes a lane over, just as it does, and lets
// the last one back. That leaves regions with rival tails, from many epochs.
func (n *nemesis) trapTakers() {
	heal, left := n.isolate(n.focus, bothWays), 4
	n.onTakeover = func(taker *process) {
		if left--; left == 0 {
			n.onTakeover = nil
		}
		n.after(n.between(0, pick(n.random, 0, 100*millisecond)), func() {
			if heal(); !n.over {
				heal = n.isolate(taker.node.Region, n.direction())
			}
		})
	}
}

// lurk lets time pass until a node of the regions logs an event that is wanted, and
// returns that node at once. It returns nil if none has in time.
func (n *nemesis) lurk(patience time.Duration, wanted func(event string) bool, regions ...topology.Region) (actor *process) {
	n.onEvent = func(p *process, event string) {
		if p.folder != nil && slices.Contains(regions, p.node.Region) && wanted(event) {
			actor = p
		}
	}
	n.runUntil(patience, func() bool { return actor != nil })
	n.onEvent = nil
	return actor
}

func (n *nemesis) alarming(event string) bool { return n.warnings[event] }

// skipping wants one of the first few kinds of event to come, each as much as another.
func (n *nemesis) skipping(kinds int) (wanted func(event string) bool) {
	skipped, count := make(map[string]bool), n.random.IntN(kinds)
	return func(event string) bool {
		if len(skipped) < count {
			skipped[event] = true
		}
		return !skipped[event]
	}
}

// A surge is a client that writes at home as fast as a few users would.
type surge struct {
	confirmed int
	stopped   bool
}

func (w *world) surge(home topology.Region) *surge {
	s := new(surge)
	var write func()
	write = func() {
		if s.stopped {
			return
		}
		r := &request{Op: history.Op{Kind: history.Write, Partition: w.homed(home, "sale"), ID: w.nextWrite()}}
		r.then = func(r *request) {
			if r.Outcome == history.OK {
				s.confirmed++
			}
		}
		w.send(w.leader(home), r)
		w.after(w.between(0, 100*millisecond), write)
	}
	write()
	return s
}
