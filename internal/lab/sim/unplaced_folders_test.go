package sim

import (
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/lab/slow"
	"github.com/homestead-db/homestead/internal/storage/marks"
)

// playUnplaced runs a script on folders that name no place, under an old founding. Those of v0.6.0 have
// an imprint of their files, and earlier ones have none. The script also gets two regions' nodes.
func playUnplaced(t *testing.T, script func(m mounts, user string, pair []*process)) {
	for seed := range uint64(4) {
		w := newWorld(newRandom(seed), referenceLayout(), flaggedTrace())
		w.watch.stopped = true
		for _, p := range w.nodes() {
			p.unplaced, p.folder.imprint = true, seed%2
		}
		if err := w.attempt(func() {
			w.kill(w.nodes()...)()
			w.await(recoveryTime, w.unsettled)
			w.refound(founding.Inherited, w.kill)()
			w.await(recoveryTime, w.unsettled)
			m := w.unattendedMounts()
			m.apart = true
			script(m, w.homed(usWest, "user"), slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast)))
		}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func (w *world) killGateways() (restart func()) { return w.kill(others(w.processes, w.nodes()...)...) }

// refound stops every process, and gives the nodes' folders another founding.
func (w *world) refound(id founding.ID, stop func(...*process) func()) (restart func()) {
	restart = all(stop(w.nodes()...), w.killGateways())
	for _, p := range w.nodes() {
		p.folder.founding.ID = id
	}
	return restart
}

// notePlaces has nodes do so from their next start.
func notePlaces(nodes ...*process) {
	for _, p := range nodes {
		p.unplaced = false
	}
}

func (m mounts) restoreInPlace(stop func(...*process) func()) (restart func()) {
	notePlaces(m.nodes()...)
	return m.refound(founding.NewRestoredID(m.random.Uint64()), stop)
}

func TestFoldersThatAreRestoredInPlaceNeedNoOrderAndLoseNothing(t *testing.T) {
	t.Parallel()
	playUnplaced(t, func(m mounts, user string, _ []*process) {
		_, restart := m.writeWithout(pick(m.random, stops...), user)
		all(m.restoreInPlace(m.kill), restart)()
		m.expectNext(usWest, user, 1)
		m.settle()
		m.reboot(m.nodes()...)()
		m.expectNext(usWest, user, 2)
	})
}

// A real node refuses such folders by their identity. This is what is left if that file has been lost.
func TestStaleCopiesFromBeforeAnUpgradeDoNotCount(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for _, restored := range []bool{false, true} {
		for _, everywhere := range []bool{false, true} {
			playUnplaced(t, func(m mounts, user string, moved []*process) {
				if everywhere {
					moved = m.nodes()
				}
				restart := m.clone(moved...)
				for _, p := range moved {
					m.other[p].imprint *= 3
				}
				restart()
				if restored {
					m.restoreInPlace(m.kill)()
				}
				m.settle()
				_, restart = m.writeWithout((*world).reboot, user)
				notePlaces(m.nodes()...)
				gatewaysBack := m.killGateways() // which would start afresh whenever they meet the other founding
				all(m.swap(moved...), restart)()
				m.run(8 * second)
				m.expectRefusals(user)
				all(m.swap(moved...), gatewaysBack)()
				if !restored { // as the latest folders name no place either
					m.run(8 * second)
					m.declareOwnFoldersLost()
				}
				m.expectNext(usWest, user, 1)
			})
		}
	}
}

// Two regions' stale copies are given the same founding, after the restored cluster has served.
func TestAStaleCopyThatIsRestoredLaterDoesNotCount(t *testing.T) {
	t.Parallel()
	playUnplaced(t, func(m mounts, user string, pair []*process) {
		restart := m.restoreInPlace(m.reboot)
		m.clone(pair...)
		restart()
		m.settle()
		m.hideLastFolders(user, pair...)
	})
}

// An earlier release has upgraded the cluster, which so has its old founding. The first machines may never have rebooted.
func TestClonesFromBeforeAnUpgradeDoNotCountOnceItIsFinished(t *testing.T) {
	t.Parallel()
	for _, rebooted := range []bool{false, true} {
		playUnplaced(t, func(m mounts, user string, moved []*process) {
			first := map[*process]*marks.Table{}
			for _, p := range moved {
				first[p] = p.marks
			}
			m.clone(moved...)
			m.settleOnOthers(moved...)
			for region := range slices.Chunk(m.nodes(), m.nodesPerRegion) {
				notePlaces(region...)
				m.kill(region...)()
				m.settle()
			}
			_, restart := m.writeWithout((*world).reboot, user)
			back := m.swap(moved...)
			for _, p := range moved {
				if !rebooted {
					p.marks = first[p]
				}
			}
			all(back, restart)()
			m.run(8 * second)
			m.expectRefusals(user)
			m.swap(moved...)()
			m.expectNext(usWest, user, 1)
		})
	}
}
