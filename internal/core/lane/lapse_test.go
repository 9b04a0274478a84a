package lane

import (
	"testing"
	"time"
)

func TestTwoRegionsGoOnAfterABlipWhileTheRestAreDark(t *testing.T) {
	s := newShard(t)
	owner := s.cells[0]
	s.lose = func(letter) bool { return true }
	s.run(500 * time.Millisecond)
	owner.stalled = true
	owner.write("before")
	s.run(time.Second)
	if owner.replicator.Tenure(0) != 0 {
		t.Fatal("the tenure has outlasted its lease")
	}
	s.lose = func(m letter) bool { return m.involves(2) || m.involves(3) }
	s.run(time.Second)
	owner.stalled = false
	if s.run(time.Second); owner.replicator.Tenure(0) == 0 || s.cells[1].replicator.Tenure(1) == 0 {
		t.Fatal("a lane has no owner")
	}
	owner.write("after")
	if s.run(time.Second); !s.cells[1].has("before") || !s.cells[1].has("after") || owner.log().Applied != owner.replicator.Head(0) {
		t.Fatalf("the owner has %v", owner.log())
	}
}

func TestACellDoesNotLeaveItsCallsToAStandInThatCannotHearIt(t *testing.T) {
	s := newShard(t)
	s.lose = func(m letter) bool { return m.from == 0 }
	if s.run(8 * time.Second); s.cells[1].replicator.Tenure(0) == 0 || s.cells[0].replicator.Replaced() {
		t.Fatal("the lane has no stand-in, or the cell counts on one that its calls cannot reach")
	}
}
