package sim

import (
	"testing"
)

// A loadInDoubt is a recovery of us-east that has just loaded a copy, with a partition's second write.
type loadInDoubt struct {
	partition string
	// The loaders were emptied. The third member is down, with a log that is better, and lacks the write.
	loaders, rest []*process
	third         func()
	// restore puts back disks from before that write.
	restore func(...*process) func()
}

func (w *world) loadInDoubt() (l loadInDoubt) {
	east := w.nodesIn(usEast)
	l.partition, l.loaders, l.rest = w.homed(usWest, "user"), east[1:], others(w.nodes(), east...)
	w.unattended, w.watch.stopped = true, true
	w.must(w.write(w.gateway(usWest), l.partition))
	w.run(3 * second)
	l.restore, l.third = w.backUp(), w.reboot(east[0])
	refill := w.wipe(l.loaders...)
	w.run(3 * second)
	w.expectNext(usWest, l.partition, 1)
	w.stock(usWest, usWest, "new", 100, 200, 10*millisecond)
	w.run(10 * second)
	refill()
	w.until("the load's end", func() bool { return w.coverage["loaded a copy of the data"] > 0 })
	w.expect(w.coverage["the cell has recovered"] == 0, "the recovery has ended")
	return l
}

func threeCrampedRegions() layout {
	l := crampedLayout()
	l.regions = 3
	return l
}

// All lose power, the other regions go back to old disks, and the third member returns.
func TestACopyThatWasLoadedInDoubtHoldsItsWrites(t *testing.T) {
	t.Parallel()
	playOn(t, threeCrampedRegions(), scriptSeeds, func(w *world) {
		l := w.loadInDoubt()
		all(w.reboot(w.nodes()...), l.restore(l.rest...), l.third)()
		w.giveUpFolders(l.partition, l.loaders...)
		w.expectNext(usWest, l.partition, 2)
	})
}

// One loader is back on its old disk too, so that any two members have a log that is better than the other loader's.
// The power may fail again at any moment of the load from that one.
func TestACellLoadsTheCopyThatOnlyItsOutrankedMemberHas(t *testing.T) {
	t.Parallel()
	first, last := flaggedSeeds(t, 4)
	for seed := first; seed <= last; seed++ {
		playSeed(t, threeCrampedRegions(), seed, func(w *world) {
			l, east := w.loadInDoubt(), w.nodesIn(usEast)
			all(w.reboot(w.nodes()...), l.restore(l.rest...), l.restore(l.loaders[1]), l.third)()
			w.until("the load", func() bool {
				return w.coverage["a member has loaded writes that no region has, so loading its data"] > 0
			})
			if w.run(w.between(0, 400*millisecond)); seed > 1 {
				pick(w.random, stops...)(w, pick(w.random, w.nodes(), east, l.rest)...)()
			}
			w.giveUpFolders(l.partition, l.loaders...)
			w.expectNext(usWest, l.partition, 2)
		})
	}
}

// outrankForGood is the same, but that old disk is late. The leader then has to rebuild the other loader before it can commit anything.
func (w *world) outrankForGood(l loadInDoubt) (latest func(...*process) func()) {
	holder, other := l.loaders[0], l.loaders[1]
	reboot := w.reboot(others(w.nodes(), other)...)
	w.reboot(other)
	latest = w.backUp()
	late := l.restore(other)
	all(reboot, l.restore(l.rest...), l.third)()
	w.run(10 * second)
	late()
	w.run(15 * second)
	w.expectWait(usWest, l.partition, "writes that "+holder.node.Name+" had copied")
	w.expect(len(holder.givenUp()) > 0, "the copy was not set aside")
	w.reboot(w.nodes()...)()
	w.run(15 * second)
	w.expectWait(usWest, l.partition, "writes that "+holder.node.Name+" had copied")
	return latest
}

func TestACopyThatCannotPrevailIsAwaited(t *testing.T) {
	t.Parallel()
	playOn(t, threeCrampedRegions(), scriptSeeds, func(w *world) {
		l := w.loadInDoubt()
		w.outrankForGood(l)(l.rest...)()
		w.giveUpFolders(l.partition, l.loaders...)
		w.expectNext(usWest, l.partition, 2)
	})
}

func TestAnOrderGivesUpSuchACopy(t *testing.T) {
	t.Parallel()
	w := newWorld(newRandom(0), threeCrampedRegions(), flaggedTrace())
	if err := w.attempt(func() {
		w.await(recoveryTime, w.unsettled)
		clear(w.coverage)
		l := w.loadInDoubt()
		w.outrankForGood(l)
		w.expect(w.receipts[0].partition == l.partition, "the first receipt is of %s", w.receipts[0].partition)
		w.receipts = w.receipts[:1] // as the order gives up the writes that the old disks lack
		w.declareLost(l.loaders[0])
		w.giveUpFolders(l.partition, l.loaders[1])
		w.expectNext(usWest, l.partition, 1)
		w.reboot(w.nodes()...)()
		w.expectNext(usWest, l.partition, 2)
	}); err != nil {
		t.Fatal(err)
	}
}

// Each of the three cells is in doubt, and the other two have all that the copy has.
func TestACopyThatOthersHaveTooHoldsUpNoRecovery(t *testing.T) {
	t.Parallel()
	playOn(t, threeCrampedRegions(), scriptSeeds, func(w *world) {
		l := w.loadInDoubt()
		all(w.reboot(w.nodes()...), l.restore(l.loaders[:w.random.IntN(2)]...), l.third)()
		w.giveUpFolders(l.partition, l.loaders...)
		w.expectNext(usWest, l.partition, 2)
	})
}
