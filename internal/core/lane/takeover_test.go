package lane

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyABatchThatEndsInItsSendersEpochIsFinal(t *testing.T) {
	s := newShard(t)
	s.lose = func(letter) bool { return true }
	s.run(20 * time.Millisecond)
	c, old := s.cells[3], s.cells[3].log().Last()
	taker := old.Epoch.Next(1)

	c.replicator.Receive(1, batch(taker, old, old.Epoch))
	c.commit()
	if c.log().last != old.Position+1 || c.log().Final != old.Position {
		t.Fatalf("after an older epoch's entry, the log is %v", c.log())
	}
	c.replicator.Receive(1, batch(taker, c.log().Last(), taker))
	c.commit()
	if c.log().Final != old.Position+2 {
		t.Fatalf("after the sender's own entry, the log is %v", c.log())
	}
}

func TestSealedOwnerAppendsNothing(t *testing.T) {
	s := newShard(t)
	owner := s.cells[0]
	owner.replicator.Receive(1, &Prepare{Epoch: owner.log().Promised.Next(1)})
	owner.write("too late") // behind the seal in the cell's log, though neither is committed yet
	s.run(10 * time.Millisecond)
	if owner.has("too late") || owner.replicator.Tenure(0) != 0 {
		t.Fatalf("the owner went on: %v", owner.log())
	}
}

func sealingBids(c *testCell) []*Prepare {
	return slices.DeleteFunc(said[*Prepare](c), func(b *Prepare) bool { return b.Epoch == 0 })
}

func TestTakerSealsItselfFirst(t *testing.T) {
	s := newShard(t)
	s.lose = func(m letter) bool { return m.involves(0) }
	taker := s.cells[1]
	taker.stalled = true
	s.run(1500 * time.Millisecond)
	if len(said[*Prepare](taker)) == 0 || len(sealingBids(taker)) > 0 {
		t.Fatalf("before its own seal was durable, the taker asked %d cells for theirs", len(sealingBids(taker)))
	}
	taker.stalled = false
	s.run(200 * time.Millisecond)
	if taker.replicator.Tenure(0) == 0 {
		t.Fatal("the taker did not go on")
	}
}

func TestConsentWaitsForTheSealToBeDurable(t *testing.T) {
	s := newShard(t)
	s.lose = func(m letter) bool { return m.involves(0) }
	c := s.cells[2]
	c.stalled = true
	s.run(1500 * time.Millisecond)
	if len(sealingBids(s.cells[1])) == 0 || slices.ContainsFunc(said[*Promise](c), func(m *Promise) bool { return m.Epoch != 0 }) {
		t.Fatal("the cell consented before its seal was durable, or was not asked")
	}
	if s.cells[1].log().Last().Epoch.Owner() != 0 {
		t.Fatal("two cells were enough for a takeover")
	}
}

func TestConsentWaitsForTheLeaseToEnd(t *testing.T) {
	s := newShard(t)
	s.lose = func(m letter) bool { return m.involves(0) }
	c := s.cells[2]
	c.replicator.Receive(1, &Prepare{Epoch: c.log().Promised.Next(1)})
	for s.cells[0].replicator.Leased(0) {
		if len(said[*Promise](c)) > 0 {
			t.Fatal("the cell consented while the owner still had its lease")
		}
		s.run(10 * time.Millisecond)
	}
}

func TestTakerAdoptsTheHighestLog(t *testing.T) {
	s := newShard(t)
	// Cell 3 confirms the write, and then restarts before it has noted that.
	s.lose = func(m letter) bool { return m.involves(0) }
	s.run(20 * time.Millisecond)
	tail := batch(s.cells[0].log().Promised, s.cells[0].log().Last(), s.cells[0].log().Promised)
	tail.Entries[0].Payload = []byte("confirmed")
	expectAccepted(t, s.cells[3].state, tail, true)

	s.run(2 * time.Second)
	if taker := s.cells[1]; taker.replicator.Tenure(0) == 0 || !taker.has("confirmed") {
		t.Fatalf("the taker's log is %v", taker.log())
	}
}

func TestTakerWritesOnlyOnceItHasAppliedItsOpening(t *testing.T) {
	s := newShard(t)
	s.lose = func(m letter) bool { return m.involves(0) || m.from == 1 && is[*Batch](m) }
	taker := s.cells[1]
	s.run(1500 * time.Millisecond)
	if taker.log().Last().Epoch.Owner() != 1 || taker.replicator.Tenure(0) != 0 {
		t.Fatalf("the taker is open for writes, or never took over: %v", taker.log())
	}
}

func (s *shard) Unfinished() bool { return s.unfinished }

// startLate starts an empty shard, whose last cell takes some time longer to recover.
func startLate(t *testing.T, founding bool, late time.Duration) *shard {
	s := newShard(t)
	s.mail, s.unfinished = nil, founding
	for _, c := range s.cells {
		c.wipe()
	}
	s.run(2 * time.Second)
	past := MayHaveServed
	if founding {
		past = NeverBegun
	}
	s.cells[0].replicator.StartEmpty(past)
	until := s.now + late
	s.lose = func(m letter) bool { return s.now < until && m.to == 3 && is[*Report](m) }
	return s
}

// A new shard's cells recover one after another, and three of them are enough for a takeover. Only a founding waits for the last.
func TestANewLaneIsLeftToItsRegionForAWhile(t *testing.T) {
	for _, founding := range []bool{false, true} {
		for late, want := range map[time.Duration]int{100 * time.Millisecond: 3, 2 * time.Second: 3, time.Minute: 2} {
			s := startLate(t, founding, late)
			if founding && want != 3 {
				s.run(late)
				want = 3
			}
			for end := s.now + 5*time.Second; s.now < end && s.cells[0].state.Logs[3].Final == 0; {
				s.run(10 * time.Millisecond)
			}
			if s.run(100 * time.Millisecond); s.cells[want].replicator.Tenure(3) == 0 {
				t.Errorf("with cell 3 late by %v, and founding %v, cell %d does not own its lane: %v", late, founding, want, &s.cells[0].state.Logs[3])
			}
		}
	}
}

// The cell's last leader may have granted a lease to the next owner, without having committed that one's seal.
func TestAFormerOwnersLateBeaconsFreeNoNewLeaderFromALease(t *testing.T) {
	s := newShard(t)
	s.run(200 * time.Millisecond)
	c, late := s.cells[3], said[*Beacon](s.cells[0])[0]
	s.lose = func(letter) bool { return true }
	s.run(20 * time.Millisecond)
	c.elect()
	sealed := s.clone(late).(*Beacon)
	sealed.Lanes[0].Owning, sealed.Lanes[0].Promised = false, c.log().Promised.Next(1)
	c.replicator.Receive(0, late)
	c.replicator.Receive(0, sealed)
	c.replicator.Receive(2, &Prepare{Epoch: sealed.Lanes[0].Promised.Next(2)})
	if s.run(leaseTime - 20*time.Millisecond); len(said[*Promise](c)) > 0 {
		t.Fatal("the cell consented while the second owner may have had its lease")
	}
	if s.run(100 * time.Millisecond); len(said[*Promise](c)) == 0 {
		t.Fatal("the cell never consented")
	}
}
