package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// outliveTheOldHome has a user come to us-east while Europe lacks us-west's lane, and then kills us-west.
func (w *world) outliveTheOldHome(arrive func() (user string)) {
	feed := all(w.starve(euWest, usWest), w.starve(euNorth, usWest))
	w.must(w.write(w.gateway(usEast), arrive()))
	w.pin(w.homed(usWest, "native"), usWest) // which is no move
	restart := w.kill(w.nodesIn(usWest)...)
	for range 20 {
		w.expect(w.wait(w.write(w.gateway(usEast), w.homed(usEast, "neighbour"))).Outcome == history.OK, "a neighbour's write failed")
	}
	feed()
	restart()
}

func TestNoUnaskedMoveLeavesALaneWithOnePossiblePartner(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		w.outliveTheOldHome(func() string {
			user := "new"
			for partition.First(w.cluster, []byte(user), partition.Hash([]byte(user))).Lane.Native() != usWest {
				user += "er"
			}
			w.must(w.write(w.gateway(usEast), user))
			return user
		})
	})
}

func TestAnOrderedMoveLeavesALaneWithAPartner(t *testing.T) {
	t.Parallel()
	playBug(t, "move-stops-the-new-home", referenceLayout(), "a neighbour's write failed", func(w *world) {
		w.outliveTheOldHome(func() string {
			user := w.homed(usWest, "user")
			w.must(w.move(w.gateway(usWest), user, usEast))
			return user
		})
	})
}

func TestAnOrderedMoveTakesOnlyItsTwoRegions(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		user := w.homed(usWest, "user")
		feed := all(w.starve(euWest, usWest), w.starve(euNorth, usWest))
		w.must(w.move(w.gateway(usWest), user, usEast))
		w.must(w.write(w.gateway(usEast), user))
		feed()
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
