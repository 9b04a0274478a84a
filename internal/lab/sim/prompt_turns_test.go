package sim

import "testing"

func TestASlowLeaderHandsOverThoughSomeOfItsTurnsArePrompt(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		sick := w.leader(usEast)
		for range 4 {
			sick.life.busyUntil, sick.life.turnAt = w.now+200*millisecond, 0
			sick.life.Wake(0)
			w.run(200*millisecond + 200*microsecond)
			sick.life.Wake(0)
			w.run(200 * microsecond)
		}
		sick.life.Wake(0)
		w.expect(w.coverage[foundIll] > 0, "it was not found ill")
	})
}
