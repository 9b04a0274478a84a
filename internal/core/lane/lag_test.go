package lane

import (
	"strings"
	"testing"
	"time"
)

func TestANewLeaderTakesNoLaggardToBeKeepingUp(t *testing.T) {
	const laggard = 3
	s := newShard(t)
	owner, much := s.cells[0], strings.Repeat("x", 2*farBatchBytes)
	s.lose = func(m letter) bool { return m.to == laggard && is[*Batch](m) }
	owner.write("backlog")
	s.run(2 * time.Second)
	owner.write(much)
	owner.commit()
	owner.elect()
	s.sent = nil
	for range 100 {
		s.run(10 * time.Millisecond)
		if owner.replicator.Tenure(0) == 0 {
			continue
		}
		owner.write("more")
		if owner.replicator.Reach(0, laggard, 0, 0) != ReachesNoHome {
			t.Fatal("a partition could move to the laggard")
		}
	}
	if owner.replicator.Reach(0, 2, 0, 0) != ReachesPartners {
		t.Error("no partition can move to a region that keeps up")
	}
	for _, m := range s.sent {
		if b, ok := m.body.(*Batch); ok && m.to == laggard && b.Lane == 0 && b.Request == 0 {
			t.Fatalf("the laggard was sent %d bytes unasked", b.weight())
		}
	}
}

func TestLargeEntriesHideNoLaggardFromANewLeader(t *testing.T) {
	const laggard = 3
	s := newShard(t)
	owner := s.cells[0]
	s.lose = func(m letter) bool { return m.to == laggard && is[*Batch](m) }
	owner.write("backlog")
	s.run(2 * time.Second)
	owner.elect()
	for range 30 {
		if s.run(100 * time.Millisecond); owner.replicator.Tenure(0) == 0 {
			continue
		}
		owner.write(strings.Repeat("x", LargeBytes))
		if owner.replicator.Reach(0, laggard, 0, 0) != ReachesNoHome {
			t.Fatal("a partition could move to the laggard")
		}
	}
}

func TestANewLeaderWaitsToHearWhoKeepsUp(t *testing.T) {
	s := newShard(t)
	owner := s.cells[0]
	s.lose = func(m letter) bool { return m.to == 0 && m.from > 1 }
	owner.elect()
	s.run(200 * time.Millisecond)
	if got := owner.replicator.Reach(0, 1, 0, 0); got != ReachesHomes {
		t.Errorf("before any third region is heard, the reach is %d", got)
	}
	s.run(time.Second)
	if got := owner.replicator.Reach(0, 1, 0, 0); got != ReachesPartners {
		t.Errorf("with the third regions down, the reach is %d", got)
	}
}
