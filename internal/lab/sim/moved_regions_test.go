package sim

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/relay"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/storage/marks"
)

// moveAndReturn has two regions move to other machines, and confirm a write there. They then return to their
// first, which have kept their folders and their marks, and hear no other region.
func (m mounts) moveAndReturn(partition string, move func()) (heal func()) {
	heal = m.moveAndRestart(partition, move)
	m.run(8 * second)
	return heal
}

// moveAndRestart does that up to the moment of their return.
func (m mounts) moveAndRestart(partition string, move func()) (heal func()) {
	w := m.world
	moved, first := slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast)), map[*process]*marks.Table{}
	for _, p := range moved {
		first[p] = p.marks
	}
	move()
	w.expectNext(usWest, partition, 0)
	w.run(3 * second)

	side := slices.Concat(w.in(usWest), w.in(usEast))
	heal, restart := w.cut(side, bothWays, others(w.processes, side...)), m.swap(moved...)
	for _, p := range moved {
		p.marks = first[p]
	}
	restart()
	return heal
}

// The folders that east leaves behind know of west's move.
func TestTwoRegionsThatMovedInTurnServeNothingOldOnTheirReturn(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition, moved := w.homed(usWest, "user"), slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast))
		m := w.unattendedMounts()
		w.watch.stopped = true // east is not in doubt until it hears from a third region
		heal := m.moveAndReturn(partition, func() {
			for _, region := range regions(usWest, usEast) {
				w.reboot(w.nodesIn(region)...)
				m.settleOnOthers(w.nodesIn(region)...)
			}
		})
		w.expectNothingOld(partition)
		heal()
		w.expectWaitFor(partition, moved...)
		all(w.reboot(moved...), m.swap(moved...))()
		w.expectNext(usWest, partition, 1)
	})
}

// moveTogether has both stop at once, and take copies of their folders along. Nothing that they leave behind knows of either move.
func (m mounts) moveTogether() {
	moved := slices.Concat(m.nodesIn(usWest), m.nodesIn(usEast))
	m.reboot(moved...)
	for _, p := range moved {
		m.other[p] = p.folder.copy()
	}
	m.settleOnOthers(moved...)
}

func TestTwoRegionsThatMovedTogetherServeNothingOldOnTheirReturn(t *testing.T) {
	t.Parallel()
	playUnwatched(t, referenceLayout(), func(w *world) {
		partition, m := w.homed(usWest, "user"), w.unattendedMounts()
		heal := m.moveAndReturn(partition, m.moveTogether)
		w.expectNothingOld(partition)
		heal()
		w.expectNext(usWest, partition, 1)
		w.conclude()
	})
}

// One node of each region never stops. It is cut off and declared lost, while the other two serve on other machines.
func TestANodeThatKeptRunningEndorsesNoneThatReturn(t *testing.T) {
	t.Parallel()
	playUnwatched(t, referenceLayout(), func(w *world) {
		partition, m, first := w.homed(usWest, "user"), w.unattendedMounts(), map[*process]*marks.Table{}
		west, east := w.nodesIn(usWest), w.nodesIn(usEast)
		moved, stayed := slices.Concat(west[:2], east[:2]), []*process{west[2], east[2]}
		for _, p := range moved {
			first[p] = p.marks
		}
		rejoin := w.cut(stayed, bothWays, others(w.processes, stayed...))
		m.apart = true
		m.clone(moved...)
		m.swap(moved...)()
		for range 20 {
			w.run(second)
			for _, p := range slices.Concat(west, east) {
				w.command(p.node.Region, call.Request{Kind: call.DeclareNodeLost, Node: p.node.ID})
			}
		}
		w.expectNext(usWest, partition, 0)
		w.run(3 * second)

		side := slices.Concat(w.in(usWest), w.in(usEast))
		w.cut(side, bothWays, others(w.processes, side...))
		restart := m.swap(moved...)
		for _, p := range moved {
			p.marks = first[p]
		}
		all(restart, rejoin)()
		w.run(8 * second)
		w.expectNothingOld(partition)
	})
}

// East records west's recovery on the other machines, and leaves them before it has begun its own. So the third regions still heed it.
func TestARegionThatReturnsFirstLearnsOfTheOthersMove(t *testing.T) {
	t.Parallel()
	playUnwatched(t, referenceLayout(), func(w *world) {
		partition, m := w.homed(usWest, "user"), w.unattendedMounts()
		west, east, first := w.nodesIn(usWest), w.nodesIn(usEast), map[*process]*marks.Table{}
		moved := slices.Concat(west, east)
		for _, p := range moved {
			first[p] = p.marks
		}
		w.reboot(moved...)
		for _, p := range moved {
			m.other[p] = p.folder.copy()
		}
		for _, p := range east {
			p.ignores = func(e host.Event) bool {
				letter := reflect.ValueOf(e).FieldByName("message").Elem()
				return letter.IsValid() && letter.Type() == reflect.TypeFor[*relay.Envelope]() &&
					letter.Elem().FieldByName("Body").Elem().Type() == reflect.TypeFor[*lane.Report]()
			}
		}
		m.swap(moved...)()
		w.expectNext(usWest, partition, 0)

		westBack, eastBack := m.swap(west...), m.swap(east...)
		for _, p := range moved {
			p.marks, p.ignores = first[p], nil
		}
		eastBack()
		w.run(3 * second)
		side := slices.Concat(w.in(usWest), w.in(usEast))
		w.cut(side, bothWays, others(w.processes, side...))
		westBack()
		w.run(3 * second)
		w.expect(w.coverage["recovering, as other regions know of a later generation of the cell"] > 0, "east heeds west's first folders")
	})
}

// To these two, all is as in TestARestartOfAllThatALostRegionLeavesWaitsForAVouch.
func TestAllRegionsButOneServeNothingOldOnTheirReturn(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions = 3
	playUnwatched(t, l, func(w *world) {
		partition, m := w.homed(usWest, "user"), w.unattendedMounts()
		heal := m.moveAndReturn(partition, m.moveTogether)
		w.expectNothingOld(partition)
		heal()
		w.expectNext(usWest, partition, 1)
	})
}

// The simulation's links need no handshakes, so a short cut stands for those.
func TestARegionThatIsSlowToConnectIsNotTakenForLost(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions = 3
	playOn(t, l, 2, func(w *world) {
		partition, m := w.homed(usWest, "user"), w.unattendedMounts()
		w.watch.stopped = true // the two are not in doubt until they hear from the third
		heal := m.moveAndRestart(partition, m.moveTogether)
		w.after(1900*millisecond, heal)
		var reads []*request
		for range 40 {
			w.run(100 * millisecond)
			reads = append(reads, w.read(w.gateway(usWest), partition, history.Session))
		}
		for _, read := range reads {
			w.expect(w.wait(read).Outcome != history.OK || read.ID != 0, "old data was served")
		}
		w.expectNext(usWest, partition, 1)
	})
}

func TestARestartOfAllThatALostRegionLeavesWaitsForAVouch(t *testing.T) {
	t.Parallel()
	for _, regions := range []int{3, 4} {
		l := referenceLayout()
		l.regions = regions
		playOn(t, l, 2, func(w *world) {
			partition := w.homed(usWest, "user")
			w.unattended = true
			back := w.wipe(w.nodesIn(usWest)...)
			for region := range topology.Region(regions - 1) { // one at a time needs nobody
				w.kill(w.nodesIn(region + 1)...)()
				w.expectNext(usEast, partition, int(region))
				w.run(second)
			}
			w.kill(others(w.nodes(), w.nodesIn(usWest)...)...)()
			w.run(8 * second)
			w.expectRefusals(partition)
			waiting := w.leader(usEast).cells()[0].Status().Waiting
			w.expect(strings.HasPrefix(waiting, "word from us-west, ") && strings.Contains(waiting, "`homestead vouch`"), "status says: %s", waiting)
			w.insist(usEast, call.Vouch, 0)
			w.expectNext(usEast, partition, regions-1)
			back()
		})
	}
}

// They go on while one is left to speak for the other, and then until both restart at once.
func TestTwoRegionsThatRestartTogetherWaitForTheRest(t *testing.T) {
	t.Parallel()
	for _, vouch := range []bool{false, true} {
		playOn(t, referenceLayout(), 2, func(w *world) {
			partition, live := w.homed(usWest, "user"), slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast))
			w.unattended = true
			third, fourth := w.kill(w.nodesIn(euWest)...), w.kill(w.nodesIn(euNorth)...)
			for writes, region := range regions(usWest, usEast) {
				w.kill(w.nodesIn(region)...)()
				w.expectNext(usWest, partition, writes)
			}
			back := w.kill(w.leader(usWest), w.leader(usEast))
			w.expectNext(usWest, partition, 2)
			back()
			w.run(3 * second)

			w.kill(live...)()
			w.run(4 * second)
			w.expectRefusals(partition)
			waiting := w.leader(usWest).cells()[0].Status().Waiting
			w.expect(strings.HasPrefix(waiting, "word from eu-west and eu-north, "), "status says: %s", waiting)
			if vouch {
				w.insist(usEast, call.Vouch, 0)
			} else {
				all(third, fourth)()
			}
			w.expectNext(usWest, partition, 3)
			all(third, fourth)()
		})
	}
}

// expectNothingOld is for a partition that has had one write. Either request may be refused.
func (w *world) expectNothingOld(partition string) {
	read := w.wait(w.read(w.gateway(usWest), partition, history.Session))
	write := w.wait(w.write(w.gateway(usWest), partition))
	missed, replaced := read.Outcome == history.OK && read.ID == 0, write.Outcome == history.OK && write.Position == 1
	w.expect(!missed && !replaced, "old data was served: a read missed the write: %v, and another took its place: %v", missed, replaced)
}

// The folders that each region leaves behind know of the moves before its own.
func TestAClusterThatMovedWithoutAnOrderServesNothingOldOnItsReturn(t *testing.T) {
	t.Parallel()
	for _, regions := range []int{2, 3} {
		for _, atOnce := range []int{1, 3} {
			l := referenceLayout()
			l.regions = regions
			playOn(t, l, 1, func(w *world) {
				m, partition := w.unattendedMounts(), w.homed(usWest, "user")
				m.apart = true
				for nodes := range slices.Chunk(w.nodes(), atOnce) {
					m.clone(nodes...)
					m.settleOnOthers(nodes...)
				}
				w.expectNext(usWest, partition, 0)
				m.swap(w.nodes()...)()
				w.run(8 * second)
				w.expectRefusals(partition)
				m.swap(w.nodes()...)()
				w.expectNext(usWest, partition, 1)
			})
		}
	}
}

// To what runs, one region is lost and the others have restarted, with their marks or without.
func TestFoldersThatWereGivenUpServeNothingOldBesideAnEmptiedRegion(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions = 3
	for _, marked := range []int{0, 3, 6} {
		playUnwatched(t, l, func(w *world) {
			w.returnBesideAnEmptiedRegion(marked, nil, func() {})
		})
	}
}

// The folders that return know nothing of the upgrade.
func TestFoldersFromBeforeAnUpgradeServeNothingOldBesideAnEmptiedRegion(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions = 3
	for seed, marked := range []int{0, 3, 6} {
		w := newWorld(newRandom(uint64(seed)), l, flaggedTrace())
		w.outdated, w.watch.stopped = 5, true
		if err := w.attempt(func() {
			w.await(recoveryTime, w.unsettled)
			w.run(2 * second)
			w.returnBesideAnEmptiedRegion(marked, others(w.processes, w.nodes()...), func() { // as gateways would tell them
				w.finishUpgrade()
				w.run(10 * second)
				w.expectSeen("the format has risen")
			})
		}); err != nil {
			t.Fatalf("with %d marks: %v", marked, err)
		}
	}
}

// returnBesideAnEmptiedRegion moves two regions of three on an order. Some of their first machines keep their marks.
func (w *world) returnBesideAnEmptiedRegion(marked int, restarted []*process, meanwhile func()) {
	m, partition := w.unattendedMounts(), w.homed(usWest, "user")
	moved, last, first := slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast)), w.nodesIn(euWest), map[*process]*marks.Table{}
	for _, p := range moved[:marked] {
		first[p] = p.marks
	}
	m.apart = true
	m.clone(moved...)
	m.swap(moved...)()
	w.expectWaitFor(partition, moved...)
	for _, region := range regions(usWest, usEast) {
		w.insist(region, call.DeclareLost, region)
	}
	w.expectNext(usWest, partition, 0)
	meanwhile()
	m.settle()

	restart := all(w.kill(restarted...), m.swap(w.nodes()...))
	for _, p := range moved {
		p.marks = first[p]
	}
	restart()
	w.run(8 * second)
	w.expectNothingOld(partition)
	w.expectWaitFor(partition, last...)
	m.swap(w.nodes()...)()
	w.expectNext(usWest, partition, 1)
}

func TestAnUpgradedClusterWaitsForAnEmptiedRegionToo(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := newWorld(newRandom(seed), referenceLayout(), flaggedTrace())
		w.foundOutdated(5, 5*second)
		if err := w.attempt(func() {
			w.run(15 * second)
			w.expectSeen("the format has risen")
			m, partition, west := w.unattendedMounts(), w.homed(usWest, "user"), w.nodesIn(usWest)
			w.expect(west[0].life.host.Founding().ID().Format() < 6, "the cluster began in the new format")
			w.expectNext(usWest, partition, 0)
			all(m.swap(west...), stops[seed%2](w, w.outside(usWest)...), w.kill(w.gateway(usWest)))()
			w.expectWaitFor(partition, west...)
			m.swap(west...)()
			w.expectNext(usWest, partition, 1)
		}); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestALostRegionNeedsNobodyIfEachOtherKeepsANodeRunning(t *testing.T) {
	t.Parallel()
	playBug(t, "two-restarts-count-as-all", referenceLayout(), "no write is taken", func(w *world) {
		w.unattended = true
		all(w.wipe(w.nodesIn(euNorth)...), w.kill(others(w.nodes(), w.nth(2)...)...))()
		w.expectNext(usWest, w.homed(usWest, "user"), 0)
	})
}
