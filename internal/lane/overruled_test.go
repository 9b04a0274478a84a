package lane

import (
	"errors"
	"testing"
	"time"
)

// mortalCell notes that it was stopped, which for any other cell fails the test.
type mortalCell struct {
	*testCell
	stopped error
}

func (c *mortalCell) Fail(err error) { c.stopped = err }

func TestCellThatWasDeclaredLostStopsIfItReturnsWithOverruledEntries(t *testing.T) {
	s := newShard(t)
	lost, partner := s.cells[0], s.cells[1]
	s.lose = func(m letter) bool { return m.from < 2 != (m.to < 2) }
	lost.write("given up")
	s.run(300 * time.Millisecond)
	if lost.log().Final != lost.log().last {
		t.Fatal("the write was not confirmed")
	}

	s.lose = func(m letter) bool { return m.involves(0) }
	partner.wipe()
	partner.Propose(&Lost{Region: 0})
	s.run(5 * time.Second)
	for range 5 { // so that the new history is the longer, and beacons do not give it away
		partner.write("newer")
	}
	s.run(time.Second)

	s.lose = nil
	lost.reform()
	returned := &mortalCell{testCell: lost}
	lost.envoy.env = returned
	if s.run(3 * time.Second); !errors.Is(returned.stopped, ErrDiverged) {
		t.Fatalf("the cell stopped with %v", returned.stopped)
	}
}
