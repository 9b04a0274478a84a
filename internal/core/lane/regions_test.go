package lane

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/membership"
)

// hear tells a cell that region 3, which all these tests are about, has reached some stages.
func (c *testCell) hear(stages ...membership.Stage) {
	for _, stage := range stages {
		c.replicator.hearStages(c.replicator.membership.With(3, stage))
	}
}

func (c *testCell) stage() membership.Stage { return c.replicator.membership.Stage(3) }

// runTo stops as the first cell takes the step, before any has committed it.
func (s *shard) runTo(stage membership.Stage) {
	s.t.Helper()
	reached := func(c *testCell) bool { return c.stage() == stage }
	for end := s.now + 10*time.Second; !slices.ContainsFunc(s.cells, reached); s.run(10 * time.Millisecond) {
		if s.now > end {
			s.t.Fatalf("the region is not %v", stage)
		}
	}
}

func TestAChangeWaitsForEveryCellToCommitIt(t *testing.T) {
	for added, stages := range [][3]membership.Stage{
		{membership.Draining, membership.Barred, membership.Removed}, {membership.Copying, membership.Counted, membership.Member},
	} {
		s := newShardWithout(t, added)
		slow := s.cells[1]
		s.cells[0].hear(stages[0])
		s.runTo(stages[1])
		slow.stalled = true
		if s.run(5 * time.Second); s.cells[0].stage() != stages[1] {
			t.Fatalf("the region is %v, while a cell has committed only that it is %v", s.cells[0].stage(), slow.state.Membership.Stage(3))
		}
		slow.stalled = false
		s.runTo(stages[2])
	}
}

func TestNothingIsConfirmedWithABarredRegionThatDoesNotKnowIt(t *testing.T) {
	s := newShard(t)
	knowing, barred := s.cells[0], s.cells[3]
	s.lose = func(m letter) bool {
		if m.involves(0) && m.involves(3) {
			m.lineages.Membership = 0
			s.mail = append(s.mail, m)
		}
		return true
	}
	s.run(20 * time.Millisecond)
	knowing.hear(membership.Draining, membership.Barred)
	for _, c := range []*testCell{knowing, barred} {
		c.replicator.Append(ID(c.region), Vector{}, []byte("write"), 0b1001)
	}
	s.run(leaseTime)
	for _, c := range []*testCell{knowing, barred} {
		if log := &c.state.Logs[c.region]; log.Final == log.last || c.replicator.Leased(ID(c.region)) {
			t.Errorf("cell %d has a lease, or its write is final: %v", c.region, log)
		}
	}
}

func TestANewMemberLearnsOfTakeoversThatDidNotCountIt(t *testing.T) {
	s := newShardWithout(t, 1)
	owner, joiner := s.cells[0], s.cells[3]
	owner.hear(membership.Copying)
	s.run(time.Second)
	s.lose = func(m letter) bool { return !m.involves(0) || !m.involves(3) }
	s.run(20 * time.Millisecond)
	rival := &Seal{Epoch: owner.log().Promised.Next(1)}
	s.cells[1].Propose(rival)
	s.cells[2].Propose(rival)

	owner.hear(membership.Counted, membership.Member)
	s.run(200 * time.Millisecond)
	owner.write("fenced")
	if s.run(500 * time.Millisecond); owner.log().Final == owner.log().last {
		t.Fatal("the new member confirmed a write under a sealed epoch")
	}
	s.lose = nil
	if s.run(3 * time.Second); !joiner.replicator.Votes() || joiner.log().Promised < rival.Epoch {
		t.Fatalf("the new member has not joined with the seal: %v", joiner.log())
	}
}

// A cell that has forgotten its promise would not learn of it again, as no recovery asks a removed region.
func TestABidderThatIsBarredGivesUp(t *testing.T) {
	s := newShard(t)
	s.lose = func(m letter) bool { return m.involves(2) || m.from != 3 && is[*Prepare](m) }
	bidder := s.cells[3]
	for !bidder.replicator.Bidding() {
		s.run(10 * time.Millisecond)
	}
	s.lose = func(m letter) bool { return m.involves(2) || m.to == 3 && !is[*Promise](m) }
	s.cells[0].hear(membership.Draining, membership.Barred)
	if s.run(200 * time.Millisecond); bidder.state.Logs[2].Last().Epoch.Owner() == 3 {
		t.Fatal("it has taken the lane over, with a promise from a cell that had barred it")
	}
}

// It may have been removed since, and no later recovery would then learn of the generation that it had recorded.
func TestABarredRegionIsNoWitnessToAVouch(t *testing.T) {
	s := newShard(t)
	c := s.cells[0]
	s.lose = func(m letter) bool { return !m.involves(0) || !m.involves(3) }
	c.hear(membership.Draining, membership.Barred)
	s.run(100 * time.Millisecond)
	c.reform()
	c.replicator.Vouch()
	if s.run(3 * time.Second); !c.replicator.InDoubt() {
		t.Fatal("the cell went on in a generation that only a barred region has recorded")
	}
	s.lose = func(m letter) bool { return m.involves(2) }
	if s.run(time.Second); c.replicator.InDoubt() {
		t.Fatal("a voter's record was not enough")
	}
}

// The other two still count it, and would lack a quorum.
func TestARemovedRegionSaysSoIfItAloneKnows(t *testing.T) {
	s := newShard(t)
	s.cells[0].hear(membership.Draining)
	s.runTo(membership.Barred)
	s.run(500 * time.Millisecond)
	s.lose = func(m letter) bool { return m.involves(0) }
	s.cells[3].hear(membership.Removed)
	if s.run(5 * time.Second); s.cells[1].replicator.Tenure(0) == 0 {
		t.Fatal("the region that took the last step, and died, has not been taken over")
	}
}
