package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// No copy and no merge may leave a region as the only holder of a write.

// loading counts the regions in which all three replicas are loading a copy.
func (w *world) loading() (regions int) {
	for region := range topology.Region(w.regions) {
		replicas := 0
		for _, p := range w.nodesIn(region) {
			if cells := p.cells(); len(cells) > 0 && cells[0].Lanes().Loading {
				replicas++
			}
		}
		regions += replicas / topology.CellSize
	}
	return regions
}

// expectStored fails unless each confirmed write to the partitions with a name is in some store.
func (w *world) expectStored(name string) {
	longest := make(map[string]int)
	for _, p := range w.nodes() {
		for _, c := range p.cells() {
			data := w.contents(c)
			for _, r := range w.receipts {
				longest[r.partition] = max(longest[r.partition], w.journalIn(data, r.partition).length)
			}
		}
	}
	confirmed, lost := 0, 0
	for _, r := range w.receipts {
		if strings.Contains(r.partition, name) {
			if confirmed++; longest[r.partition] < r.position {
				lost++
			}
		}
	}
	w.expect(confirmed > 0, "the script confirmed nothing")
	w.expect(lost == 0, "%d of %d confirmed writes to %q are in no replica's store; unready: %q", lost, confirmed, name, w.unready(w.nodes()))
}

// loseRegion destroys one region, which comes back empty. Every confirmed write to the
// partitions with some name must be in some replica's store a minute later.
func (w *world) loseRegion(region topology.Region, name string) {
	w.wipe(w.nodesIn(region)...)()
	w.run(time.Minute)
	w.expectStored(name)
}

// slowFetchLayout takes seconds to catch up from the logs.
func slowFetchLayout(regions, segmentBytes int, kept uint32) layout {
	l := crampedLayout()
	l.regions, l.segmentBytes, l.keptSegments, l.limits.BatchBytes = regions, segmentBytes, kept, 256
	return l
}

// strandTwoOfThree leaves us-west and eu-west behind every log, and loses no disk.
func (w *world) strandTwoOfThree() {
	w.stock(usWest, usWest, "old", 200, 2000, 10*millisecond)
	w.run(5 * second)

	heal := w.isolate(euWest, bothWays)
	w.run(3 * second)
	w.stock(usEast, euWest, "a", 90, 2000, 10*millisecond)
	w.run(3 * second)
	heal()

	// While it catches up in its own lane, it confirms us-east's writes. Those overrun the log.
	back := w.kill(w.nodesIn(usWest)...)
	w.stock(usEast, usEast, "b", 20, 2000, 220*millisecond)
	w.stock(usEast, usEast, "c", 200, 2000, 3*millisecond)
	w.run(4 * second)

	// It has kept what us-west lacks, but is away for 2 s as that returns.
	restart := w.kill(w.nodesIn(euWest)...)
	back()
	w.run(2 * second)
	restart()
}

// No disk is lost until the last step. Every region but one erases its store at
// the same time, to copy that one's. The "old" writes had long been applied everywhere.
func TestAllButOneRegionEraseTheirData(t *testing.T) {
	t.Parallel()
	t.Run("three regions", func(t *testing.T) {
		playOn(t, slowFetchLayout(3, 64<<10, 4), scriptSeeds, func(w *world) {
			w.strandTwoOfThree()
			w.run(second)
			t.Logf("%d regions are loading", w.loading())
			w.loseRegion(usEast, "old")
		})
	})
	t.Run("four regions", func(t *testing.T) {
		playOn(t, slowFetchLayout(4, 256<<10, 8), scriptSeeds, func(w *world) {
			w.stock(usWest, usWest, "old", 200, 2000, 10*millisecond)
			w.run(5 * second)

			heal := w.isolate(euNorth, bothWays)
			w.run(3 * second)
			w.stock(usWest, usWest, "a", 750, 1000, 10*millisecond)
			w.run(3 * second)
			heal()

			heal = w.isolate(euWest, bothWays)
			w.run(3 * second)
			w.stock(euNorth, euNorth, "b", 400, 1000, 5*millisecond)
			w.run(500 * millisecond)
			heal()

			back := w.kill(w.nodesIn(usWest)...)
			w.stock(usEast, usEast, "c", 20, 1000, 220*millisecond)
			w.stock(usEast, usEast, "d", 150, 20000, 4*millisecond)
			w.run(3 * second)

			north := w.kill(w.nodesIn(euNorth)...)
			w.run(2 * second)
			west := w.kill(w.nodesIn(euWest)...)
			back()
			w.run(2 * second)
			north()
			west()
			w.run(second)
			t.Logf("%d regions are loading", w.loading())
			w.loseRegion(usEast, "old")
		})
	})
}

// It takes only ONE region that erases its store, so lending a copy to one region at a time does
// not help. Its source and it were the two holders of some writes, which a third region lacks.
func TestOneErasedRegionIsEnough(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.regions, l.segmentBytes, l.keptSegments, l.limits.BatchBytes = 3, 64<<10, 4, 256
	playOn(t, l, scriptSeeds, func(w *world) {
		w.stock(usWest, usWest, "old", 200, 2000, 10*millisecond)
		w.run(5 * second)

		heal := w.isolate(euWest, bothWays)
		w.run(3 * second)
		w.stock(usEast, euWest, "pair", 90, 2000, 10*millisecond) // held by us-west and us-east
		w.run(3 * second)
		heal()

		// While eu-west catches up in its own lane, it confirms us-east's writes. Those overrun the log.
		back := w.kill(w.nodesIn(usWest)...)
		w.stock(usEast, usEast, "b", 20, 2000, 220*millisecond)
		w.stock(usEast, usEast, "c", 200, 2000, 3*millisecond)
		w.run(500 * millisecond)

		heal = w.isolate(euWest, bothWays)
		back()
		w.until("most of the copy", func() bool {
			running := copies(w.nodesIn(usWest)...)
			return len(running) > 0 && running[0].Bytes > 300<<10
		})
		w.wipe(w.nodesIn(usEast)...)()
		heal()
		w.run(time.Minute)
		w.expectStored("old")
		w.expectStored("pair")
	})
}

// strandTwoPairs splits the map while all four regions write, and replaces one disk of each
// region at a time. Every write is on four disks or more throughout.
func (w *world) strandTwoPairs(side, other []topology.Region) (heal func()) {
	w.populate(100)
	w.run(5 * second)
	heal = w.apart(side, bothWays, other...)
	for i := range 100 {
		for region := range topology.Region(4) {
			w.writeLarge(w.gateway(region), w.homed(region, fmt.Sprint("split", i)), 300)
		}
		w.run(40 * millisecond)
	}
	for i := range 3 {
		for region := range topology.Region(4) {
			w.wipe(w.nodesIn(region)[i])()
		}
		w.run(3 * second)
	}
	return heal
}

// A merge leaves one copy too. Once one region has merged, all the others erase their data
// to copy it, unless they have pruned it already.
func TestMergedRegionIsLeftWithTheOnlyCopy(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), scriptSeeds, func(w *world) {
		w.strandTwoPairs(regions(usWest, euWest), regions(usEast, euNorth))()
		var merged *process
		w.overhear = func(p *process, event string) {
			if event == loaded && merged == nil {
				merged = p
			}
		}
		w.until("a whole merge", func() bool { return merged != nil })
		w.run(250 * millisecond)
		w.loseRegion(merged.node.Region, "split")
	})
}

// Three regions merge at once, so none is a source for another. The fourth is lost,
// and comes back empty. Every write is still in some store, and the shard never serves again.
func TestThreeRegionsMergeAtOnce(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), scriptSeeds, func(w *world) {
		w.strandTwoPairs(regions(usWest, euWest), regions(usEast, euNorth))()
		w.until("a merge", func() bool { return w.coverage[merging] > 0 })
		w.run(250 * millisecond)
		t.Logf("%d regions are merging", w.coverage[merging])
		w.loseRegion(euNorth, "split")
		w.await(5*time.Minute, w.unsettled)
	})
}
