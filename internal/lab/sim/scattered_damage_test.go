package sim

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

// Every replica has damage, each in another value, so five sound copies of each value are left.
func TestScatteredDamageIsMendedFromTheSoundPieces(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.regions = 2
	w := newWorld(newRandom(0), l, flaggedTrace())
	if err := w.attempt(func() {
		w.await(recoveryTime, w.unsettled)
		w.stock(usWest, usWest, "old", 50, 200, 10*millisecond)
		w.run(10 * second)
		restart := w.kill(w.nodes()...)
		for i, p := range w.nodes() {
			w.expect(p.model().store.Spoil(uint64(20+i)), "nothing was spoiled")
			w.spoiling, w.custody.damage, p.folder.spoiled = true, true, true
		}
		restart()
		w.run(second)
		w.expect(len(readable(w.nodes()...)) == 0, "the damage does not show")
		w.run(time.Minute)
	}); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "scattered-damage", func(t testing.TB) {
		if len(readable(w.nodes()...)) == 0 {
			t.Error("no replica has been mended")
		}
	})
}
