package sim

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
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

// The first region restarts after its recovery, and before the second's.
func TestARepeatedFoundingOfTwoRegionsNeedsNoVouch(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions = 2
	w := newWorld(newRandom(0), l, flaggedTrace())
	w.unattended = true
	var repeated *foundingOrder
	if err := w.attempt(func() {
		w.run(100 * millisecond)
		w.found(w.nodes()[0])
		w.until("the first recovery", func() bool { return w.coverage["the cell has recovered"] > 0 })
		heal := w.apart(regions(usWest), bothWays, usEast)
		w.run(second)
		all(w.kill(w.nodes()...), heal)()
		w.run(3 * second)
		repeated = w.outcome(w.found(w.nodes()[0]))
		w.command(usWest, call.Request{Kind: call.Vouch})
		w.mustFound(w.nodes()[0])
		w.expectNext(usEast, w.homed(usEast, "user"), 0)
	}); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "founding-of-two-needs-a-vouch", func(t testing.TB) {
		if repeated.err != nil {
			t.Fatal(repeated.err)
		}
	})
}
