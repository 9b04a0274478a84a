package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/health"
	"github.com/homestead-db/homestead/internal/lab/slow"
)

// stallFor has each lead of a region take some of a processor, on machines that stall.
func (w *world) stallFor(span time.Duration, shares ...float64) {
	defer w.stallAll(w.nodesIn(usEast), w.random.Uint64(), shares...)()
	w.toilFor(span, usEast, 0.02, func(p *process) health.Supply { return p.life.supply })
}

func TestLeadsLeaveTheMachineThatStallsMostAndStayAway(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for _, leads := range []int{1, 4, 8} {
		l := wideLayout(3, 3*leads)
		l.regions = 2
		playOn(t, l, 1, func(w *world) {
			w.run(10 * second)
			clear(w.coverage)
			w.stallFor(16*second, 0.02, 0.05, 0.2)
			w.expect(w.leads(usEast)[2] == 0 && slices.Max(w.leads(usEast)) <= leads+(leads+1)/2, "the leads are %v", w.leads(usEast))
			w.stallFor(45*second, 0.02, 0.05, 0.2)
			w.expect(w.coverage[handover] == leads, "%d handovers for %d leads", w.coverage[handover], leads)
			w.run(20 * second)
			w.expect(slices.Max(w.leads(usEast)) == leads, "once all are quiet, the leads are %v", w.leads(usEast))
		})
	}
}

func TestNoLeadMovesAmongMachinesThatStallAlike(t *testing.T) {
	t.Parallel()
	l := wideLayout(6, 12)
	l.regions = 2
	playOn(t, l, 1, func(w *world) {
		w.run(10 * second)
		clear(w.coverage)
		for _, share := range []float64{0.02, 0.075, 0.2, 0.075} {
			w.stallFor(30*second, share)
			w.expect(w.coverage[handover] == 0, "%d handovers as all stall for %v of the time", w.coverage[handover], share)
		}
	})
}

func TestIdleLeadsStayOnAMachineThatStalls(t *testing.T) {
	t.Parallel()
	l := wideLayout(3, 6)
	l.regions = 2
	playOn(t, l, 1, func(w *world) {
		w.run(10 * second)
		clear(w.coverage)
		defer w.stallAll(w.nodesIn(usEast), w.random.Uint64(), 0.02, 0.05, 0.2)()
		w.run(30 * second)
		w.expect(w.coverage[handover] == 0, "%d handovers", w.coverage[handover])
	})
}
