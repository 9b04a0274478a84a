package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/history"
)

// outrankLoadedCopy has two emptied members load a copy with a write, and lose power before their recovery ends. The
// other regions go back to old disks, and the third member returns with a log that is better, and lacks the write.
func (w *world) outrankLoadedCopy() (partition string, loaders []*process) {
	partition, east := w.homed(usWest, "user"), w.nodesIn(usEast)
	w.unattended, w.watch.stopped, loaders = true, true, east[1:]
	w.must(w.write(w.gateway(usWest), partition))
	w.run(3 * second)
	restore, third, refill := w.backUp(), w.reboot(east[0]), w.wipe(loaders...)
	w.run(3 * second)
	w.expectNext(usWest, partition, 1)
	w.stock(usWest, usWest, "new", 100, 200, 10*millisecond)
	w.run(10 * second)
	refill()
	w.until("the load's end", func() bool { return w.coverage["loaded a copy of the data"] > 0 })
	w.expect(w.coverage["the cell has recovered"] == 0, "the recovery has ended")
	rest := others(w.nodes(), east...)
	all(w.reboot(w.nodes()...), restore(rest...), third)()
	w.run(15 * second)
	return partition, loaders
}

func threeCrampedRegions() layout {
	l := crampedLayout()
	l.regions = 3
	return l
}

func TestACopyThatWasLoadedInDoubtHoldsItsWrites(t *testing.T) {
	t.Parallel()
	playBug(t, "fine-print", threeCrampedRegions(), "went on without", func(w *world) {
		partition, loaders := w.outrankLoadedCopy()
		for _, p := range loaders {
			w.expect(len(p.givenUp()) > 0, "%s has not even set its copy aside", p.node.Name)
		}
		next := w.wait(w.write(w.gateway(usWest), partition))
		w.expect(next.Outcome != history.OK || next.Position == 3, "the shard went on without a write that two disks had")
	})
}
