package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// handOverIn has a region's leaders give their cells to other members.
func (w *world) handOverIn(region topology.Region) {
	if l := w.leader(region).life; l != nil {
		l.do(func() {
			l.Post(func() {
				for _, c := range l.cells() {
					c.Group().Resign()
				}
			})
		})
	}
}

func longest(requests []*request) (wait time.Duration) {
	for _, r := range requests {
		wait = max(wait, r.End-r.Start)
	}
	return wait
}

func TestAHandoverHoldsReadsUpForMilliseconds(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 10, func(w *world) {
		w.run(4 * second)
		old := w.leader(usEast)
		var reads, homeWrites, othersWrites, partnersWrites []*request
		for i := range 200 {
			if i == 50 {
				w.handOverIn(usEast)
			}
			for _, via := range []*process{w.gateway(usEast), old} {
				reads = append(reads, w.read(via, w.homed(topology.Region(i%w.regions), "reader"), history.Session))
				homeWrites = append(homeWrites, w.write(via, w.homed(usEast, via.node.Name)))
				othersWrites = append(othersWrites, w.write(via, w.homed(usEast, fmt.Sprint(via.node.Name, "-", i%50))))
			}
			partnersWrites = append(partnersWrites, w.write(w.gateway(usWest), w.homed(usWest, "user")))
			w.run(w.between(2*millisecond, 6*millisecond))
		}
		for _, requests := range [][]*request{reads, homeWrites, othersWrites, partnersWrites} {
			for _, r := range requests {
				w.must(r)
			}
		}
		t.Logf("the longest read took %v, home write %v, and write that this region confirms %v", longest(reads), longest(homeWrites), longest(partnersWrites))
		w.expect(w.leader(usEast) != old, "the lead has not moved")
		w.expect(longest(reads) < 10*millisecond, "a read was held up")
		w.expect(longest(partnersWrites) < 80*millisecond, "another region's write was held up")
		t.Logf("a user with no write under way waited %v", longest(othersWrites))
		w.expect(longest(othersWrites) < 80*millisecond, "a write waited for the opening")
		w.expect(longest(homeWrites) < 140*millisecond, "a write took over two round trips") // one opens the new tenure
	})
}

// Callers are answered by former leaders and through other regions, while leads change hands several times a second.
func TestHandoversAmidCutsAndSuspensions(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 2, func(w *world) {
		load := w.startWorkload(10*millisecond, 0.02)
		for range 60 {
			region := topology.Region(w.random.IntN(2))
			w.handOverIn(region)
			w.run(w.between(0, 3*millisecond))
			switch victim := pick(w.random, w.nodesIn(region)...); w.random.IntN(12) {
			case 0:
				w.after(w.between(0, second), w.pause(victim))
			case 1:
				w.after(w.between(0, 2*second), w.cut([]*process{w.gateway(region)}, pick(w.random, inward, bothWays), w.nodesIn(region)))
			case 2:
				w.after(w.between(0, 2*second), w.suspend(bootClock, victim))
			}
			w.run(w.between(0, 300*millisecond))
		}
		load.stopped = true
		w.expectSeen("going on from the last leader's proofs of freshness")
	})
}

func TestAHandoverJustBeforeItsRegionIsCutOff(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), scriptSeeds, func(w *world) {
		w.run(4 * second)
		var heal func()
		for i := range 60 {
			if w.write(pick(w.random, w.in(usEast)...), w.homed(usEast, fmt.Sprint("user", i%40))); i == 30 {
				heal = w.isolate(usEast, outward)
				w.handOverIn(usEast)
			}
			w.run(w.between(0, 3*millisecond))
		}
		w.until("a takeover", func() bool { return w.coverage[takeover] > 0 })
		heal()
		w.run(2 * second)
		w.expectSeen("taking back the writes behind an opening that was replaced")
	})
}
