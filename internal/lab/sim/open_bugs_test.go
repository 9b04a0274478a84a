package sim

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

// playBug plays a script that an open bug ends with a complaint. Any other failure is the test's.
func playBug(t *testing.T, bug string, l layout, complaint string, script func(w *world)) {
	t.Helper()
	w := newWorld(newRandom(0), l, flaggedTrace())
	w.watch.stopped = true
	err := w.attempt(func() {
		w.await(recoveryTime, w.unsettled)
		w.run(1500 * millisecond)
		clear(w.coverage)
		script(w)
	})
	if err != nil && !strings.Contains(err.Error(), complaint) {
		t.Fatal(err)
	}
	knownbug.Expect(t, bug, func(t testing.TB) {
		if err != nil {
			t.Fatal(err)
		}
	})
}

func TestClocksThatAllStoodStillServeNoOldRead(t *testing.T) {
	t.Parallel()
	playBug(t, "clocks-that-stop-or-agree", referenceLayout(), "read missed a write", func(w *world) {
		w.readOnWaking(noClock, nil, usWest, history.Bounded)
	})
}

// About one seed in thirty stalls. Any change to the protocol may alter which, so this looks for one.
func TestTakeoverOverVerySlowLinksNeverStalls(t *testing.T) {
	t.Parallel()
	l := roomyLayout()
	l.regions = 4
	const first = 63 // which stalled when this was written
	knownbug.Expect(t, "takeover-stalls-on-slow-links", func(t testing.TB) {
		for seed := uint64(first); seed < first+400; seed++ {
			w := newWorld(newRandom(seed), l, flaggedTrace())
			if err := w.attempt(func() {
				w.await(recoveryTime, w.unsettled)
				w.run(1500 * millisecond)
				w.takeOverSlowly(20_000, 240<<10)
			}); err != nil && strings.Contains(err.Error(), "no write is taken") {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
	})
}
