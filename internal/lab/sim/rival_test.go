package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/lane"
)

const setAside = "setting aside data that the cluster has gone on without"

func (p *process) givenUp() []string { return p.folder.disk.(*model).store.GivenUp() }

// startAgainWithout has every shard start empty, and returns the mounts that have the old folders.
func (w *world) startAgainWithout(partition string) mounts {
	w.expectNext(usWest, partition, 0)
	w.run(second)
	m := w.unattendedMounts()
	w.watch.stopped, w.watch.rivalry, w.receipts, w.history.Ops = true, true, nil, nil
	m.swap(w.nodes()...)
	for _, p := range w.nodes() {
		p.folder.founding = m.other[p].founding
	}
	w.endFaults()
	w.run(3 * second)
	w.insist(usWest, call.StartEmpty, 0)
	w.expectNext(usWest, partition, 0)
	return m
}

func TestAFolderThatReturnsAfterStartEmptyIsSetAside(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		m, p := w.startAgainWithout(w.homed(usWest, "user")), pick(w.random, w.nodes()...)
		m.swap(p)()
		w.until("the data's being set aside", func() bool { return len(p.givenUp()) == 1 })
	})
}

func TestARegionThatWasDeclaredLostSetsItsDataAside(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition := w.homed(usWest, "user")
		w.expectNext(usWest, partition, 0)
		w.run(second)
		back := w.kill(w.nodesIn(usWest)...)
		w.reboot(w.nodesIn(usEast)...)()
		w.run(3 * second)
		w.insist(usEast, call.DeclareLost, usWest)
		w.expectNext(usEast, partition, 1)
		back()
		w.until("the data's being set aside", func() bool {
			return !slices.ContainsFunc(w.nodesIn(usWest), func(p *process) bool { return len(p.givenUp()) != 1 })
		})
	})
}

// The nodes go on running, and every start leaves their data as it is.
func TestAConflictStopsOnlyTheReplica(t *testing.T) {
	t.Parallel()
	w := newWorld(newRandom(1), referenceLayout(), flaggedTrace())
	if err := w.attempt(func() {
		w.await(recoveryTime, w.unsettled)
		m := w.startAgainWithout(w.homed(usWest, "user"))
		w.run(5 * second)
		m.swap(w.nodesIn(euNorth)...)()
		stopped := func(p *process) bool {
			return slices.ContainsFunc(p.cells(), func(c *cell.Cell) bool { return strings.Contains(c.Status().Waiting, lane.ErrDiverged.Error()) })
		}
		for range 2 {
			w.run(10 * second)
			w.expect(slices.ContainsFunc(w.nodesIn(euNorth), stopped) && w.coverage[setAside] == 0, "no replica has stopped with its data")
			w.kill(w.nodesIn(euNorth)...)()
		}
		for region := range topology.Region(euNorth) {
			w.expectNext(region, w.homed(region, "other"), 0)
		}
	}); err != nil {
		t.Fatal(err)
	}
}

func TestAShardThatStartsEmptyUsesNoEpochAgain(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		epochs := func() (all []lane.Epoch) {
			for _, p := range w.nodes() {
				for _, l := range p.cells()[0].Status().Lanes {
					all = append(all, l.Epoch)
				}
			}
			return all
		}
		before := slices.Max(epochs())
		w.startAgainWithout(w.homed(usWest, "user"))
		w.run(5 * second)
		w.expect(slices.Min(epochs()) > 1000*before, "the epochs are %v, and went up to %d", epochs(), before)
	})
}
