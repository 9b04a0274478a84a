package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/history"
)

// longestGap returns the longest time in which no write was confirmed.
func (p *prober) longestGap() (longest time.Duration) {
	var last time.Duration
	for _, r := range p.requests {
		if r.Kind == history.Write && r.Outcome == history.OK {
			if last != 0 {
				longest = max(longest, r.End-last)
			}
			last = max(last, r.End)
		}
	}
	return longest
}

// A takeover needs three commits in a row, and was begun again if two of those took a second.
func TestALaneGoesBackOverSlowDisks(t *testing.T) {
	t.Parallel()
	for _, disk := range []time.Duration{300 * millisecond, 500 * millisecond} {
		t.Run(fmt.Sprint(disk), func(t *testing.T) {
			t.Parallel()
			play(t, func(w *world) {
				user := w.homed(usWest, "user")
				back := w.kill(w.nodesIn(usWest)...)
				w.run(3 * second)
				back()
				w.run(2 * second)
				var cures []func()
				for _, p := range w.nodes() {
					cures = append(cures, w.slow(p, slowness{disk: disk}))
				}
				clear(w.coverage)
				p := w.probe(w.gateway(usEast), user, false)
				w.run(20 * second)
				all(cures...)()
				w.run(3 * second)
				w.stop(p)
				abandoned, gap := w.coverage["abandoning a takeover after sealing"], p.longestGap()
				w.expect(w.coverage[takeover] == 1 && abandoned == 0 && gap < 3500*millisecond,
					"no write was confirmed for %v, with %d takeovers and %d abandoned", gap, w.coverage[takeover], abandoned)
			})
		})
	}
}
