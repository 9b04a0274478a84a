package sim

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// Beyond the fault model, writes may be lost. But a region that knows one to be final stops
// rather than overwrite it, whether the other history comes by the logs or as a copy.
func TestRegionStopsRatherThanOverwriteAFinalEntry(t *testing.T) {
	t.Parallel()
	for name, writes := range map[string]int{"shorter": 0, "longer": 20, "beyond the logs": 500} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(newRandom(1), crampedLayout(), flaggedTrace())
			w.watch.stopped = true // it would object to the loss
			partition := w.homed(usWest, "user")
			err := w.attempt(func() {
				w.await(recoveryTime, w.unsettled)
				w.expectNext(usWest, partition, 0)
				w.pin(partition, usWest)
				w.run(second)
				restore := w.backUp()
				heal := w.split(usWest, usEast, outward)
				for range 5 {
					w.must(w.write(w.gateway(usWest), partition))
				}
				back := w.kill(w.nodesIn(usWest)...)
				w.reboot(w.nodesIn(usEast)...)
				restore(w.nodesIn(usEast)...)()
				heal()
				w.run(3 * second)
				w.insist(usEast, call.Vouch, 0) // which is not true
				w.expectNext(usEast, partition, 1)
				w.receipts = nil
				for range writes {
					w.write(w.gateway(usEast), partition)
					w.run(5 * millisecond)
				}
				w.run(5 * second)
				back()
				w.run(recoveryTime)
			})
			if err == nil || !strings.Contains(err.Error(), lane.ErrDiverged.Error()) || !strings.Contains(err.Error(), "on us-west") {
				t.Fatalf("us-west did not stop: %v", err)
			}
		})
	}
}
