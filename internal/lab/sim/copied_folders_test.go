package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/founding"
)

// copyFiles kills nodes, and mounts copies of their folders over the originals.
func (m mounts) copyFiles(nodes ...*process) (restart func()) {
	return m.replace(func(p *process) *folder {
		next := p.folder.copy()
		m.other[p], next.imprint = p.folder, m.random.Uint64()|1
		return next
	}, nodes...)
}

func TestAFolderDoesNotPassForItsCopy(t *testing.T) {
	t.Parallel()
	for _, atOnce := range []int{1, 3} { // so that the cell's members record it, or the other regions
		t.Run(fmt.Sprint(atOnce), func(t *testing.T) {
			t.Parallel()
			play(t, func(w *world) {
				m, partition := w.unattendedMounts(), w.homed(usWest, "user")
				for nodes := range slices.Chunk(slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast)), atOnce) {
					m.copyFiles(nodes...)()
					w.run(second)
					w.await(recoveryTime, w.unsettled)
				}
				w.run(2 * second)
				_, restart := w.writeWithout((*world).reboot, partition)
				moved := slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast))
				all(m.swap(moved...), restart)()
				w.run(8 * second)
				w.expectRefusals(partition)
				m.swap(moved...)()
				w.expectNext(usWest, partition, 1)
			})
		})
	}
}

// changeMachines kills nodes, and takes their volumes to new machines.
func (m mounts) changeMachines(nodes ...*process) (restart func()) {
	restart = m.reboot(nodes...)
	for _, p := range nodes {
		p.machine++
	}
	return restart
}

var relocations = []func(mounts, ...*process) func(){mounts.copyFiles, mounts.changeMachines}

func TestAClusterMovesOneRegionAtATimeWithoutAnOrder(t *testing.T) {
	t.Parallel()
	for _, l := range []layout{referenceLayout(), twoRegions()} {
		for _, move := range relocations {
			playOn(t, l, 2, func(w *world) {
				m, partition := w.unattendedMounts(), w.homed(usWest, "user")
				for region := range topology.Region(w.regions) {
					w.expectNext(usWest, partition, int(region))
					move(m, w.nodesIn(region)...)()
					m.settle()
				}
				w.reboot(w.nodes()...)()
				w.expectNext(usWest, partition, w.regions)
			})
		}
	}
}

// The write is only in the folders that move, and the order must not cost it.
func TestAClusterThatMovesAtOnceWaitsForAnOrderAndLosesNothing(t *testing.T) {
	t.Parallel()
	for _, move := range relocations {
		play(t, func(w *world) {
			m, partition := w.unattendedMounts(), w.homed(usWest, "user")
			_, restart := w.writeWithout(pick(w.random, stops...), partition)
			all(move(m, w.nodes()...), restart)()
			w.expectWaitFor(partition, w.nodes()...)
			w.declareOwnFoldersLost()
			w.expectNext(usWest, partition, 1)
		})
	}
}

// declareOwnFoldersLost gives each region the order that stands for all its members.
func (w *world) declareOwnFoldersLost() {
	for region := range topology.Region(w.regions) {
		w.insist(region, call.DeclareLost, region)
	}
}

// restoreFolders gives every folder a new founding, as a copy on another machine.
func (m mounts) restoreFolders() (restart func()) {
	id := founding.NewRestoredID(m.random.Uint64())
	return all(m.copyFiles(m.nodes()...), m.refound(id, m.changeMachines))
}

func TestRestoredFoldersNeedNoOrderAndThenCountOnlyWhereTheyAre(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		m, partition := w.unattendedMounts(), w.homed(usWest, "user")
		_, restart := w.writeWithout((*world).reboot, partition)
		all(m.restoreFolders(), restart)()
		w.expectNext(usWest, partition, 1)
		m.settle()
		m.changeMachines(w.nodes()...)()
		w.expectWaitFor(partition, w.nodes()...)
		w.declareOwnFoldersLost()
		w.expectNext(usWest, partition, 2)
	})
}

// Two regions are given the backup again, with the same founding, after the restored cluster has served.
func TestARestoredFolderDoesNotPassForOneThatHasServedSince(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		m, partition := w.unattendedMounts(), w.homed(usWest, "user")
		nodes := slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast))
		restart := m.restoreFolders()
		m.clone(nodes...)
		restart()
		m.settle()
		m.hideLastFolders(partition, nodes...)
	})
}

// No region would record that the copy has taken its original's place.
func TestNobodyVouchesBesideACopy(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		m, west := w.unattendedMounts(), w.nodesIn(usWest)
		back := w.reboot(w.nodesIn(euNorth)...)
		all(w.reboot(west...), m.copyFiles(west[0]))()
		w.run(6 * second)
		taken := w.order(usWest, call.Vouch, 0)
		w.run(2 * second)
		w.expect(*taken == 0, "the order was taken")
		back()
	})
}
