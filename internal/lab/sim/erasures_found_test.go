package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

// Each test here asserts the right behaviour, and so FAILS on 30c2e6e.
// Copy the file into internal/lab/sim, and: go test ./internal/lab/sim -run 'TestFound[A-Z]'

// lay makes writes of some size to the partitions with a name.
func (w *world) lay(via, home topology.Region, name string, writes, bytes int, gap time.Duration) {
	for i := range writes {
		w.writeLarge(w.gateway(via), w.homed(home, fmt.Sprint(name, i%200)), bytes)
		w.run(gap)
	}
}

// nth returns one node of each region.
func (w *world) nth(i int) (nodes []*process) {
	for region := range topology.Region(w.regions) {
		nodes = append(nodes, w.nodesIn(region)[i])
	}
	return nodes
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

// productionCheckpoints come every 30 s or so, as on a real node.
func productionCheckpoints() layout {
	l := referenceLayout()
	l.limits.CheckpointInterval, l.limits.DirtyBytes, l.limits.ChunkBytes = 30*second, 64<<20, 4<<10
	l.segmentBytes, l.keptSegments = 32<<10, 8
	return l
}

// A member that restarts knows only its checkpoint to be committed. If its leader's log begins
// after that, it is told to erase everything, although its own log is complete. Both followers do
// so at once. No disk is lost until the last step, which takes one in each region.
func TestFoundRestartErasesUpToDateFollowers(t *testing.T) {
	lose := func(w *world, t *testing.T, restarted []*process, stop stop) {
		w.expect(w.unsettled() == "", "the cluster is not healthy")
		before := w.coverage[rebuilt]
		stop(w, restarted...)()
		w.runUntil(2*second, func() bool { return w.coverage[rebuilt]-before == 2*w.regions })
		t.Logf("%d up-to-date replicas have erased themselves", w.coverage[rebuilt]-before)
		w.wipe(w.nth(0)...)()
		w.run(time.Minute)
		w.expectStored("old")
	}
	for name, stop := range map[string]stop{"crash": (*world).kill, "power cut": (*world).reboot} {
		// The preferred leaders were down for longer than the log lasts, and were rebuilt.
		t.Run("rebuilt leaders/"+name, func(t *testing.T) {
			playOn(t, productionCheckpoints(), scriptSeeds, func(w *world) {
				w.lay(usWest, usWest, "old", 200, 2000, 10*millisecond)
				w.run(time.Minute)
				back := w.kill(w.nth(0)...)
				w.lay(usWest, usWest, "new", 300, 2000, 10*millisecond)
				w.run(second)
				w.lay(usWest, usWest, "new", 3, 20, 10*millisecond)
				back()
				w.run(6 * second)
				lose(w, t, w.nodes(), stop)
			})
		})
	}
	// Nobody was ever rebuilt. The leaders' disks are at level 2, which cuts their kept_log.
	t.Run("tight leaders", func(t *testing.T) {
		l := productionCheckpoints()
		l.keptSegments = 64
		playOn(t, l, scriptSeeds, func(w *world) {
			w.lay(usWest, usWest, "old", 200, 2000, 10*millisecond)
			w.run(time.Minute)
			w.fillDisks(headroom.Tight, w.nth(0)...)
			w.lay(usWest, usWest, "new", 300, 2000, 10*millisecond)
			w.run(second)
			lose(w, t, append(w.nth(1), w.nth(2)...), (*world).kill)
		})
	})
}

// It takes only ONE region that erases its store, so lending a copy to one region at a time does
// not help. Its source and it were the two holders of some writes, which a third region lacks.
func TestFoundOneErasedRegionIsEnough(t *testing.T) {
	l := crampedLayout()
	l.regions, l.segmentBytes, l.keptSegments, l.limits.BatchBytes = 3, 64<<10, 4, 256
	playOn(t, l, scriptSeeds, func(w *world) {
		w.lay(usWest, usWest, "old", 200, 2000, 10*millisecond)
		w.run(5 * second)

		heal := w.isolate(euWest, bothWays)
		w.run(3 * second)
		w.lay(usEast, euWest, "pair", 90, 2000, 10*millisecond) // held by us-west and us-east
		w.run(3 * second)
		heal()

		// While eu-west catches up in its own lane, it confirms us-east's writes. Those overrun the log.
		back := w.kill(w.nodesIn(usWest)...)
		w.lay(usEast, usEast, "b", 20, 2000, 220*millisecond)
		w.lay(usEast, usEast, "c", 200, 2000, 3*millisecond)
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
