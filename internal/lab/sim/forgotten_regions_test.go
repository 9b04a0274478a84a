package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/storage/marks"
)

// The removed region has been cut off since before the added one counted, and has never restarted.
func TestOldDisksDoNotRecoverFromARemovedRegionThatNeverHeard(t *testing.T) {
	t.Parallel()
	playOn(t, growingLayout(), scriptSeeds, func(w *world) {
		r := w.resize(adding(euNorth))
		w.until("the order", func() bool { return len(r.orders) == 0 })
		old, restore := slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast)), w.backUp()
		reconnect := w.isolate(euWest, bothWays)
		w.carryOut(removing(euWest))
		w.await(recoveryTime, r.unfinished)
		w.await(recoveryTime, w.unsettled)
		partition := w.homed(usWest, "user")
		w.expectNext(usWest, partition, 0)
		w.run(second)

		heal := w.isolate(euNorth, bothWays)
		all(w.reboot(slices.Concat(w.in(usWest), w.in(usEast))...), restore(old...), reconnect)()
		w.run(10 * second)
		w.expect(w.wait(w.write(w.gateway(usWest), partition)).Outcome != history.OK, "the old disks went on without the last write")
		heal()
		w.expectNext(usWest, partition, 1)
	})
}

func TestAForgottenRegionThatWasDeclaredLostGivesWay(t *testing.T) {
	t.Parallel()
	playOn(t, growingLayout(), scriptSeeds, func(w *world) {
		founders, restore := w.memberNodes(), w.backUp()
		w.carryOut(adding(euNorth))
		w.await(recoveryTime, w.unsettled)
		partition := w.homed(euNorth, "user")
		w.expectNext(euNorth, partition, 0)
		w.expectNext(euNorth, partition, 1)
		w.run(second)

		w.watch.stopped, w.watch.rivalry, w.receipts, w.history.Ops = true, true, nil, nil // the order gives those up
		heal := w.isolate(euNorth, bothWays)
		all(w.reboot(w.outside(euNorth)...), restore(founders...))()
		w.run(5 * second)
		for region := range euNorth {
			w.insist(region, call.DeclareLost, euNorth)
		}
		w.expectNext(usWest, partition, 0)
		heal()
		w.await(recoveryTime, w.unsettled)
		w.expectNext(euNorth, partition, 1)
	})
}

// West and east leave their machines just before they would hear that the removal has ended.
func TestARemovedRegionThatNeverHeardEndorsesNobody(t *testing.T) {
	t.Parallel()
	playUnwatched(t, referenceLayout(), func(w *world) {
		partition, m, side := w.homed(usWest, "user"), w.unattendedMounts(), slices.Concat(w.in(usWest), w.in(usEast))
		reconnect, r := w.isolate(euNorth, bothWays), w.resize(removing(euNorth))
		w.until("the bar", func() bool { return w.stageIn(euWest, euNorth) == membership.Barred })
		w.run(600 * millisecond)
		deaf := w.cut(w.in(euWest), outward, side)
		w.until("the removal", func() bool { return w.stageIn(euWest, euNorth) == membership.Removed })
		heal := m.moveAndRestart(partition, all(deaf, m.moveTogether))
		all(w.kill(others(side, w.nodes()...)...), heal, reconnect)()
		heal = w.isolate(euWest, bothWays)
		w.run(8 * second)
		w.expectNothingOld(partition)
		heal()
		w.expectNext(usWest, partition, 1)
		w.await(recoveryTime, r.unfinished)
		w.conclude()
	})
}

// A replica that went on holding a backup's place would keep the other regions from taking it.
func TestARemovedRegionServesNoBackup(t *testing.T) {
	play(t, func(w *world) {
		w.carryOut(removing(euNorth))
		w.run(second)
		for _, p := range w.nodesIn(euNorth) {
			var failure stream.Failure
			p.cells()[0].Stream().Serve(&stream.Request{Op: stream.Describe}, func(r *stream.Response) { failure = r.Failure })
			w.expect(failure == stream.Unavailable, "%s still serves readers", p.node.Name)
		}
	})
}

func TestARegionThatWasDeclaredLostBeforeItStartedCanBeAdded(t *testing.T) {
	t.Parallel()
	playOn(t, growingLayout(), scriptSeeds, func(w *world) {
		partition, start := w.homed(usWest, "user"), w.wipe(w.nodesIn(euNorth)...)
		w.expectNext(usWest, partition, 0)
		rebooted := slices.Concat(w.in(usWest), w.in(usEast))
		for _, p := range rebooted {
			p.file = nil // while eu-west keeps the one without eu-north
		}
		w.unattended = true
		w.reboot(rebooted...)()
		w.run(5 * second)
		for region := range euWest {
			w.insist(region, call.DeclareLost, euNorth)
		}
		w.expectNext(usWest, partition, 1)
		start()
		w.carryOut(adding(euNorth))
		w.expectNext(euNorth, partition, 2)
	})
}

// growAndWrite adds a region, and has it confirm a write. It returns the fault that reboots
// the older regions on their disks from before that, and with or without their files.
func (w *world) growAndWrite() (partition string, goBack func(withFiles bool)) {
	founders, restore, file := w.memberNodes(), w.backUp(), w.gateway(usWest).file
	w.carryOut(adding(euNorth))
	w.await(recoveryTime, w.unsettled)
	partition = w.homed(usWest, "user")
	w.expectNext(usWest, partition, 0)
	w.run(second)
	w.unattended = true
	return partition, func(withFiles bool) {
		restart := all(w.reboot(w.outside(euNorth)...), restore(founders...))
		for _, p := range w.outside(euNorth) {
			if p.file = nil; withFiles {
				p.file = file
			}
		}
		restart()
	}
}

// runAmidExits lets time pass, and returns the nodes that have stopped because their file lacks a region.
func (w *world) runAmidExits(span time.Duration) (stopped []*process) {
	for end := w.now + span; w.now < end; {
		func() {
			defer func() {
				cause := recover()
				_, name, outdated := strings.Cut(fmt.Sprint(cause), membership.ErrUnlisted.Error()+"\n  on ")
				if outdated {
					p := w.nodes()[slices.Index(names(w.nodes()), name)]
					stopped = append(stopped, p)
					w.kill(p)
				} else if cause != nil {
					panic(cause)
				}
			}()
			w.run(end - w.now)
		}()
	}
	return stopped
}

// An addition restarts every node, so each machine's note shows that its folder is old.
func TestOldDisksWithTheirOldFilesWaitForAnAddedRegion(t *testing.T) {
	t.Parallel()
	playUnwatched(t, growingLayout(), func(w *world) {
		founders := w.memberNodes()
		w.giveRosters()
		w.kill(founders...)()
		w.run(5 * second)
		partition, goBack := w.growAndWrite()
		w.kill(w.in(euNorth)...)
		goBack(true)
		w.expectWaitFor(partition, founders...)
	})
}

// These machines have no notes, as if those had gone back too. The added region reaches only one other.
func TestOldMachinesStopOnceAnAddedRegionReachesThem(t *testing.T) {
	t.Parallel()
	playUnwatched(t, growingLayout(), func(w *world) {
		founders := w.memberNodes()
		partition, goBack := w.growAndWrite()
		heal := w.cut(w.in(euNorth), bothWays, slices.Concat(w.in(usWest), w.in(usEast)))
		goBack(true)
		for range 2 {
			stopped := w.runAmidExits(3 * second)
			w.expect(len(stopped) == len(founders), "only %v have stopped", names(stopped))
			heal = all(heal, w.isolate(euNorth, bothWays))
			w.kill(founders...)()
		}
		for _, p := range founders {
			p.file = nil
		}
		w.run(8 * second)
		w.expectNothingOld(partition)
		heal()
		w.expectNext(usWest, partition, 1)
	})
}

func TestOldMachinesWaitForAnAddedRegionThatIsCutOff(t *testing.T) {
	t.Parallel()
	playBug(t, "old-disks-with-an-old-topology", growingLayout(), "the old disks went on", func(w *world) {
		partition, goBack := w.growAndWrite()
		w.isolate(euNorth, bothWays)
		goBack(true)
		w.run(10 * second)
		w.expect(w.wait(w.write(w.gateway(usWest), partition)).Outcome != history.OK, "the old disks went on without the last write")
	})
}

// While the added region is cut off, nothing tells this from a cluster that never grew. So a second history begins,
// which may be longer than any log.
func TestAnAddedRegionKeepsItsWritesBesideOldMachinesThatWentOn(t *testing.T) {
	t.Parallel()
	for _, later := range []int{0, 400} {
		playUnwatched(t, growingLayout(), func(w *world) {
			founders := w.memberNodes()
			partition, goBack := w.growAndWrite()
			heal := w.isolate(euNorth, bothWays)
			w.watch.rivalry = true
			goBack(true)
			w.run(10 * second)
			for range later {
				w.wait(w.write(w.gateway(usWest), partition))
			}
			w.receipts = nil // which are of two histories
			heal()
			stopped := w.runAmidExits(3 * second)
			w.expect(len(stopped) == len(founders), "only %v have stopped", names(stopped))

			for _, p := range founders {
				p.file = nil
			}
			for _, restart := range []func(){w.kill(founders...), func() { w.reboot(w.nodesIn(euNorth)...)() }} {
				restart()
				w.run(20 * second)
				for _, p := range w.nodesIn(euNorth) {
					has := p.journalIn(p.contents(p.cells()[0]), partition).length
					w.expect(has == 1, "%s has %d writes", p.node.Name, has)
				}
			}
		})
	}
}

// It looks like a region that has yet to be added.
func TestOldDisksWaitForTheFoldersOfAnAddedRegion(t *testing.T) {
	t.Parallel()
	unmountAddedRegion(t)
}

func TestAnyOneMachineOfAnAddedRegionShowsThatItHasServed(t *testing.T) {
	t.Parallel()
	unmountAddedRegion(t, 0, 1)
}

// unmountAddedRegion also gives some of its nodes new machines, until their folders are back.
func unmountAddedRegion(t *testing.T, replaced ...int) {
	playUnwatched(t, growingLayout(), func(w *world) {
		partition, goBack := w.growAndWrite()
		m := w.unattendedMounts()
		for _, p := range w.nodesIn(euNorth) { // the others' have gone back with their disks
			p.roster = marks.NewRoster(func() time.Time { return time.Unix(0, int64(w.now)) })
		}
		w.kill(w.nodesIn(euNorth)...)()
		m.settle()
		restart := all(w.reboot(w.in(euNorth)...), m.swap(w.nodesIn(euNorth)...))
		notes := map[*process]*marks.Roster{}
		for _, i := range replaced {
			p := w.nodesIn(euNorth)[i]
			notes[p], p.roster = p.roster, nil
		}
		restart()
		goBack(false)
		w.run(10 * second)
		w.expectNothingOld(partition)
		restart = m.swap(w.nodesIn(euNorth)...)
		for p, note := range notes {
			p.roster = note
		}
		restart()
		w.expectNext(usWest, partition, 1)
	})
}

func TestStatusSuspectsTheVolumesOfAnAddedRegionThatGivesNoAnswer(t *testing.T) {
	t.Parallel()
	playUnwatched(t, growingLayout(), func(w *world) {
		w.growAndWrite()
		s := &past{mounts: w.unattendedMounts()}
		w.giveRosters()
		w.kill(w.nodes()...)()
		s.settle()
		w.kill(others(w.processes, w.nodes()...)...)
		s.boot((*process).emptied, w.nodes()...)
		w.run(8 * second)
		waiting := w.leader(usWest).cells()[0].Status().Waiting
		w.expect(strings.Contains(waiting, "volumes may not be mounted"), "status says: %s", waiting)
	})
}
