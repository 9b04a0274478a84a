package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/history"
)

const manyAttempts = 10_000 * topology.MaxRegions

// skipAttempts leaves replicas as that many failed takeovers of us-west's lane would.
func skipAttempts(nodes []*process) {
	for _, p := range nodes {
		p.cells()[0].Lanes().Logs[usWest].Promised += manyAttempts
	}
}

// Two regions make more attempts at a takeover than a leap passes over, while the third is cut off. Their folders are then
// declared lost, and some return after later writes.
func TestEpochsFarAheadThatWereGivenUpOutrankNobody(t *testing.T) {
	t.Parallel()
	for i := range 20 {
		lost, returning, power, newMachines := 3-i/12, 1+i/4%3, i&1 != 0, i&2 != 0
		t.Run(fmt.Sprintf("%d of %d in each region, power cut %t, new machines %t", returning, lost, power, newMachines), func(t *testing.T) {
			t.Parallel()
			l := referenceLayout()
			l.regions, l.limits.CheckpointInterval = 3, second
			playPastSeed(t, l, uint64(i), func(s *past) {
				east, far := s.nodesIn(usEast), s.nodesIn(euWest)
				heal, pair := all(s.isolate(usWest, bothWays), s.kill(slices.Concat(east[lost:], far[lost:])...)), slices.Concat(east[:lost], far[:lost])
				skipAttempts(pair)
				s.run(8 * second)
				s.expect(east[0].cells()[0].Lanes().Logs[usWest].Last().Epoch > manyAttempts, "the lane was not taken over")
				s.watch.stopped, s.receipts = true, nil
				fresh := (*process).emptied
				if newMachines {
					fresh = s.anew
				}
				old := s.boot(fresh, pair...)
				heal()
				s.obey()
				s.confirm()
				s.receipts = nil
				if s.boot(old, slices.Concat(east[:returning], far[:returning])...); power {
					s.reboot(s.nodes()...)()
				}
				s.obey()
			})
		})
	}
}

// expectNoFewer is for the user whose write was the last, and was confirmed.
func (w *world) expectNoFewer(user string) {
	w.run(8 * second)
	read := w.wait(w.read(w.gateway(usEast), user, history.Session))
	w.expect(read.Outcome == history.Refused || read.ID == w.writes, "old data was served")
}

// No order is given, as the two regions forget those attempts on snapshots that pass for the latest.
func TestEpochsFarAheadThatWereForgottenOutrankNobody(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions = 3
	playOn(t, l, scriptSeeds, forgetManyAttempts)
}

func forgetManyAttempts(w *world) {
	user, pair := w.homed(usWest, "user"), slices.Concat(w.nodesIn(usEast), w.nodesIn(euWest))
	before, heal := w.backUp(), w.isolate(usWest, bothWays)
	skipAttempts(pair)
	w.until("the takeover", func() bool { return w.leader(usEast).cells()[0].Lanes().Logs[usWest].Last().Epoch > manyAttempts })
	w.run(15 * millisecond)
	during := w.backUp()
	all(w.reboot(pair...), before(pair...), heal)()
	w.expectNext(usWest, user, 0)
	all(w.reboot(pair...), during(pair...))()
	w.expectNext(usEast, user, 1)
}

// The whole cluster moves on an order, and later boots on the machines that it has left.
func TestFoldersThatWereGivenUpServeNothingIfAllReturn(t *testing.T) {
	t.Parallel()
	playBug(t, "all-given-up-folders-return", twoRegions(), "old data was served", func(w *world) {
		s := w.newPast()
		old := s.giveUp(func(p *process) site { return s.onNewMachine(p.site()) })
		s.receipts = nil
		s.boot(old, s.nodes()...)
		s.expectNoFewer(s.user)
	})
}

func TestACopyThatCannotPrevailIsServed(t *testing.T) {
	t.Parallel()
	playBug(t, "copy-loaded-in-doubt", threeCrampedRegions(), "the shard still waits", func(w *world) {
		l := w.loadInDoubt()
		w.outrankForGood(l)
		w.expect(w.wait(w.read(w.gateway(usWest), l.partition, history.Session)).Outcome == history.OK, "the shard still waits")
	})
}
