package lane

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func TestCellInDoubtWaitsForEveryOther(t *testing.T) {
	s := newShard(t)
	s.lose = func(m letter) bool { return m.involves(3) }
	c := s.cells[1]
	c.wipe()
	if s.run(10 * time.Second); !c.replicator.InDoubt() {
		t.Fatal("the cell recovered without cell 3")
	}
	s.lose = nil
	if s.run(time.Second); c.replicator.InDoubt() {
		t.Fatal("the cell did not recover")
	}
}

func TestCellInDoubtNeitherAcknowledgesNorConsentsNorGrants(t *testing.T) {
	s := newShard(t)
	s.lose = is[*RecoveryRequest]
	owner, c := s.cells[0], s.cells[1]
	c.reform()
	s.run(2 * time.Second)
	s.lose = func(m letter) bool { return is[*RecoveryRequest](m) || m.from == 0 && m.to != 1 }
	s.sent = nil
	owner.write("unconfirmed")
	s.run(300 * time.Millisecond)
	if owner.log().Final == owner.log().last {
		t.Fatal("the cell confirmed a write")
	}
	for _, b := range said[*Beacon](c) {
		if b.Lanes[0].Granted != 0 {
			t.Fatal("the cell granted a lease")
		}
	}
	if c.replicator.FreshUntil(0) != 0 {
		t.Fatal("the cell would answer reads")
	}
	c.replicator.Receive(2, &Prepare{Epoch: c.log().Promised.Next(2)})
	if s.run(1500 * time.Millisecond); len(said[*Promise](c)) > 0 {
		t.Fatal("the cell consented to a takeover")
	}
}

func TestRecoveryCountsOnlyAnswersToItsOwnNonce(t *testing.T) {
	s := newShard(t)
	c := s.cells[1]
	c.wipe()
	s.run(time.Second)
	earlier := s.sent

	s.lose = is[*RecoveryRequest]
	c.wipe()
	for range 10 {
		for _, m := range earlier {
			if m.to == 1 && is[*Report](m) {
				c.replicator.Receive(m.from, m.body)
			}
		}
		s.run(100 * time.Millisecond)
	}
	if !c.replicator.InDoubt() {
		t.Fatal("the cell recovered on the answers to an earlier start")
	}
}

func TestRecoveredOwnerNeverUsesItsEpochAgain(t *testing.T) {
	s := newShard(t)
	owner := s.cells[0]
	epoch, last := owner.log().Promised, owner.log().Last()
	owner.wipe()
	for owner.replicator.InDoubt() {
		s.run(10 * time.Millisecond)
	}
	// A batch of its former life is still on its way, to whichever cell.
	for _, c := range s.cells[1:] {
		expectAccepted(t, c.state, batch(epoch, last, epoch), false)
	}
	if owner.log().Promised <= epoch {
		t.Fatalf("the owner would resume its epoch: %v", owner.log())
	}
}

func TestRecoveryRenewsAForgottenPromise(t *testing.T) {
	s := newShard(t)
	s.lose = is[*Beacon]
	bidder, c := s.cells[2], s.cells[1]
	epoch := bidder.log().Promised.Next(2)
	expectAccepted(t, bidder.state, &Seal{Epoch: epoch}, true)
	c.wipe()
	for s.run(10 * time.Millisecond); c.replicator.recovery != nil && !c.replicator.recovery.adopting; {
		s.run(10 * time.Millisecond)
	}
	if c.log().Promised < epoch {
		t.Fatalf("the cell may have promised epoch %d, and now has %v", epoch, c.log())
	}
}

func TestRecoveryAdoptsTheHighestLogFinalOrNot(t *testing.T) {
	s := newShard(t)
	owner, c := s.cells[0], s.cells[1]
	// Cell 1 confirms a write to its own caller, and nobody else learns of that.
	s.lose = func(m letter) bool { return m.from == 0 && m.to != 1 || m.from == 1 }
	owner.write("confirmed")
	if s.run(50 * time.Millisecond); c.log().Final != owner.log().last {
		t.Fatalf("cell 1 has not confirmed the write: %v", c.log())
	}
	s.lose = func(m letter) bool { return m.from == 0 && m.to != 1 && is[*Batch](m) }
	c.wipe()
	for c.replicator.InDoubt() {
		s.run(10 * time.Millisecond)
	}
	if !c.has("confirmed") {
		t.Fatalf("the cell recovered without the write: %v", c.log())
	}
}

func TestRecoveryOutlastsAnotherCellsHigherPromise(t *testing.T) {
	s := newShard(t)
	owner, c := s.cells[0], s.cells[1]
	s.lose = func(m letter) bool { return is[*Batch](m) }
	owner.write("tail")
	c.wipe()
	for !c.replicator.recovery.adopting {
		s.run(10 * time.Millisecond)
	}
	recovery := c.replicator.recovery
	s.run(50 * time.Millisecond)
	expectAccepted(t, c.state, &Seal{Epoch: c.log().Promised.Next(2)}, true)
	if s.run(50 * time.Millisecond); c.replicator.recovery != recovery {
		t.Fatal("the recovery began again, so two at once could go on for ever")
	}
	s.lose = nil
	if s.run(time.Second); c.replicator.InDoubt() || !c.has("tail") {
		t.Fatalf("the cell did not recover: %v", c.log())
	}
}

func TestCellShortOfAMemberRecoversFromCellsThatAreNotInDoubt(t *testing.T) {
	s := newShard(t)
	c := s.cells[1]
	c.absent = []topology.NodeID{7}
	c.wipe()
	if s.run(time.Second); c.replicator.InDoubt() {
		t.Fatal("the cell waits for a member that cannot be a write's only holder")
	}
}

func TestCellsInDoubtWaitForAMemberOfEither(t *testing.T) {
	s := newShard(t)
	short, other := s.cells[1], s.cells[2]
	short.absent = []topology.NodeID{7}
	short.wipe()
	other.wipe()
	s.run(time.Minute)
	for _, c := range []*testCell{short, other} {
		if regions, nodes := c.replicator.Awaited(); !c.replicator.InDoubt() || len(regions) > 0 || !slices.Equal(nodes, short.absent) {
			t.Fatalf("cell %d waits for the regions %v and the nodes %v", c.region, regions, nodes)
		}
	}
	short.replicator.DeclareNodeLost(7)
	if s.run(time.Second); short.replicator.InDoubt() || other.replicator.InDoubt() {
		t.Fatal("the declaration did not end the waits")
	}
}

func TestRegionIsDeclaredLostOnlyIfSilentAndAfterAnyMember(t *testing.T) {
	s := newShard(t)
	s.lose = func(m letter) bool { return m.involves(3) }
	c := s.cells[1]
	c.absent = []topology.NodeID{7}
	c.wipe()
	s.run(2 * time.Second)
	if c.replicator.DeclareLost(3) == nil {
		t.Fatal("a region was declared lost while a member might hold its writes")
	}
	c.replicator.DeclareNodeLost(7)
	if s.run(time.Second); c.replicator.DeclareLost(2) == nil || c.replicator.DeclareLost(1) == nil {
		t.Fatal("a live region was declared lost")
	}
	if err := c.replicator.DeclareLost(3); err != nil {
		t.Fatal(err)
	}
	if s.run(time.Second); c.replicator.InDoubt() {
		t.Fatal("the declarations did not end the wait")
	}
}

// Its members went back to their last generation, after the others had heard of the next.
func TestSupersededCellTakesNoWriteAsFinal(t *testing.T) {
	s := newShard(t)
	owner, c := s.cells[0], s.cells[1]
	expectAccepted(t, owner.state, &Recovered{1, Lineage{RecoveryGeneration: c.generation + 1}}, true)
	s.lose = func(m letter) bool { return m.from == 0 && m.to != 1 || m.from == 1 }
	owner.write("unconfirmed")
	if s.run(300 * time.Millisecond); c.has("unconfirmed") || !c.replicator.InDoubt() {
		t.Fatalf("the cell has %v (in doubt: %v)", c.log(), c.replicator.InDoubt())
	}
}

// Cell 0 has a write, and reports only after it has passed that on and forgotten it.
func TestRecoveryFindsAWriteThatMovesBetweenTwoReports(t *testing.T) {
	s := newShard(t)
	owner, c := s.cells[0], s.cells[1]
	s.lose = is[*Batch]
	owner.write("moving")
	secondRound := func(m letter) bool {
		request, ok := m.body.(*RecoveryRequest)
		return ok && m.from == 1 && m.to == 0 && len(request.Seals) > 0
	}
	ownersBatch := func(m letter) bool {
		batch, ok := m.body.(*Batch)
		return ok && batch.Lane == 0
	}
	s.lose = func(m letter) bool { return ownersBatch(m) || secondRound(m) }
	c.reform()
	s.run(time.Second)
	s.lose = func(m letter) bool { return ownersBatch(m) && m.to == 1 || secondRound(m) }
	if s.run(3 * time.Second); !s.cells[2].has("moving") || c.has("moving") {
		t.Fatalf("the write has not moved: %v, %v", s.cells[2].log(), c.log())
	}
	owner.wipe()
	s.lose = ownersBatch
	if s.run(time.Second); !c.replicator.InDoubt() {
		t.Fatalf("the cell recovered without the write: %v", c.log())
	}
	s.lose = nil
	if s.run(5 * time.Second); c.replicator.InDoubt() || !c.has("moving") {
		t.Fatalf("the cell did not recover: %v", c.log())
	}
}
