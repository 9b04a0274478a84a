package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/storage/marks"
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
	restart = all(m.copyFiles(m.nodes()...), m.changeMachines(m.nodes()...), m.kill(others(m.processes, m.nodes()...)...))
	for _, p := range m.nodes() {
		p.folder.founding.ID = id
	}
	return restart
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

// The copies were made under v0.6.0, which let a whole cluster move onto them. That holds only until the upgrade is finished.
func TestCopiesFromBeforeAnUpgradeCountOnlyUntilItIsFinished(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		w := newWorld(newRandom(seed), referenceLayout(), flaggedTrace())
		w.outdated = 5
		for _, p := range w.nodes() {
			p.unplaced, p.folder.imprint = true, uint64(p.node.ID)
		}
		if err := w.attempt(func() {
			w.kill(w.nodes()...)()
			w.await(recoveryTime, w.unsettled)
			m, partition, nodes := w.unattendedMounts(), w.homed(usWest, "user"), slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast))
			m.settle()
			restart := m.copyFiles(w.nodes()...)
			for _, p := range w.nodes() {
				p.unplaced = false
			}
			restart()
			m.settle()
			w.kill(nodes...) // which go back to v0.6.0 for a while
			for _, p := range nodes {
				p.unplaced = true
				p.start()
			}
			m.settle()
			restart = m.clone(nodes...)
			for _, p := range nodes {
				p.unplaced, m.other[p].imprint = false, w.random.Uint64()|1
			}
			restart()
			w.finishUpgrade()
			w.until("the upgrade's end", func() bool { return w.coverage["the format has risen"] > 0 })
			m.settle()
			m.hideLastFolders(partition, nodes...)
		}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestClonesFromBeforeAnUpgradeDoNotCountOnceItIsFinished(t *testing.T) {
	t.Parallel()
	returnToClones(t, 0, func(w *world) {
		w.finishUpgrade()
		w.until("the upgrade's end", func() bool { return w.coverage["the format has risen"] > 0 })
	})
}

func TestClonesFromBeforeAnUpgradeDoNotCountWhileItIsUnfinished(t *testing.T) {
	t.Parallel()
	returnToClones(t, 1, func(*world) {})
}

// returnToClones has nodes of an earlier release go on with clones on other machines, and return after an upgrade.
// The first machines may never have rebooted. Up to v0.5.0 the folders' imprint is zero.
func returnToClones(t *testing.T, imprint uint64, meanwhile func(*world)) {
	for seed, rebooted := range []bool{true, false, true, false} {
		w := newWorld(newRandom(uint64(seed)), referenceLayout(), flaggedTrace())
		w.outdated, w.watch.stopped = 5, true
		for _, p := range w.nodes() {
			p.folder.imprint = imprint
		}
		w.runRelease(true, w.nodes()...)
		if err := w.attempt(func() {
			m, partition, moved := w.unattendedMounts(), w.homed(usWest, "user"), slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast))
			w.unattended, m.apart = false, true
			m.settle()
			w.unattended = true
			first := map[*process]*marks.Table{}
			for _, p := range moved {
				first[p] = p.marks
			}
			m.clone(moved...)
			m.settleOnOthers(moved...)
			w.runRelease(false, w.nodes()...)
			meanwhile(w)
			m.settle()

			_, restart := w.writeWithout((*world).reboot, partition)
			back := m.swap(moved...)
			for _, p := range moved {
				if !rebooted {
					p.marks = first[p]
				}
			}
			all(back, restart)()
			w.run(8 * second)
			w.expectRefusals(partition)
			m.swap(moved...)()
			w.expectNext(usWest, partition, 1)
		}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// The replicas' last checkpoints are from amid a recovery, which has ended since.
func TestAnUpgradeWithAStopAndNoRebootNeedsNoOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w := newWorld(newRandom(seed), referenceLayout(), flaggedTrace())
		w.outdated = 5
		for _, p := range w.nodes() {
			p.unplaced, p.folder.imprint = true, 1
		}
		if err := w.attempt(func() {
			w.await(recoveryTime, w.unsettled)
			user := w.homed(usWest, "user")
			w.expectNext(usWest, user, 0)
			w.unattended = true
			w.runRelease(false, w.nodes()...)
			w.expectNext(usWest, user, 1)
			w.expect(w.coverage["the folder has not served since the cluster was upgraded, so it may be out of date"] == 0, "a replica has forgotten")
		}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// A container takes its marks with it.
func TestAnUpgradeThatRebootsOneRegionAtATimeNeedsNoOrder(t *testing.T) {
	t.Parallel()
	for i := range 4 {
		w := newWorld(newRandom(uint64(i)), []layout{referenceLayout(), twoRegions()}[i/2], flaggedTrace())
		w.outdated = 5
		for _, p := range w.nodes() {
			p.unplaced, p.folder.imprint = true, 1
		}
		if err := w.attempt(func() {
			w.await(recoveryTime, w.unsettled)
			m, user, writes := w.unattendedMounts(), w.homed(usWest, "user"), 0
			for nodes := range slices.Chunk(w.nodes(), 1+i%2*2) {
				w.expectNext(usWest, user, writes)
				w.reboot(nodes...)
				w.runRelease(false, nodes...)
				m.settle()
				writes++
			}
			w.reboot(w.nodes()...)()
			w.expectNext(usWest, user, writes)
		}); err != nil {
			t.Errorf("case %d: %v", i, err)
		}
	}
}

// runRelease restarts nodes, all at once, so that they note no place, as v0.6.0 does, or do.
func (w *world) runRelease(previous bool, nodes ...*process) {
	for _, p := range nodes {
		p.unplaced = previous
	}
	w.kill(nodes...)()
}

// Each shard in turn is kept from recovering. The format must not rise before its replicas have noted their places.
func TestAnUpgradeThatIsFinishedAtOnceNeedsNoOtherOrder(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions, l.nodesPerRegion, l.shards = 2, 6, 2
	for shard := range topology.Shard(l.shards) {
		w := newWorld(newRandom(0), l, flaggedTrace())
		w.outdated = 5
		w.runRelease(true, w.nodes()...)
		if err := w.attempt(func() {
			w.await(recoveryTime, w.unsettled)
			m := w.unattendedMounts()
			members := slices.DeleteFunc(slices.Clone(w.nodesIn(usWest)), func(p *process) bool {
				return !slices.ContainsFunc(p.cells(), func(c *cell.Cell) bool { return c.Shard() == shard })
			})
			heal := w.cut(members[:1], bothWays, members[1:])
			w.reboot(w.nodes()...)
			w.runRelease(false, w.nodes()...)
			w.finishUpgrade()
			w.run(15 * second)
			heal()
			w.until("the upgrade's end", func() bool { return w.coverage["the format has risen"] > 0 })
			m.settle()
		}); err != nil {
			t.Errorf("shard %d: %v", shard, err)
		}
	}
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
