package sim

import (
	"fmt"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
)

const remoteRebuild = "rebuilding the replica from another region, as its data is damaged, and no member can follow it"

// strandWithATail cuts all power amid writes, the last of which have not left us-east. Its only member that has those
// comes back damaged, and the two others far behind.
func (w *world) strandWithATail() (nodes []*process) {
	w.unattended = true
	w.stock(usWest, usWest, "old", 50, 200, 10*millisecond)
	w.run(10 * second)
	nodes, restore := w.nodesIn(usEast), w.backUp()
	laggard := w.kill(nodes[1])
	w.stock(usWest, usEast, "new", 100, 200, 10*millisecond)
	w.run(10 * second)
	writeEverywhere := func(times int) {
		for i := range times {
			for region := range topology.Region(len(w.cluster.Regions)) {
				w.write(w.gateway(region), w.homed(region, fmt.Sprint("last", i)))
			}
			w.run(w.between(millisecond, 20*millisecond))
		}
	}
	writeEverywhere(20)
	heal := w.isolate(usEast, outward)
	writeEverywhere(8)
	restart := all(w.reboot(others(w.nodes(), nodes[1])...), laggard, restore(nodes[2]))
	w.spoilStores(nodes[0])
	heal()
	restart()
	w.run(1100 * millisecond)
	return nodes
}

func TestADamagedLeaderWithMoreThanAnyRegionHoldsUpNone(t *testing.T) {
	t.Parallel()
	playOn(t, threeCrampedRegions(), scriptSeeds, func(w *world) {
		w.strandWithATail()
		w.await(recoveryTime, func() string { return w.unready(w.nodes()) })
		w.expectSeen("applying entries again, on another region's copy")
	})
}

// It takes -seeds too.
func TestARebuildFromAnotherRegionOutlastsFaults(t *testing.T) {
	t.Parallel()
	first, last := flaggedSeeds(t, 2)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playSeed(t, threeCrampedRegions(), seed, func(w *world) {
				nodes := w.strandWithATail()
				event := pick(w.random, remoteRebuild, "loaded a copy of the data", "replaced the damaged data with a sound copy")
				w.runUntil(recoveryTime, func() bool { return w.coverage[event] > 0 })
				w.run(w.between(0, pick(w.random, millisecond, 100*millisecond, second)))
				end := pick(w.random, w.kill, w.reboot, w.pause)(pick(w.random, nodes[:1], nodes[:1], nodes, w.nodesIn(usWest), w.nodes())...)
				w.run(w.between(0, 8*second))
				end()
				w.await(2*recoveryTime, func() string { return w.unready(w.nodes()) })
			})
		})
	}
}

func TestADamagedLeaderAndAStaleMemberNeedNoThird(t *testing.T) {
	t.Parallel()
	playOn(t, threeCrampedRegions(), 1, func(w *world) {
		w.unattended = true
		nodes := w.strandDamagedLeader()
		w.run(2 * second)
		w.kill(nodes[2])
		w.await(recoveryTime, func() string { return w.unready(nodes[:2]) })
	})
}

// leaveOneSoundLaggard destroys all regions but us-east, where only a member that is behind the others' logs has sound data.
func (w *world) leaveOneSoundLaggard() (nodes []*process) {
	nodes = w.nodesIn(usEast)
	w.stock(usWest, usWest, "old", 100, 200, 10*millisecond)
	w.run(10 * second)
	back := all(w.kill(nodes[2]), w.wipe(others(w.nodes(), nodes...)...))
	for range 200 { // which adds to the cell's log, and to no lane
		w.order(usEast, call.Undrain, 0)
		w.run(20 * millisecond)
	}
	w.run(5 * second)
	w.spoilStores(nodes[:2]...)
	w.run(5 * second)
	back()
	return nodes
}

func TestADamagedCellLoadsTheDataOfItsStaleMember(t *testing.T) {
	t.Parallel()
	playOn(t, threeCrampedRegions(), scriptSeeds, func(w *world) {
		laggard := w.leaveOneSoundLaggard()[2]
		w.until("its being stale", func() bool { return len(laggard.cells()) > 0 && laggard.cells()[0].Group().Basis().Stale })
		w.await(recoveryTime, func() string { return w.unready(w.nodes()) })
	})
}

// It takes -seeds too.
func TestALoadFromAStaleMemberOutlastsFaults(t *testing.T) {
	t.Parallel()
	first, last := flaggedSeeds(t, 2)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playSeed(t, threeCrampedRegions(), seed, func(w *world) {
				nodes := w.leaveOneSoundLaggard()
				w.until("the load", func() bool { return w.coverage["loading the data of a member that is behind the log"] > 0 })
				w.run(w.between(0, pick(w.random, 3*millisecond, 30*millisecond, 300*millisecond)))
				end := pick(w.random, w.kill, w.reboot, w.pause)(pick(w.random, nodes[:1], nodes[1:2], nodes[2:], nodes, w.nodes())...)
				w.run(w.between(0, 8*second))
				end()
				w.await(2*recoveryTime, func() string { return w.unready(w.nodes()) })
			})
		})
	}
}
