package sim

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/storage/headroom"
)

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
func TestRestartErasesUpToDateFollowers(t *testing.T) {
	t.Parallel()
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
				w.stock(usWest, usWest, "old", 200, 2000, 10*millisecond)
				w.run(time.Minute)
				back := w.kill(w.nth(0)...)
				w.stock(usWest, usWest, "new", 300, 2000, 10*millisecond)
				w.run(second)
				w.stock(usWest, usWest, "new", 3, 20, 10*millisecond)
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
			w.stock(usWest, usWest, "old", 200, 2000, 10*millisecond)
			w.run(time.Minute)
			w.fillDisks(headroom.Tight, w.nth(0)...)
			w.stock(usWest, usWest, "new", 300, 2000, 10*millisecond)
			w.run(second)
			lose(w, t, append(w.nth(1), w.nth(2)...), (*world).kill)
		})
	})
}

// A member that restarts knows only its checkpoint to be committed. The leader's
// log begins after that, so it has the member rebuilt, although that has every entry. It thus
// loses its mark, and once the third is back, no two can show that they forgot nothing.
func TestNeedlessRebuildCostsAMemberItsMark(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.limits.CheckpointInterval = 5 * second
	playOn(t, l, scriptSeeds, func(w *world) {
		partition, nodes := w.homed(usEast, "user"), w.nodesIn(usEast)
		w.fill(usWest, 200)
		w.kill(w.nodesIn(euNorth)...)
		w.run(3 * second)
		w.wipe(nodes[0])() // or anything else that leaves it a short log
		w.run(second)
		w.await(recoveryTime, func() string { return w.unready(nodes) })
		w.must(w.write(w.gateway(usEast), partition))
		w.run(100 * millisecond)

		late := w.kill(nodes[2])
		w.kill(nodes[1])()
		w.reboot(nodes[0])()
		w.run(4 * second)
		late()
		w.expectNext(usEast, partition, 1)
	})
}
