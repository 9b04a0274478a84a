package sim

import (
	"fmt"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// halfStaged leaves us-east behind every log, and returns once it has staged half of a copy.
func (w *world) halfStaged() {
	w.populate(300)
	heal := w.isolate(usEast, bothWays)
	w.run(3 * second)
	w.populate(1500)
	w.run(5 * second)
	heal()
	w.until("half of a copy", func() bool {
		running := copies(w.nodesIn(usEast)...)
		return len(running) > 0 && running[0].Bytes > 20<<10 && 2*running[0].Bytes > running[0].TotalBytes
	})
}

// The log has only the later chunks, so the rebuild must bring what is staged.
func TestFollowerIsRebuiltDuringALoad(t *testing.T) {
	t.Parallel()
	for _, realFiles := range []bool{false, true} {
		l := crampedLayout()
		l.regions, l.realFiles = 3, realFiles
		playOn(t, l, 1, func(w *world) {
			w.halfStaged()
			heal, follower := w.isolate(usEast, bothWays), others(w.nodesIn(usEast), w.leader(usEast))[0]
			w.run(3 * second)
			w.wipe(follower)()
			w.until("the rebuild", func() bool { return w.coverage[rebuilt] > 0 && follower.loading() })
			w.reboot(w.nodesIn(usEast)...)()
			w.run(2 * second)
			heal()
			w.awaitReady(usEast)
			w.expect(w.coverage[abandoned] == 0, "the copy began again")
			w.await(recoveryTime, w.unequal) // before any write can hide a missing key
		})
	}
}

// loseAnyRegion loses each region in turn, at some moments of what a script has set going.
func loseAnyRegion(t *testing.T, l layout, script func(*world)) {
	for region := range topology.Region(l.regions) {
		t.Run(fmt.Sprint("region ", region), func(t *testing.T) {
			t.Parallel()
			playOn(t, l, 4, func(w *world) {
				script(w)
				w.until("a load", func() bool { return w.loading() > 1 })
				w.run(w.between(0, pick(w.random, second, 4*second, 8*second)))
				w.wipe(w.nodesIn(region)...)()
				w.run(second)
				w.await(2*recoveryTime, w.unsettled)
				w.await(recoveryTime, w.unequal)
			})
		})
	}
}

func TestAnyRegionMayBeLostWhileTwoOfThreeLoad(t *testing.T) {
	t.Parallel()
	loseAnyRegion(t, slowFetchLayout(3, 64<<10, 4), (*world).strandTwoOfThree)
}

func TestAnyRegionMayBeLostWhileAllMerge(t *testing.T) {
	t.Parallel()
	loseAnyRegion(t, crampedLayout(), func(w *world) {
		w.strandTwoPairs(regions(usWest, euWest), regions(usEast, euNorth))()
	})
}
