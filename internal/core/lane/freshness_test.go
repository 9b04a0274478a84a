package lane

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func (c *testCell) ClosedFrom() topology.Slot { return c.closedFrom }

func TestSlotsAreClosedEverywhereOnlyOnEveryCellsPresentWord(t *testing.T) {
	const earlier, first = 8192, 4096
	s := newShard(t)
	s.run(2 * steadyTime)
	mover, far := s.cells[0], s.cells[3]
	expect := func(want bool, when string) {
		t.Helper()
		if s.run(silenceTime + beaconInterval); mover.replicator.ClosedEverywhere(first) != want {
			t.Errorf("%s, they count as closed: %t", when, !want)
		}
	}
	for _, c := range s.cells[:3] {
		c.closedFrom = first
	}
	expect(false, "while a cell has closed nothing")
	far.closedFrom = earlier
	expect(false, "while it has closed only an earlier split's")
	far.closedFrom = first
	expect(true, "once all have closed them")

	s.lose = func(m letter) bool { return m.involves(far.region) }
	expect(false, "while a cell is silent")
	s.lose = func(letter) bool { return false }
	s.run(2 * steadyTime)
	expect(true, "once it is back")
	far.elect()
	expect(false, "while its leader is new")
}
