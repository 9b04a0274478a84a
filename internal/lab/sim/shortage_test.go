package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

const (
	steppedAside = "stepping aside, as this region alone is short of room"
	thawed       = "the logs will do after all, so not loading a copy of the data"
	loadDropped  = "dropping the copy of the data, for lack of room"
)

func (w *world) expectWaiting(p *process, waiting string) {
	got := p.cells()[0].Status().Waiting
	w.expect(got == waiting, "%s waits for %q, not %q", p.node.Name, got, waiting)
}

func TestFullDiskBesideARestartStopsNothing(t *testing.T) {
	t.Parallel()
	for _, level := range []headroom.Level{headroom.Full, headroom.Overdrawn} {
		play(t, func(w *world) {
			w.fillDisks(level, w.nodesIn(usWest)[0])
			w.kill(w.nodesIn(usWest)[1])
			w.run(4 * second)
			w.expectFull("", usEast, euWest, euNorth)
		})
	}
}

func TestRegionThatAloneIsShortOfRoomStepsAsideAndThaws(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		all := regions(usWest, usEast, euWest, euNorth)
		w.fillDisks(headroom.Full, w.nodesIn(euWest)...)
		w.run(second)
		w.expectFull("", all...)
		w.expect(w.coverage[steppedAside] == 0, "it stepped aside with room to spare")

		makeRoom := w.fillDisks(headroom.Overdrawn, w.nodesIn(euWest)...)
		w.run(4 * second)
		last := w.last(euWest, usWest)
		w.expectFull("", all...)
		w.expect(w.last(euWest, usWest) == last, "it went on storing entries")
		w.expectWaiting(w.leader(euWest), "room on the region's disks")

		makeRoom()
		w.awaitReady(euWest)
		w.expect(w.coverage[thawed] == 1 && w.coverage[loaded] == 0, "it did not just thaw: %v", w.coverage)
	})
}

func TestRegionThatSteppedAsideReturnsWhenDeletesNeedIt(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions = 3
	playOn(t, l, scriptSeeds, func(w *world) {
		key, via := []byte("k"), w.gateway(usWest)
		w.expect(w.runCommand(via, key, partition.Slot(key), "SET", "k", "1") == "+OK\r\n", "a write failed")
		w.fillDisks(headroom.Overdrawn, w.nodesIn(euWest)...)
		w.until("it to step aside", func() bool { return w.coverage[steppedAside] > 0 })
		w.run(3 * second)
		w.kill(w.nodesIn(usEast)...)
		w.run(6 * second)
		w.expectFull(w.cluster.Regions[euWest], usWest)
		reply := w.runCommand(via, key, partition.Slot(key), "EXPIRE", "k", "100")
		w.expect(strings.HasPrefix(reply, "-"+engine.FullCode), "a rewrite gave %q", reply)
		w.expect(w.runCommand(via, key, partition.Slot(key), "DEL", "k") == ":1\r\n", "a delete failed")
	})
}

// Its own data shrinks only through a copy, as the log has the writes before the deletes.
func TestRegionThatSteppedAsideCopiesEverMoreRarely(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 1, func(w *world) {
		w.fillDisks(headroom.Overdrawn, w.nodesIn(euWest)...)
		w.run(120 * second)
		copies := w.coverage[loaded] / topology.CellSize
		w.expect(copies >= 2 && copies <= 4, "it made %d copies", copies)
	})
}

func TestCopyGivesItsRoomBackBeforeTheDiskIsExhausted(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), 2, func(w *world) {
		w.halfStaged()
		makeRoom := w.fillDisks(headroom.Critical, w.nodesIn(usEast)...)
		w.run(20 * second)
		w.expect(w.coverage[loadDropped] == 1 && w.coverage[loaded] == 0, "the copy went on: %v", w.coverage)
		for _, p := range w.nodesIn(usEast) {
			w.expect(!p.cells()[0].Status().Staged, "%s has kept its part", p.node.Name)
		}
		makeRoom()
		w.awaitReady(usEast)
	})
}

func TestNodeStagesOneCopyAtATime(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.shards = 4
	playOn(t, l, 2, func(w *world) {
		w.populate(300)
		heal := w.isolate(usEast, bothWays)
		w.run(3 * second)
		w.populate(4000)
		w.run(5 * second)
		heal()
		// Two may begin at the same moment, and one of them then gives way.
		crowdedFor := map[*process]int{}
		for steps := 0; w.unready(w.nodesIn(usEast)) != ""; steps++ {
			w.run(50 * millisecond)
			for _, p := range w.nodesIn(usEast) {
				staged := slices.DeleteFunc(slices.Clone(p.cells()), func(c *cell.Cell) bool { return !c.Status().Staged })
				if crowdedFor[p]++; len(staged) < 2 {
					crowdedFor[p] = 0
				}
				w.expect(crowdedFor[p] < 10 && steps < 2000, "%s stages %d copies, after %d steps", p.node.Name, len(staged), steps)
			}
		}
		w.expect(w.coverage[loaded] >= l.shards*topology.CellSize, "only %d replicas loaded", w.coverage[loaded])
	})
}

func TestRebuildWaitsForRoom(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), 2, func(w *world) {
		victim := others(w.nodesIn(usEast), w.leader(usEast))[0]
		w.halfCopied(victim)
		makeRoom := w.fillDisks(headroom.Overdrawn, victim)
		w.run(15 * second)
		w.expect(len(copies(victim)) == 0 || copies(victim)[0].Bytes == 0, "the rebuild went on")
		w.expectWaiting(victim, "room on the disk, to stage a copy of the cell's data")
		makeRoom()
		w.awaitReady(usEast)
	})
}

func TestARegionThatSteppedAsideReturnsThoughItsLeadersKeepChanging(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 1, func(w *world) {
		nodes := w.nodesIn(euWest)
		makeRoom := w.fillDisks(headroom.Overdrawn, nodes...)
		w.until("it to step aside", func() bool { return w.coverage[steppedAside] > 0 })
		makeRoom()
		w.fillDisks(headroom.Full, nodes...)
		for i := 0; i < 6 && w.coverage[loaded] == 0; i++ {
			w.run(5 * second)
			resume := w.pause(w.leader(euWest))
			w.run(2 * second)
			resume()
		}
		w.expectSeen(loaded)
	})
}
