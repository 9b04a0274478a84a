package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/history"
)

func TestNoMoveLeavesALaneWithOnePossiblePartner(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		user, neighbour := w.homed(usWest, "user"), w.homed(usEast, "neighbour")
		feedWest, feedNorth := w.starve(euWest, usWest), w.starve(euNorth, usWest)
		w.wait(w.move(w.gateway(usWest), user, usEast))
		w.must(w.write(w.gateway(usEast), user))
		w.pin(w.homed(usWest, "native"), usWest) // which is no move
		restart := w.kill(w.nodesIn(usWest)...)
		for range 20 {
			w.must(w.write(w.gateway(usEast), neighbour))
		}
		feedWest()
		feedNorth()
		restart()
	})
}

func TestNobodyMovesOnToARegionThatIsFarFromTheirLastMove(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		user := w.homed(usWest, "user")
		feed := w.starve(euNorth, usWest)
		w.pin(user, euWest)
		w.run(second)
		w.expect(w.wait(w.move(w.gateway(euWest), user, euNorth)).Outcome == history.Refused, "the move was not refused")
		w.must(w.move(w.gateway(euWest), w.homed(euWest, "native"), euNorth))
		w.must(w.write(w.gateway(euWest), user))
		feed()
		w.run(3 * second)
		w.must(w.move(w.gateway(euWest), user, euNorth))
	})
}
