package sim

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/host"
)

// A cell in doubt drops every answer that comes after its fetch was given up on.
// The same cell after a crash, which is not in doubt, takes just the time of one crossing.
func TestRecoveryNeverTakesASlowEntry(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ rate, bytes int }{{600_000, 8 * megabyte}, {100_000, megabyte}} {
		t.Run(fmt.Sprint(c.bytes, " bytes at ", c.rate), func(t *testing.T) {
			t.Parallel()
			for name, stop := range map[string]stop{"crashes": (*world).kill, "reboots": (*world).reboot} {
				t.Run(name, func(t *testing.T) {
					playOn(t, roomyLayout(), 1, func(w *world) {
						back := stop(w, w.nodesIn(euNorth)...)
						w.run(3 * second)
						w.must(w.writeLarge(w.gateway(usWest), w.homed(usWest, "photo"), c.bytes))
						w.run(3 * second)
						for from := range euNorth {
							w.throttle(from, euNorth, c.rate)
						}
						back()
						w.run(second)
						t.Log(w.await(5*time.Minute, func() string { return w.unready(w.nodesIn(euNorth)) }))
					})
				})
			}
		})
	}
}

// strandEntry has a region log a large write for a lane that it owns, and send it to no other.
func (w *world) strandEntry(in, of topology.Region, bytes int) (heal func()) {
	w.network.eavesdrop = func(from, _ *process, frame []byte) {
		if from.folder != nil && len(frame) > bytes && heal == nil {
			heal = w.isolate(in, bothWays)
		}
	}
	w.writeLarge(w.gateway(in), w.homed(of, "photo"), bytes)
	w.until("the entry", func() bool { return heal != nil })
	w.run(100 * millisecond)
	return heal
}

// slowCrossings each take longer than any timeout: one entry that is announced as large, and one that is not.
func slowCrossings(t *testing.T, regions int, script func(w *world, rate, bytes int)) {
	l := roomyLayout()
	l.regions = regions
	for _, c := range []struct{ rate, bytes int }{{100_000, 2 * megabyte}, {20_000, 240 << 10}} {
		t.Run(fmt.Sprint(c.bytes, " bytes at ", c.rate), func(t *testing.T) {
			t.Parallel()
			playOn(t, l, 2, func(w *world) {
				script(w, c.rate, c.bytes)
				w.expectSeen("asking whether a slow batch is still on its way")
			})
		})
	}
}

// An entry that is not final is of no use once the attempt that asked for it has been given up.
func TestRecoveryWaitsForASlowEntryThatIsNotFinal(t *testing.T) {
	t.Parallel()
	slowCrossings(t, 2, func(w *world, rate, bytes int) {
		heal := w.strandEntry(usWest, usWest, bytes)
		w.reboot(w.nodesIn(usEast)...)()
		w.run(2 * second)
		w.throttle(usWest, usEast, rate)
		heal()
		w.awaitReady(usEast)
	})
}

func TestTakeoverWaitsForASlowEntryThatIsNotFinal(t *testing.T) {
	t.Parallel()
	slowCrossings(t, 4, func(w *world, rate, bytes int) { w.takeOverSlowly(rate, bytes) })
}

func (w *world) takeOverSlowly(rate, bytes int) (took time.Duration) {
	w.pin(w.homed(usWest, "photo"), usWest)
	back := w.kill(w.nodesIn(usWest)...)
	w.expectNext(usEast, w.homed(usWest, "user"), 0)
	w.kill(w.nodesIn(euNorth)...) // so that the taker needs the stand-in's log
	w.run(second)
	heal := w.strandEntry(usEast, usWest, bytes)
	back()
	w.run(3 * second)
	standIn := w.leader(usEast)
	standIn.ignores = func(e host.Event) bool { // so that it does not take the lane itself
		return strings.Contains(render(reflect.ValueOf(e)), "lane.Promise")
	}
	w.throttleAll(rate)
	heal()
	healed := w.now
	w.expectNext(usEast, w.homed(usWest, "user"), 1)
	standIn.ignores = nil
	return w.now - healed
}

// recoverFromSmallEntries returns how long a rebooted region takes to fetch 600 writes.
func (w *world) recoverFromSmallEntries() time.Duration {
	back := w.reboot(w.nodesIn(usWest)...)
	w.run(3 * second)
	for _, home := range []topology.Region{usEast, euWest, euNorth} {
		w.stock(home, home, "cart", 200, 1<<10, 10*millisecond)
	}
	w.run(3 * second)
	back()
	return w.await(2*recoveryTime, func() string { return w.unready(w.nodesIn(usWest)) })
}

func TestARecoveryFetchesSeveralBatchesInARoundTrip(t *testing.T) {
	t.Parallel()
	const limit = 5 * second
	l := referenceLayout()
	playOn(t, l, 1, func(w *world) {
		took := w.recoverFromSmallEntries()
		w.expect(took < limit, "with whole batches it took %v", took)
	})
	l.limits.BatchBytes = 1 << 10
	playBug(t, "small-batches-slow-a-recovery", l, "with small batches", func(w *world) {
		took := w.recoverFromSmallEntries()
		w.expect(took < limit, "with small batches it took %v", took)
	})
}
