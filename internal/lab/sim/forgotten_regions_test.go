package sim

import (
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/lab/history"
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

func TestOldDisksWithTheirOldFilesWaitForAnAddedRegion(t *testing.T) {
	t.Parallel()
	playBug(t, "old-disks-with-an-old-topology", growingLayout(), "the old disks went on", func(w *world) {
		founders, restore, file := w.memberNodes(), w.backUp(), w.gateway(usWest).file
		w.carryOut(adding(euNorth))
		w.await(recoveryTime, w.unsettled)
		partition := w.homed(usWest, "user")
		w.expectNext(usWest, partition, 0)
		w.run(second)

		w.isolate(euNorth, bothWays)
		restart := all(w.reboot(w.outside(euNorth)...), restore(founders...))
		for _, p := range w.outside(euNorth) {
			p.file = file
		}
		restart()
		w.run(10 * second)
		w.expect(w.wait(w.write(w.gateway(usWest), partition)).Outcome != history.OK, "the old disks went on without the last write")
	})
}
