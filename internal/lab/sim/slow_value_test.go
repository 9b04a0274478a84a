package sim

import (
	"testing"
	"time"
)

// The value needs 70 s to cross, and both ends give up after a minute without progress.
func TestCopyNeverPassesASlowValue(t *testing.T) {
	t.Parallel()
	l := roomyLayout()
	l.segmentBytes, l.keptSegments = 4<<10, 2
	playOn(t, l, 1, func(w *world) {
		w.must(w.writeLarge(w.gateway(usWest), w.homed(usWest, "photo"), 8*megabyte))
		w.populate(1500)
		w.run(8 * second)
		w.populate(500)
		w.run(4 * second)
		back := w.wipe(w.nodesIn(euNorth)...)
		for from := range euNorth {
			w.throttle(from, euNorth, 120_000)
		}
		back()
		w.run(second)
		w.await(10*time.Minute, func() string { return w.unready(w.nodesIn(euNorth)) })
	})
}
