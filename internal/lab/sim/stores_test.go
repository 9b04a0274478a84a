package sim

import "testing"

// The only sound region changed its leader during the copy, and was not asked again for half a minute.
func TestDamagedCellSoonAsksItsSourceAgain(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.regions = 2
	playOn(t, l, scriptSeeds, func(w *world) {
		w.stock(usWest, usWest, "old", 100, 2000, 10*millisecond)
		w.run(10 * second)
		for _, p := range w.nodesIn(usWest) {
			w.spoiling, p.folder.spoiled = true, p.model().store.Spoil(20)
			p.scrub()
		}
		w.until("the copy", func() bool {
			running := copies(w.nodesIn(usWest)...)
			return w.leader(usWest).loading() && len(running) > 0 && running[0].Bytes > 0
		})
		w.kill(w.leader(usEast))()
		w.await(20*second, func() string { return w.unready(w.nodesIn(usWest)) })
	})
}
