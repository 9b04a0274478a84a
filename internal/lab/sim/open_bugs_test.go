package sim

import (
	"fmt"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/storage/headroom"
	"github.com/homestead-db/homestead/internal/storage/store"
	"slices"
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

// The disk has room for 20 keys. It is given 40, which are then deleted.
func TestADiskThatWasTooSmallCatchesUpOnceTheDataFits(t *testing.T) {
	t.Parallel()
	playBug(t, "small-disk-stays-aside", referenceLayout(), "has not caught up", func(w *world) {
		name, via := w.homed(usWest, "user"), w.gateway(usWest)
		small := others(w.nodesIn(usEast), w.leader(usEast))[0]
		keys := func() (n int) {
			data, _ := small.cells()[0].Snapshot()
			defer data.Close()
			err := data.Walk(partition.Slot([]byte(name)), store.Records, nil, func(key, _ []byte) bool {
				if !partition.IsFloor(key) {
					n++
				}
				return true
			})
			w.expect(err == nil, "%v", err)
			return n
		}
		w.repeatedly(func() {
			if small.room = headroom.Ample; keys() > 20 {
				small.room = headroom.Exhausted
			}
		})
		for _, words := range [][]string{{"SET", "1"}, {"DEL"}} {
			for i := range 40 {
				key := fmt.Sprintf("%d{%s}", i, name)
				reply := w.runCommand(via, []byte(name), partition.Slot([]byte(name)), slices.Insert(slices.Clone(words), 1, key)...)
				w.expect(reply == "+OK\r\n" || reply == ":1\r\n", "%s gave %q", words[0], reply)
				w.run(100 * millisecond)
			}
		}
		w.run(60 * second)
		w.expect(keys() == 0, "%s has not caught up, although no data is left", small.node.Name)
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
