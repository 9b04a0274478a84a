package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/call"
	"github.com/homestead-db/homestead/internal/history"
	"github.com/homestead-db/homestead/internal/topology"
)

const (
	maxAmbushes = 12
	// takeover is what a cell logs as it becomes a lane's owner.
	takeover = "taking the lane over"
)

// A nemesis causes random faults, within what the promises allow for.
//
// Crashes, pauses and cuts are unlimited. Losing data is not: one node or one
// region at a time, until it has recovered. And a region whose disks have all
// gone back in time looks intact to itself, so it is only safe while the other
// regions are there to ask.
type nemesis struct {
	*world
	kinds []faultKind // each run has only some, which makes their meetings likelier
	// focus is the region that the last fault hit, and the next may hit again.
	focus      topology.Region
	ambushes   int // that are left
	onTakeover func(taker *process)
	over       bool

	forgetful []*process // nodes that have lost data, and have yet to recover
	holdOff   bool       // from all other faults until then
	restore   func(...*process) func()
	drained   topology.RegionSet
	culprit   *process // whose wall clock goes wrong
}

type faultKind struct {
	name  string
	cause func(*nemesis) (end func()) // nil if the fault is not possible now
}

var reshuffling = faultKind{"nodes added and drained", (*nemesis).reshuffle}

var faultKinds = []faultKind{
	{"crash of a node", func(n *nemesis) func() { return n.crash(n.victim()) }},
	{"crash of two nodes", func(n *nemesis) func() { return n.crash(n.victim(), n.victim()) }},
	{"crash of a region", func(n *nemesis) func() { return n.crash(n.nodesIn(n.focus)...) }},
	{"crash of everything", func(n *nemesis) func() { return n.crash(n.processes...) }},
	{"crash of a region but for one node", (*nemesis).restartWithoutOne},
	{"clean shutdown", (*nemesis).shutDown},
	{"pause of a node", func(n *nemesis) func() { return n.pause(n.victim()) }},
	{"pause of a region", func(n *nemesis) func() { return n.pause(n.nodesIn(n.focus)...) }},
	{"pause of a gateway", func(n *nemesis) func() { return n.pause(n.gateway(n.focus)) }},
	{"suspension", (*nemesis).suspendSome},
	{"wrong clock", (*nemesis).skewClock},
	{"frozen disk", func(n *nemesis) func() { return n.freeze(n.victim()) }},
	{"frozen disks", func(n *nemesis) func() { return n.freeze(n.victim(), n.victim(), n.victim()) }},
	{"cut of a region", func(n *nemesis) func() { return n.isolate(n.focus, n.direction()) }},
	{"cut of a link", func(n *nemesis) func() { return n.cut(n.in(n.focus), n.direction(), n.in(n.anyRegionBut(n.focus))) }},
	{"split", func(n *nemesis) func() { return n.split(n.focus, n.anyRegionBut(n.focus), n.direction()) }},
	{"cut of a node", func(n *nemesis) func() {
		return n.cut([]*process{n.victim()}, n.direction(), pick(n.random, n.processes, n.nodesIn(n.focus), n.outside(n.focus)))
	}},
	{"cut between nodes", func(n *nemesis) func() { return n.cut([]*process{n.victim()}, n.direction(), []*process{n.victim()}) }},
	{"storm", (*nemesis).storm},
	{"drain", (*nemesis).drain},
	reshuffling,
	{"empty disk", func(n *nemesis) func() { return n.forget(n.wipe, false, n.victim()) }},
	{"torn disk", func(n *nemesis) func() { return n.forget(n.tear, false, n.victim()) }},
	{"old disk", func(n *nemesis) func() { return n.forget(n.restore, false, n.victim()) }},
	{"empty region", func(n *nemesis) func() { return n.forget(n.wipe, false, n.nodesIn(n.focus)...) }},
	{"torn region", func(n *nemesis) func() { return n.forget(n.tear, true, n.nodesIn(n.focus)...) }},
	{"old region", func(n *nemesis) func() { return n.forget(n.restore, true, n.nodesIn(n.focus)...) }},
	{"region declared lost", (*nemesis).declareLost},
}

// torment causes faults for a while, and then ends them all.
func (w *world) torment(span time.Duration) {
	n := &nemesis{world: w, restore: w.backUp()}
	if w.chance(0.4) {
		n.kinds = append(n.kinds, pick(w.random, traps...))
	}
	for range pick(w.random, 1, 2, 4, 8, 30) {
		n.kinds = append(n.kinds, pick(w.random, faultKinds...))
	}
	if w.nodesPerRegion > topology.CellSize { // few layouts allow it, so those must
		n.kinds = append(n.kinds, slices.Repeat([]faultKind{reshuffling}, 1+len(n.kinds)/4)...)
	}
	if w.chance(0.25) {
		n.storm() // for the whole run
	}
	clear(w.coverage) // founding a cluster is nothing rare
	gap := pick(w.random, 400*millisecond, 1500*millisecond, 3*second)
	n.ambushes, w.overhear = pick(w.random, 0, maxAmbushes), n.ambush
	for end := w.now + span; w.now < end; w.run(pick(w.random, w.between(0, 100*millisecond), w.between(0, gap), gap)) {
		if w.chance(0.6) {
			n.focus = w.anyRegion()
		}
		n.strike()
	}
	n.over = true
	n.endFaults()
	for region := range topology.Region(w.regions) {
		if n.drained.Has(region) {
			w.insist(region, call.Undrain, 0)
		}
	}
}

func (n *nemesis) strike() {
	if n.forgetful != nil && n.unready(n.nodesIn(n.forgetful[0].node.Region)) == "" {
		n.forgetful, n.holdOff = nil, false
	}
	if n.holdOff || n.over {
		return
	}
	if n.chance(0.15) {
		n.restore = n.backUp()
	}
	kind := pick(n.random, n.kinds...)
	if end := kind.cause(n); end != nil {
		n.cover("fault: " + kind.name)
		n.endLater(end)
	}
}

func (n *nemesis) endLater(end func()) {
	if end != nil {
		n.after(n.between(0, pick(n.random, 100*millisecond, second, 3*second, 6*second)), end)
	}
}

// ambush strikes at a region, or at its neighbour, just as it does something
// noteworthy, such as taking a lane over. The rarer the event, the likelier that is.
func (n *nemesis) ambush(p *process, event string) {
	if event == takeover && n.onTakeover != nil {
		n.onTakeover(p)
	}
	if n.ambushes > 0 && n.chance(0.5/float64(1+n.coverage[event])) {
		n.ambushes--
		n.after(n.between(0, pick(n.random, 3*millisecond, 200*millisecond)), func() {
			n.focus = n.cluster.ByDistance(p.node.Region)[pick(n.random, 0, 0, 1)]
			n.strike()
		})
	}
}

// crash stops processes, and often their machines too.
func (n *nemesis) crash(processes ...*process) (restart func()) {
	return pick(n.random, n.kill, n.reboot)(processes...)
}

func (n *nemesis) victim() *process {
	if n.chance(0.5) {
		return n.leader(n.focus)
	}
	return pick(n.random, n.nodesIn(n.focus)...)
}

func (n *nemesis) direction() direction { return pick(n.random, outward, inward, bothWays, bothWays) }

func (n *nemesis) forget(lose func(...*process) func(), alone bool, nodes ...*process) (restart func()) {
	if n.forgetful != nil {
		return nil
	}
	n.forgetful, n.holdOff = nodes, alone
	if alone {
		n.endFaults()
	}
	return lose(nodes...)
}

// restartWithoutOne makes two members re-form their cell without the third.
func (n *nemesis) restartWithoutOne() (end func()) {
	straggler := n.victim()
	others := slices.DeleteFunc(slices.Clone(n.nodesIn(n.focus)), func(p *process) bool { return p == straggler })
	n.crash(others...)()
	return n.crash(straggler)
}

func (n *nemesis) shutDown() (end func()) {
	l := n.victim().life
	if l == nil {
		return nil
	}
	l.do(func() {
		l.Post(func() {
			for _, c := range l.cells() {
				c.Group().Withdraw()
			}
		})
	})
	return n.record(history.Fault{Name: "shut down " + l.node.Name}, func() {
		if l.life == l {
			l.crash()
			n.after(n.between(0, 100*millisecond), l.start)
		}
	})
}

func (n *nemesis) storm() (end func()) {
	calm := &n.network.weather
	*calm = weather{
		loss: pick(n.random, 0, 0.02, 0.2), repeat: pick(n.random, 0, 0.05, 0.3), straggle: pick(n.random, 0, 0.05, 0.3),
		delay: pick(n.random, 5*millisecond, 200*millisecond, 3*second),
	}
	return n.record(history.Fault{Name: fmt.Sprintf("storm %+v", *calm)}, func() { *calm = weather{} })
}

func (n *nemesis) drain() (end func()) {
	region := n.focus
	n.drained = n.drained.With(region)
	n.order(region, call.Drain, 0)
	return n.record(history.Fault{Name: "drain " + n.cluster.Regions[region]}, func() { n.order(region, call.Undrain, 0) })
}

// declareLost wipes a region, restarts another, and tells the others not to wait for it.
func (n *nemesis) declareLost() (end func()) {
	lost := n.focus
	restart := n.forget(n.wipe, false, n.nodesIn(lost)...)
	if restart != nil {
		n.crash(n.nodesIn(n.anyRegionBut(lost))...)()
		n.after(n.between(0, 3*second), func() {
			for region := range topology.Region(n.regions) {
				if region != lost && n.nodesIn(lost)[0].life == nil {
					n.order(region, call.DeclareLost, lost)
				}
			}
		})
		if n.chance(0.7) { // most faults end too soon for a recovery to go on without it
			n.after(5*second, restart)
			return func() {}
		}
	}
	return restart
}
