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

// giveUp leaves cell 0 with a confirmed write that the others have gone on without.
func giveUp(t *testing.T) (s *shard, lost *testCell) {
	s = newShard(t)
	lost, partner := s.cells[0], s.cells[1]
	s.lose = func(m letter) bool { return m.from < 2 != (m.to < 2) }
	lost.write("given up")
	s.run(300 * time.Millisecond)
	if lost.log().Final != lost.log().last {
		t.Fatal("the write was not confirmed")
	}

	s.lose = func(m letter) bool { return m.involves(0) }
	partner.wipe()
	s.run(2 * time.Second)
	if err := partner.replicator.DeclareLost(0); err != nil {
		t.Fatal(err)
	}
	s.run(5 * time.Second)
	for range 5 { // so that the new history is the longer, and beacons do not give it away
		partner.write("newer")
	}
	s.run(time.Second)
	s.lose = nil
	return s, lost
}

func TestCellThatWasDeclaredLostEmptiesItself(t *testing.T) {
	s, _ := giveUp(t)
	s.expectApplied("newer newer newer newer newer")
}

func TestCellStopsIfItsFinalEntriesWereOverruled(t *testing.T) {
	s, lost := giveUp(t)
	lost.state.lineages[0].Losses++ // as if the others had forgotten the declaration
	lost.reform()
	returned := &mortalCell{testCell: lost}
	lost.replicator.env = returned
	if s.run(3 * time.Second); !errors.Is(returned.stopped, ErrDiverged) {
		t.Fatalf("the cell stopped with %v", returned.stopped)
	}
}

// Both have rebooted, and the other's conflicting entries may be from folders that an order gave up.
func TestCellInDoubtIsNotStoppedByFoldersThatWereDeclaredLost(t *testing.T) {
	for _, declared := range []Generation{0, 1} {
		s := newShard(t)
		c := s.cells[0]
		c.write("kept")
		s.run(time.Second)
		c.state.lineages[1].Declared = declared
		c.reform()
		mortal, e := &mortalCell{testCell: c}, c.replicator
		e.env, e.peer(1).beacon.InDoubt = mortal, true
		rival := c.log().PointAt(c.log().Final)
		rival.Epoch = rival.Epoch.Leap(1)
		if !e.stopIfOverruled(e.lanes[0], e.peer(1), rival) || (mortal.stopped == nil) != (declared != 0) {
			t.Errorf("with an order in generation %d, the cell stopped with %v", declared, mortal.stopped)
		}
	}
}
