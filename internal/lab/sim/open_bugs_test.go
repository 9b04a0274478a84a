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
	newWorld(newRandom(0), l, flaggedTrace()).playBug(t, bug, complaint, script)
}

func (w *world) playBug(t *testing.T, bug, complaint string, script func(w *world)) {
	t.Helper()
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

// The entry takes 12 s to cross.
func TestTakeoverOverVerySlowLinksNeverStalls(t *testing.T) {
	t.Parallel()
	l := roomyLayout()
	l.regions = 4
	playBug(t, "takeover-stalls-on-slow-links", l, "no write is taken", func(w *world) {
		took := w.takeOverSlowly(20_000, 240<<10)
		w.expect(took < 20*second, "no write is taken for %v", took)
	})
}
