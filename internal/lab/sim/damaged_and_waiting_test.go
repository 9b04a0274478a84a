package sim

import "testing"

// Of two regions, one has lost its folders, and the other restarts with the same damage in every member.
func TestADamagedCellDoesNotFreezeForARegionThatIsBehindIt(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.regions = 2
	w := newWorld(newRandom(0), l, flaggedTrace())
	if err := w.attempt(func() {
		w.await(recoveryTime, w.unsettled)
		w.stock(usWest, usWest, "old", 50, 200, 10*millisecond)
		w.run(10 * second)
		restartWest, restartEast := w.kill(w.nodesIn(usWest)...), w.wipe(w.nodesIn(usEast)...)
		for _, p := range w.nodesIn(usWest) {
			w.expect(p.model().store.Spoil(20), "nothing was spoiled")
			w.spoiling, w.custody.damage, p.folder.spoiled = true, true, true
		}
		restartWest()
		restartEast()
		w.run(second)
		w.expect(len(readable(w.nodesIn(usWest)...)) == 0, "the damage does not show")
		w.run(10 * second)
		w.expect(w.leader(usWest).cells()[0].Status().Damage != "", "the leader has not found its damage")
		w.expect(w.coverage["no member has sound data, so loading another region's"] == 0, "the cell froze for a region that has no data")
		// The operator gives only the orders that a status names.
		w.expect(w.coverage["going on, on an operator's word that the region has not served from other machines"] > 0, "the damage hides what the cell waits for")
	}); err != nil {
		t.Fatal(err)
	}
}

// Every beacon of the other regions trails what the damaged cell has applied.
func TestADamagedCellIsMendedUnderDenseWrites(t *testing.T) {
	t.Parallel()
	w := newWorld(newRandom(0), crampedLayout(), flaggedTrace())
	if err := w.attempt(func() {
		w.await(recoveryTime, w.unsettled)
		w.stock(usWest, usWest, "old", 50, 200, 10*millisecond)
		w.run(10 * second)
		restart := w.kill(w.nodesIn(usWest)...)
		for _, p := range w.nodesIn(usWest) {
			w.expect(p.model().store.Spoil(20), "nothing was spoiled")
			w.spoiling, w.custody.damage, p.folder.spoiled = true, true, true
		}
		restart()
		w.stock(usEast, usEast, "early", 200, 20, 5*millisecond)
		w.expect(len(readable(w.nodesIn(usWest)...)) == 0, "the damage does not show")
		w.stock(usEast, usEast, "late", 2000, 20, 5*millisecond)
		w.expect(len(readable(w.nodesIn(usWest)...)) == 3, "the cell is not mended while writes go on")
	}); err != nil {
		t.Fatal(err)
	}
}
