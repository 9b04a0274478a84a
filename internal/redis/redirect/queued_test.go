package redirect

import (
	"math/rand/v2"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func TestAWaitEndsSoonAfterWhatWasQueuedAtFirstAndNeverBefore(t *testing.T) {
	const maxBacklog = 100
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 1))
		var epochs Epochs
		var begun, end uint64
		report := func() []topology.Redirect {
			begun = min(end, begun+random.Uint64N(10))
			end = max(end, begun+1+random.Uint64N(maxBacklog))
			return []topology.Redirect{Queued(7, epochs.Of(begun, end))}
		}
		for range random.IntN(50) { // for other waits
			report()
		}
		wait, first := NewWait(report(), 7, 0), end
		for len(wait.Earlier(report(), 7)) > 0 {
			if begun > first+2*maxBacklog {
				t.Fatalf("seed %d: it still waits at %d, for %d", seed, begun, first)
			}
		}
		if begun < first {
			t.Fatalf("seed %d: it has ended at %d, before %d", seed, begun, first)
		}
	}
}
