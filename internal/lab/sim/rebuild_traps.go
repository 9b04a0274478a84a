package sim

import (
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

// The traps here make members stale, and strike while they stage a copy or switch to it.

const (
	// rebuilt is what a replica logs as it begins to stage its leader's data.
	rebuilt = "rebuilding the replica from its leader"

	struckInSwitch = "a member crashes before its switch is durable"
	rebuiltInLoad  = "a member is rebuilt during a load"
)

// trapRebuilds keeps a member away for longer than its log lasts, in one region or in all. The
// third often has no data by the time that it returns, and its region may be loading a copy.
func (n *nemesis) trapRebuilds() {
	regions := pick(n.random, []topology.Region{n.focus}, n.cluster.ByDistance(n.focus))
	var laggards, thirds []*process
	for _, region := range regions {
		followers := n.shuffled(others(n.membersIn(region), n.leader(region)))
		laggards, thirds = append(laggards, followers[0]), append(thirds, followers[1])
	}
	n.stock(n.focus, n.focus, "old", pick(n.random, 3, 12), 1500, 10*millisecond)
	back := pick(n.random, absences...)(n, laggards...)
	n.overrun(n.focus)
	spare := func(...*process) {}
	strike := pick(n.random, n.destroy, n.hide, n.doom, spare)
	if n.chance(0.5) {
		n.interruptLoad()
		// Without the third, the leader would seldom last until the laggard is rebuilt.
		regions, strike = regions[:1], pick(n.random, strike, spare, spare)
	}
	strike(thirds...)
	back()
	n.harassRebuilds(regions...)
}

// interruptLoad leaves the region in focus behind every log, and cuts it off again amid its copy.
func (n *nemesis) interruptLoad() {
	heal, busy := n.isolate(n.focus, bothWays), n.anyRegionBut(n.focus)
	n.run(2 * second)
	n.overrun(busy)
	n.overrun(busy)
	heal()
	n.runUntil(3*second, func() bool { return slices.ContainsFunc(n.nodesIn(n.focus), (*process).staged) })
	n.after(n.between(second, 4*second), n.isolate(n.focus, bothWays))
}

// trapMissedRecovery has two members recover without the third, which alone has kept the last writes.
func (n *nemesis) trapMissedRecovery() {
	members := n.shuffled(n.membersIn(n.focus))
	n.backups = append(n.backups, n.backUp())
	n.stock(n.focus, n.focus, "old", pick(n.random, 1, 3, 12), 200, 10*millisecond)
	n.run(n.between(100*millisecond, 400*millisecond))
	back := pick(n.random, absences...)(n, members[0])
	if restart := pick(n.random, n.age, n.empty)(members[1:]...); restart != nil {
		restart()
	}
	n.run(3 * second)
	n.lurk(3*second, func(event string) bool { return event == "the cell has recovered" || n.chance(0.1) }, n.focus)
	back()
	if n.run(n.between(0, 200*millisecond)); n.chance(0.5) {
		n.doom(pick(n.random, members[1:]...))
	}
	n.harassRebuilds(n.focus)
}

// membersIn returns the voters of a region's first cell.
func (w *world) membersIn(region topology.Region) (members []*process) {
	for _, id := range w.custody.ledger(cellName{region, 0}).members.Voters {
		members = append(members, w.processes[id-1])
	}
	if len(members) < topology.CellSize {
		return w.nodesIn(region)
	}
	return members
}

// overrun has a home take more writes than cramped logs keep, and waits for their checkpoint.
func (n *nemesis) overrun(home topology.Region) {
	n.stock(home, home, "new", 20, 1500, 40*millisecond)
	n.run(min(n.limits.CheckpointInterval, 2*second))
}

// harassRebuilds strikes at the next few in some regions, each at some step of it.
func (n *nemesis) harassRebuilds(regions ...topology.Region) {
	for range pick(n.random, 1, 2, 4) {
		p := n.lurk(3*second, func(event string) bool { return event == rebuilt }, regions...)
		if p == nil {
			break
		}
		if p.source().staged() {
			n.cover(rebuiltInLoad)
		}
		switching := p.watchSwitch()
		if n.chance(0.5) {
			n.runUntil(second, switching)
		}
		n.run(n.between(0, pick(n.random, 0, n.diskTime, 4*n.diskTime)))
		n.strikeRebuild(p, switching())
	}
	n.run(n.between(second, 3*second))
}

func (n *nemesis) strikeRebuild(p *process, switching bool) {
	source, soon := p.source(), n.between(0, pick(n.random, 100*millisecond, 2*second))
	switch n.random.IntN(8) {
	case 0, 1, 2:
		if switching {
			n.cover(struckInSwitch)
		}
		n.after(soon, n.halt(pick(n.random, []*process{p}, []*process{p, source}, n.nodesIn(p.node.Region))...))
	case 3, 4:
		n.after(soon, n.fillDisks(pick(n.random, headroom.Overdrawn, headroom.Critical, headroom.Exhausted), p))
	case 5:
		pick(n.random, n.destroy, n.hide, n.bounce)(source)
	case 6:
		if end := n.spoil(pick(n.random, source, source, p)); end != nil {
			n.after(soon, end)
		}
	default:
		n.destroy(others(n.nodesIn(p.node.Region), p)...)
	}
}

// source returns the node that a rebuild would copy from.
func (p *process) source() *process {
	for _, c := range p.cells() {
		if id := c.Group().Leader(); id != 0 && id != p.node.ID {
			return p.processes[id-1]
		}
	}
	return p.leader(p.node.Region)
}

func (p *process) staged() bool {
	return slices.ContainsFunc(p.cells(), func(c *cell.Cell) bool { return c.Lanes().Loading && c.Status().Staged })
}

// watchSwitch returns what reports that a replica has taken on its copy's lanes, and is saving
// the checkpoint that lets it take on the rest.
func (p *process) watchSwitch() (switching func() bool) {
	type state struct {
		lanes   *lane.State
		applied group.Point
	}
	before := make(map[*cell.Cell]state)
	for _, c := range p.cells() {
		before[c] = state{c.Lanes(), c.Group().Applied()}
	}
	return func() bool {
		return slices.ContainsFunc(p.cells(), func(c *cell.Cell) bool {
			was, known := before[c]
			return known && c.Lanes() != was.lanes && c.Group().Applied() == was.applied
		})
	}
}
