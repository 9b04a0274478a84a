package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// attritionTime is how long a cluster may take to get over an attrition, whose layouts fetch
// a few hundred bytes at a time.
const attritionTime = 2 * time.Minute

// An attrition is faults that lose no disk, under more writes than the logs can keep, so that
// nodes discard and copy data all the time. It ends with one blow that the fault model allows,
// at the worst moment that it can find.
type attrition struct {
	*nemesis
	clients *workload
}

// A relayRace has regions or nodes take turns at being away, so that each has to catch up from others.
type relayRace struct {
	name  string
	fit   func(*rand.Rand, *layout)
	start func(*attrition)
}

var (
	regionLegs = kindsNamed("crash of a region", "reboot of a region", "cut of a region", "cut of a region", "split", "narrow link")
	nodeLegs   = kindsNamed("crash of everything", "crash of a node in each region", "crash of a node in each region",
		"crash of all followers", "pause of a node in each region", "full disk in each region", reshuffling.name)
)

var relays = []relayRace{
	{"no relay", func(*rand.Rand, *layout) {}, func(*attrition) {}},
	{"relay of regions", func(random *rand.Rand, l *layout) {
		l.regions, l.shards, l.limits.BatchBytes = pick(random, 3, 3, 4), 1, 256
		l.segmentBytes, l.keptSegments = pick(random, 16<<10, 32<<10), pick[uint32](random, 2, 4)
		l.limits.CheckpointInterval = pick(random, 300*millisecond, 2*second)
	}, func(a *attrition) { a.leg(regionLegs) }},
	{"relay of nodes", func(random *rand.Rand, l *layout) { // whose logs do not outlast a checkpoint
		l.segmentBytes, l.keptSegments = pick(random, 8<<10, 16<<10), pick[uint32](random, 4, 8)
		l.limits.CheckpointInterval, l.limits.DirtyBytes = 30*second, 1<<20
	}, func(a *attrition) { a.leg(nodeLegs) }},
	{"relay of both", func(*rand.Rand, *layout) {}, func(a *attrition) { a.leg(slices.Concat(regionLegs, nodeLegs)) }},
	{"chain of regions", func(random *rand.Rand, l *layout) {
		l.regions, l.shards, l.bandwidth = pick(random, 3, 3, 3, 4), 1, 0
		l.segmentBytes, l.keptSegments, l.limits.BatchBytes = 64<<10, 4, 256
		l.limits.CheckpointInterval, l.limits.DirtyBytes = pick(random, 300*millisecond, 2*second), 1<<20
	}, (*attrition).chain},
}

func kindsNamed(names ...string) (kinds []faultKind) {
	for _, name := range names {
		kinds = append(kinds, harmlessKinds[slices.IndexFunc(harmlessKinds, func(k faultKind) bool { return k.name == name })])
	}
	return kinds
}

// drawAttrition returns one, and fits the layout to it.
func drawAttrition(turn uint64, random *rand.Rand, l *layout) func(*world) {
	l.regions, l.nodesPerRegion = pick(random, 2, 3, 3, 3, 4, 4), pick(random, 3, 3, 3, 4, 5)
	l.segmentBytes, l.keptSegments = pick(random, 1<<10, 4<<10, 16<<10), pick[uint32](random, 2, 2, 4, 16)
	l.limits.ChunkBytes, l.limits.BatchBytes = pick(random, 512, 1<<10, 4<<10), pick(random, 256, 1<<10, 4<<10)
	l.limits.DirtyBytes = pick[int64](random, 16<<10, 1<<20, 1<<20)
	l.diskTime, l.bandwidth = min(l.diskTime, 10*millisecond), pick(random, 0, 0, 200<<10, 1<<20)
	r := relays[turn%uint64(len(relays))]
	r.fit(random, l)
	return func(w *world) { w.wearDown(r) }
}

func (w *world) wearDown(r relayRace) {
	w.await(recoveryTime, w.unsettled)
	for region := range topology.Region(w.regions) {
		w.stock(region, region, "old", pick(w.random, 3, 10, 25), 1500, 10*millisecond)
	}
	clear(w.coverage)
	w.cover("fault: " + r.name)
	a := &attrition{nemesis: &nemesis{world: w}}
	for range pick(w.random, 2, 3, 5, 24) {
		a.kinds = append(a.kinds, pick(w.random, harmlessKinds...))
	}
	a.startClients()
	r.start(a)
	victims := a.stalk(w.between(0, 25*second), pick(w.random, 0.1, 0.1, 1))
	a.over, w.overhear = true, nil

	if a.empty(victims...) == nil {
		w.failf("the loss of %v was called off", names(victims))
	}
	w.run(w.between(0, pick(w.random, 0, second, 8*second)))
	a.clients.stopped = true
	w.endFaults()
	w.run(2 * second)
	w.await(attritionTime, func() string { return w.unready(w.nodes()) })
	a.undrain()
}

func (a *attrition) startClients() {
	a.clients = a.startWorkload(pick(a.random, 200*millisecond, 600*millisecond), pick(a.random, 0, 0.02, 0.15))
	a.clients.freight = 0
}

// burst sends a home enough writes to overrun a log.
func (a *attrition) burst(home topology.Region) {
	via, gap := pick(a.random, home, a.nearest(home)), pick(a.random, 4*millisecond, 20*millisecond)
	for i := range pick(a.random, 10, 40, 80) {
		a.after(time.Duration(i)*gap, func() {
			if !a.clients.stopped {
				a.writeLarge(a.gateway(via), a.homed(home, fmt.Sprint("burst", i%8)), 1500)
			}
		})
	}
}

// leg causes one of some faults amid bursts of writes, and the next at about the time that it ends.
func (a *attrition) leg(kinds []faultKind) {
	if a.over {
		return
	}
	a.focus = a.anyRegionBut(a.focus)
	away := a.between(pick(a.random, 0, 2*second, 2*second), pick(a.random, 3*second, 7*second))
	if end := pick(a.random, kinds...).cause(a.nemesis); end != nil {
		a.after(away, end)
	}
	busy := a.anyRegionBut(a.focus)
	for range pick(a.random, 0, 1, 2, 4) {
		home := pick(a.random, a.focus, a.anyRegion(), busy)
		a.after(a.between(0, away), func() { a.burst(home) })
	}
	a.after(max(0, away+a.between(-second, pick(a.random, 0, second, 5*second, 9*second))), func() { a.leg(kinds) })
}

// chain leaves two regions each ahead of the other in some lane, and behind the log of a third.
func (a *attrition) chain() {
	a.clients.stopped = true
	slow := a.anyRegion()
	hub := pick(a.random, a.nearest(slow), a.anyRegionBut(slow))
	heal := a.isolate(slow, bothWays)
	a.run(3 * second)
	a.stock(hub, slow, "pair", pick(a.random, 70, 90, 90), 2000, 10*millisecond)
	a.run(3 * second)
	heal()

	// While it catches up in its own lane, it confirms the hub's writes. Those overrun the log.
	back := a.halt(others(a.nodes(), slices.Concat(a.nodesIn(slow), a.nodesIn(hub))...)...)
	a.stock(hub, hub, "b", pick(a.random, 12, 16, 20), 2000, 220*millisecond)
	a.stock(hub, hub, "c", 200, 2000, 3*millisecond)
	a.run(a.between(0, pick(a.random, second, 4*second)))
	a.focus = slow
	a.after(a.between(0, pick(a.random, 3*second, 10*second)), pick(a.random, regionLegs[:3]...).cause(a.nemesis))
	back()
	a.startClients()
}

// stalk causes faults, in a share of its moves, until it finds the moment for the blow or the
// time is up. It returns the nodes to destroy.
func (a *attrition) stalk(span time.Duration, striking float64) (victims []*process) {
	end, haste := a.now+span, pick(a.random, 0, 0.01, 0.1)
	a.overhear = func(_ *process, event string) {
		if destructive(event) && end-a.now < span/2 && a.chance(0.5) {
			a.cover("a blow follows a destructive step")
			end = min(end, a.now+a.between(0, pick(a.random, 3*millisecond, 50*millisecond, 300*millisecond, second)))
		} else if destructive(event) && a.chance(0.1) {
			a.after(a.between(0, 300*millisecond), a.strike)
		}
	}
	for move := a.now; a.now < end; a.run(5 * millisecond) {
		if a.now >= move {
			move, a.focus = a.now+a.between(0, pick(a.random, second, 4*second)), a.anyRegion()
			if a.chance(striking) {
				pick(a.random, a.strike, a.strike, func() { a.burst(a.focus) })()
			}
		}
		if a.chance(haste) {
			if holders := a.exposed(); holders != nil {
				a.cover("a blow takes all known holders of a write")
				return holders
			}
		}
	}
	return a.mostMissed()
}

// destructive reports whether what a node logs may come with letting go of data.
func destructive(event string) bool {
	return slices.ContainsFunc([]string{"rebuild", "discarding", "left its cell", "a copy of the data", "merging", "replacing entries", "replaced the"},
		func(words string) bool { return strings.Contains(event, words) })
}

// mostMissed returns the disks that would be missed most: a region that is not loading a copy, two
// of its nodes, or one in each region.
func (a *attrition) mostMissed() (victims []*process) {
	byWorth := func(region topology.Region) []*process {
		nodes, leader := a.shuffled(a.nodesIn(region)), a.leader(region)
		worth := func(p *process) (worth int) {
			if a.custody.held(p, 0) != (laneEnds{}) {
				worth += 2
			}
			if p == leader {
				worth++
			}
			return worth
		}
		if a.chance(0.85) {
			slices.SortStableFunc(nodes, func(p, q *process) int { return worth(q) - worth(p) })
		}
		return nodes
	}
	if a.chance(0.4) {
		for region := range topology.Region(a.regions) {
			victims = append(victims, byWorth(region)[0])
		}
		return victims
	}
	doomed := a.anyRegion()
	for range 3 {
		if slices.ContainsFunc(a.nodesIn(doomed), (*process).loading) {
			doomed = a.anyRegion()
		}
	}
	return byWorth(doomed)[:pick(a.random, 2, a.nodesPerRegion, a.nodesPerRegion)]
}
