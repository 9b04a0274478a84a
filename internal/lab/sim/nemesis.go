package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

const (
	maxAmbushes = 12
	// takeover is what a cell logs as it becomes a lane's owner.
	takeover = "taking the lane over"
)

// A nemesis causes random faults, in any combination. Its one limit is the fault
// model: see mayLose.
type nemesis struct {
	*world
	kinds []faultKind // each run has only some, which makes their meetings likelier
	// focus is the region that the last fault hit, and the next may hit again.
	focus topology.Region
	over  bool

	ambushes   int    // that are left
	taste      uint64 // picks the events that it finds noteworthy, however common
	onTakeover func(taker *process)
	onEvent    func(actor *process, event string)

	backups []func(...*process) func()
	// exiles end the absences that last until a trap needs nodes that are out of date.
	exiles []func()

	culprit *process // whose wall clock goes wrong
	drained topology.RegionSet
	vouched topology.RegionSet // may yet act on an operator's word
}

type faultKind struct {
	name  string
	cause func(*nemesis) (end func()) // nil if the fault is not possible now
}

var reshuffling = faultKind{"nodes added and drained", (*nemesis).reshuffle}

var faultKinds = slices.Concat(harmlessKinds, lossKinds)

// harmlessKinds take no data from any disk.
var harmlessKinds = []faultKind{
	{"crash of a node", func(n *nemesis) func() { return n.kill(n.victim()) }},
	{"reboot of a node", func(n *nemesis) func() { return n.reboot(n.victim()) }},
	{"crash of two nodes", func(n *nemesis) func() { return n.halt(n.victim(), n.victim()) }},
	{"crash of a region", func(n *nemesis) func() { return n.kill(n.nodesIn(n.focus)...) }},
	{"reboot of a region", func(n *nemesis) func() { return n.reboot(n.nodesIn(n.focus)...) }},
	{"crash of everything", func(n *nemesis) func() { return n.halt(n.processes...) }},
	{"crash of a region but for one node", (*nemesis).restartWithoutOne},
	{"crash of a node in each region", func(n *nemesis) func() { return n.halt(n.oneInEach()...) }},
	{"crash of all followers", func(n *nemesis) func() { return n.halt(n.followers()...) }},
	{"clean shutdown", (*nemesis).shutDown},
	{"pause of a node", func(n *nemesis) func() { return n.pause(n.victim()) }},
	{"pause of a region", func(n *nemesis) func() { return n.pause(n.nodesIn(n.focus)...) }},
	{"pause of a node in each region", func(n *nemesis) func() { return n.pause(n.oneInEach()...) }},
	{"pause of a gateway", func(n *nemesis) func() { return n.pause(n.gateway(n.focus)) }},
	{"suspension", (*nemesis).suspendSome},
	{"wrong clock", (*nemesis).skewClock},
	{"frozen disk", func(n *nemesis) func() { return n.freeze(n.victim()) }},
	{"frozen disks", func(n *nemesis) func() { return n.freeze(n.victim(), n.victim(), n.victim()) }},
	{"full disk", func(n *nemesis) func() { return n.fillDisks(n.shortage(), n.victim()) }},
	{"full disks", func(n *nemesis) func() { return n.fillDisks(n.shortage(), n.nodesIn(n.focus)...) }},
	{"full disk in each region", func(n *nemesis) func() { return n.fillDisks(n.shortage(), n.oneInEach()...) }},
	{"tight disks everywhere", func(n *nemesis) func() { return n.fillDisks(headroom.Tight, n.nodes()...) }},
	{"slow node", func(n *nemesis) func() { return n.slow(n.victim(), n.sickness()) }},
	{"cut of a region", func(n *nemesis) func() { return n.isolate(n.focus, n.direction()) }},
	{"cut of a link", func(n *nemesis) func() { return n.cut(n.in(n.focus), n.direction(), n.in(n.anyRegionBut(n.focus))) }},
	{"split", func(n *nemesis) func() { return n.split(n.focus, n.anyRegionBut(n.focus), n.direction()) }},
	{"cut of a node", func(n *nemesis) func() {
		return n.cut([]*process{n.victim()}, n.direction(), pick(n.random, n.processes, n.nodesIn(n.focus), n.outside(n.focus)))
	}},
	{"cut between nodes", func(n *nemesis) func() { return n.cut([]*process{n.victim()}, n.direction(), []*process{n.victim()}) }},
	{"narrow link", func(n *nemesis) func() { return n.throttle(n.focus, n.anyRegion(), n.narrow()) }},
	{"narrow links", func(n *nemesis) func() { return n.throttleAll(n.narrow()) }},
	{"storm", (*nemesis).storm},
	{"drain", (*nemesis).drain},
	reshuffling,
}

var lossKinds = []faultKind{
	{"empty disk", func(n *nemesis) func() { return n.empty(n.victim()) }},
	{"torn disk", func(n *nemesis) func() { return n.damage(n.victim()) }},
	{"old disk", func(n *nemesis) func() { return n.age(n.victim()) }},
	{"empty region", func(n *nemesis) func() { return n.empty(n.nodesIn(n.focus)...) }},
	{"torn region", func(n *nemesis) func() { return n.damage(n.nodesIn(n.focus)...) }},
	{"old region", func(n *nemesis) func() { return n.age(n.nodesIn(n.focus)...) }},
	{"lost disk in each region", func(n *nemesis) func() { return pick(n.random, losses...)(n, n.oneInEach()...) }},
	{"spoiled store", func(n *nemesis) func() { return n.spoil(n.victim()) }},
	{"spoiled region", func(n *nemesis) func() { return n.spoil(n.nodesIn(n.focus)...) }},
	{"spoiled store in each region", func(n *nemesis) func() { return n.spoil(n.oneInEach()...) }},
	{"fates in a region", func(n *nemesis) func() { return n.scatter(n.focus) }},
	{"fates in two regions", func(n *nemesis) func() { return n.scatter(n.focus, n.nearest(n.focus)) }},
	{"fates everywhere", func(n *nemesis) func() { return n.scatter(n.cluster.ByDistance(n.focus)...) }},
}

// torment causes faults for a while, and then ends them all. Trapping is the share of
// its moves that set the trap.
func (w *world) torment(span time.Duration, trap trap, trapping float64) (undrain func()) {
	return w.newNemesis().torment(span, trap, trapping)
}

func (w *world) newNemesis() *nemesis { return &nemesis{world: w, taste: w.random.Uint64()} }

func (n *nemesis) torment(span time.Duration, trap trap, trapping float64) (undrain func()) {
	w := n.world
	n.backups = append(n.backups, w.backUp())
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
	if n.taste%stallEvery == 0 {
		w.cover("fault: stalls")
		defer w.stallAll(w.nodes(), n.taste, 0.02, 0.2, 0.05, 0.075)()
	}
	gap := pick(w.random, 400*millisecond, 1500*millisecond, 3*second)
	n.ambushes, w.overhear = pick(w.random, 0, maxAmbushes), n.ambush
	if w.chance(0.3) {
		n.operate()
	}
	for end := w.now + span; w.now < end; w.run(pick(w.random, w.between(0, 100*millisecond), w.between(0, gap), gap)) {
		if w.chance(0.6) {
			n.focus = w.anyRegion()
		}
		if w.chance(trapping) {
			w.cover("fault: " + trap.name)
			trap.set(n)
		} else {
			n.strike()
		}
	}
	n.over = true
	n.endFaults()
	return n.undrain
}

// undrain takes back the operator's drains, some of which were never withdrawn in time.
func (n *nemesis) undrain() {
	for region := range topology.Region(n.regions) {
		if n.drained.Has(region) && n.members.Has(region) {
			// A cell in doubt may yet go back to a member's log that lacks the order.
			n.await(recoveryTime, func() string { return n.unready(n.nodesIn(region)) })
			n.insist(region, call.Undrain, 0)
		}
	}
}

func (n *nemesis) strike() {
	if n.over {
		return
	}
	if n.chance(0.15) {
		n.backups = append(n.backups, n.backUp())
	}
	kind := pick(n.random, n.kinds...)
	if end := kind.cause(n); end != nil {
		n.cover("fault: " + kind.name)
		n.after(n.between(0, pick(n.random, 100*millisecond, second, 3*second, 6*second)), end)
	}
}

// ambush strikes at a node, its region or the nearest one, just as the node does
// something noteworthy, such as taking a lane over. The rarer the event, the likelier
// that is, but each run has a taste for some of the common ones too.
func (n *nemesis) ambush(p *process, event string) {
	if event == takeover && n.onTakeover != nil {
		n.onTakeover(p)
	}
	odds := 0.5 / float64(1+n.coverage[event])
	if (xxhash.Sum64String(event)^n.taste)%4 == 0 {
		odds = 0.5
	}
	if n.warnings[event] {
		odds = 1
	}
	switch {
	case n.onEvent != nil:
		n.onEvent(p, event)
	case !n.chance(odds):
	case n.ambushes > 0 && p.folder != nil && n.chance(0.3):
		n.ambushes--
		n.singleOut(p)
	case n.ambushes > 0:
		n.ambushes--
		n.after(n.between(0, pick(n.random, 3*millisecond, 200*millisecond)), func() {
			n.focus = n.cluster.ByDistance(p.node.Region)[pick(n.random, 0, 0, 1)]
			n.strike()
		})
	}
}

func (n *nemesis) victim() *process {
	if n.chance(0.5) {
		return n.leader(n.focus)
	}
	return pick(n.random, n.nodesIn(n.focus)...)
}

// oneInEach returns the same node of every region, as a rollout takes them.
func (n *nemesis) oneInEach() []*process {
	return n.nth(pick(n.random, 0, n.random.IntN(n.nodesPerRegion)))
}

// followers returns all nodes but a leader in each region.
func (n *nemesis) followers() (nodes []*process) {
	for region := range topology.Region(n.regions) {
		nodes = append(nodes, others(n.nodesIn(region), n.leader(region))...)
	}
	return nodes
}

func (n *nemesis) direction() direction { return pick(n.random, outward, inward, bothWays, bothWays) }

func (n *nemesis) shortage() headroom.Level {
	return pick(n.random, headroom.Tight, headroom.Full, headroom.Overdrawn, headroom.Critical, headroom.Exhausted)
}

func (n *nemesis) sickness() slowness {
	most := n.between(20*millisecond, 600*millisecond)
	return pick(n.random, slowness{turn: most}, slowness{disk: most})
}

// narrow draws a bandwidth, from one that beacons alone overfill.
func (n *nemesis) narrow() int { return pick(n.random, 1<<10, 10<<10, 100<<10, 1<<20) }

// halt crashes processes, or reboots their machines.
func (n *nemesis) halt(processes ...*process) (restart func()) {
	return pick(n.random, n.kill, n.reboot)(processes...)
}

// restartWithoutOne makes two members re-form their cell without the third.
func (n *nemesis) restartWithoutOne() (end func()) {
	straggler := n.victim()
	n.halt(others(n.nodesIn(n.focus), straggler)...)()
	return n.halt(straggler)
}

func (n *nemesis) shutDown() (end func()) { return n.withdraw(n.victim()) }

// withdraw has a node hand its cells over. It exits and starts again as the fault ends.
func (n *nemesis) withdraw(p *process) (end func()) {
	l := p.life
	if l == nil {
		return nil
	}
	l.do(func() {
		l.deliver(host.Exclusive(func() {
			for _, c := range l.cells() {
				c.Group().Withdraw()
			}
		}))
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
