package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/history"
)

// The gateway reads through us-east, which has eu-north's writes before us-west's nodes do.
func TestOnlyYoungDataIsHeldForTheLocalCell(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		gateway, busy, idle := w.gateway(usWest), w.homed(euNorth, "busy"), w.homed(euNorth, "idle")
		w.pin(busy, euNorth)
		w.must(w.write(w.gateway(euNorth), idle))
		w.cut([]*process{gateway}, bothWays, w.nodesIn(usWest))
		w.wait(w.read(gateway, idle, history.Session))
		w.run(2 * second)
		old := w.must(w.read(gateway, idle, history.Session))
		w.expect(old.End-old.Start < 400*millisecond, "a read of old data took %v", old.End-old.Start)

		for _, from := range w.outside(usWest) {
			w.stall(from, w.leader(usWest), 500*millisecond)
		}
		write := w.must(w.write(w.gateway(euNorth), busy))
		first := w.must(w.read(gateway, busy, history.Session))
		next := w.must(w.read(w.leader(usWest), busy, history.Session))
		w.expect(first.ID == write.ID && next.ID == write.ID, "the region read %v, and then %v", first.ID, next.ID)
	})
}
