package sim

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/health"
)

// Its holders all see at the same moment that a machine is well again, and each that there is room for one more lead.
func TestLeadsComeBackToABusyMachineOneAtATime(t *testing.T) {
	t.Parallel()
	l := wideLayout(3, 12)
	l.regions = 2
	playOn(t, l, 1, func(w *world) {
		w.run(10 * second)
		robbed := w.nodesIn(usEast)[0]
		w.toilFor(20*second, usEast, 0.05, func(p *process) health.Supply {
			if p == robbed {
				return health.Supply{Withheld: 0.5, Taken: 0.7}
			}
			return health.Supply{Taken: 0.4}
		})
		w.expect(len(robbed.led()) == 0, "while one is robbed, the leads are %v", w.leads(usEast))

		const step = 100 * millisecond
		var returns []time.Duration
		for at := step; at <= 25*second; at += step {
			w.toilFor(step, usEast, 0.05, func(*process) health.Supply { return health.Supply{Taken: 0.4} })
			for len(returns) < len(robbed.led()) {
				returns = append(returns, at)
			}
		}
		w.expect(len(returns) == 4, "leads came back at %v", returns)
		for i, at := range returns[1:] {
			w.expect(at-returns[i] >= 3*second, "leads came back at %v", returns)
		}
	})
}
