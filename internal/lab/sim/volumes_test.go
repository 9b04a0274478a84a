package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/storage/provenance"
)

// The mount points of a node: its folder, and the store and the log in that.
const (
	dirVolume = 1 << iota
	storeVolume
	logVolume
	bothParts = storeVolume | logVolume
)

// volumes are a node's. Its store and log have been made together in one of three places: on their own
// volumes, beneath those, or beneath the folder's. A mixture keeps the node down, as package node's tests show.
type volumes struct {
	missing int
	parts   map[int]*folder // by what is missing
	// served is what was missing when it last had caught up, and outer is what the folder's own volume has beside the parts.
	served int
	outer  folder
}

func (v *volumes) mixed() bool { return v.missing&bothParts != 0 && v.missing&bothParts != bothParts }

// mount kills a node, and leaves it without some volumes.
func (v *volumes) mount(p *process, missing int) {
	p.tracef(p, "lacks the volumes %03b", missing)
	if v.missing&dirVolume == 0 && !v.mixed() {
		v.outer = *p.folder
	}
	v.missing = missing
	p.replace(func(*process) *folder {
		if v.mixed() {
			return p.folder
		}
		if v.parts[missing] == nil {
			v.parts[missing] = p.newFolder()
		}
		if f := v.parts[missing]; missing&dirVolume == 0 {
			f.founding, f.directory = v.outer.founding, v.outer.directory
		}
		return v.parts[missing]
	}, p)
}

// Any nodes start without any of their volumes, often amid a recovery or a change of members, and nobody gives an order.
func TestAnyVolumesGoAndComeBack(t *testing.T) {
	t.Parallel()
	first, last := flaggedSeeds(t, 12)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := newRandom(seed)
			l := pick(random, referenceLayout(), crampedLayout())
			l.regions, l.nodesPerRegion = pick(random, 2, 3, 3, 3, 4), pick(random, 3, 3, 4, 5)
			w := newWorld(random, l, flaggedTrace())
			if err := w.attempt(func() { w.juggleVolumes(); w.conclude() }); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func (w *world) juggleVolumes() {
	w.await(recoveryTime, w.unsettled)
	w.unattended = true
	n, of := &nemesis{world: w}, map[*process]*volumes{}
	for _, p := range w.nodes() {
		of[p] = &volumes{parts: map[int]*folder{0: p.folder}}
	}
	noteServing := func() {
		for _, p := range w.nodes() {
			if p.life != nil {
				if mark, _ := p.marks.Load(0); mark.Trust == provenance.Unbroken {
					of[p].served = of[p].missing
				}
			}
		}
	}
	start := func() {
		for _, p := range w.nodes() {
			if !of[p].mixed() {
				w.after(w.between(0, 100*millisecond), p.start)
			}
		}
		w.run(100 * millisecond)
	}
	some := func() []*process {
		region, other := w.shuffled(w.nodesIn(w.anyRegion())), w.shuffled(w.nodesIn(w.anyRegion()))
		return pick(w.random, nil, region[:1], region[:2], region, slices.Concat(region[:2], other[:2]), w.shuffled(w.nodes())[:w.random.IntN(len(w.nodes())+1)])
	}
	lives := func(nodes []*process) []*process {
		return slices.DeleteFunc(slices.Clone(nodes), func(p *process) bool { return p.life == nil })
	}
	// hideHolders leaves writes on just two members in each of two regions, and starts those on other folders.
	hideHolders := func() {
		home := w.anyRegion()
		members := func(p *process) bool { return p.life != nil && len(p.cells()) > 0 && !p.cells()[0].Group().Retired() }
		var holders []*process
		for _, region := range regions(home, w.nearest(home)) {
			in := slices.DeleteFunc(w.shuffled(w.nodesIn(region)), func(p *process) bool { return !members(p) })
			holders = append(holders, in[:min(2, len(in))]...)
		}
		w.reboot(others(w.nodes(), holders...)...)
		w.run(1500 * millisecond)
		noteServing()
		for _, p := range holders {
			rest := slices.DeleteFunc([]int{0, bothParts, bothParts | dirVolume}, func(missing int) bool { return missing == of[p].missing })
			of[p].mount(p, rest[pick(w.random, 0, 0, 0, 1)])
		}
		w.reboot(holders...)
		start()
		w.run(5 * second)
		for _, p := range w.nodes() {
			of[p].mount(p, of[p].served)
		}
		start()
	}
	defer w.repeatedly(noteServing)()
	clients := w.startWorkload(400*millisecond, 0)
	for range 10 {
		if n.focus = w.anyRegion(); w.chance(0.3) {
			n.reshuffle()
			w.run(w.between(0, 3*second))
		}
		back := pick(w.random, n.pause, n.unplug)(lives(some())...) // so that they lag
		w.run(w.between(0, pick(w.random, 0, 2*second, 5*second)))
		noteServing()
		home := w.chance(0.4)
		for _, p := range some() {
			if missing := pick(w.random, 0, 0, 0, bothParts, bothParts, bothParts|dirVolume, bothParts|dirVolume, storeVolume, logVolume); home {
				of[p].mount(p, of[p].served)
			} else {
				of[p].mount(p, missing)
			}
		}
		w.reboot(pick(w.random, nil, some(), w.nodesIn(w.anyRegion()), w.nodes())...)
		heal := w.dropSecondRounds(pick(w.random, nil, nil, nil, some(), w.nodes())...)
		if start(); w.chance(0.7) {
			back()
		}
		w.run(w.between(0, pick(w.random, 1500*millisecond, 6*second)))
		if all(heal, back)(); w.chance(0.4) {
			if w.run(3 * second); w.unready(lives(w.nodes())) == "" {
				hideHolders()
			}
		}
	}
	clients.stopped = true
	for _, p := range w.shuffled(w.nodes()) {
		if noteServing(); of[p].missing != of[p].served {
			of[p].mount(p, of[p].served)
			start()
			w.run(w.between(0, pick(w.random, 0, second)))
		}
	}
	w.unattended = false // all of a node's folders may have forgotten, if it left one just as it joined
}
