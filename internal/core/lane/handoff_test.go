package lane

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// following returns lane 0's first entry, which follows lane 1's, and that one.
func following() (entry, handoff *Batch) {
	entry, handoff = final(batch(first, Point{}, first)), batch(second, Point{}, second)
	handoff.Lane, entry.Entries[0].After = 1, []Handoff{{1, handoff.End(), second.Next(2)}}
	return entry, handoff
}

func TestAnEntryIsRefusedWithoutItsVeryHandoff(t *testing.T) {
	entry, _ := following()
	s := NewState(0, 4)
	expectAccepted(t, s, entry, false)
	unrelated := final(batch(second.Next(1), Point{}, second.Next(1)))
	unrelated.Lane = 1
	expectAccepted(t, s, unrelated, true)
	expectAccepted(t, s, entry, false)
}

func TestAnEntryShowsThatItsHandoffIsFinal(t *testing.T) {
	entry, handoff := following()
	s := NewState(0, 4)
	expectAccepted(t, s, handoff, true)
	expectAccepted(t, s, entry, true)
	for _, want := range []ID{1, 0} {
		if id, _, ready := s.Next(0); !ready || id != want {
			t.Fatalf("lane %d came next (%v), not lane %d", id, ready, want)
		}
	}
	if got := s.Logs[1].Promised; got != second.Next(2) {
		t.Fatalf("the cell knows the handoff to be final, and has promised only %d", got)
	}
}

// follow has a cell write in its own lane, after all that it has applied of another.
func (c *testCell) follow(from ID) {
	var after Vector
	after[from] = c.state.Logs[from].Applied
	c.replicator.Append(ID(c.region), after, []byte("moved"), 0)
}

// withhold keeps some lane's entries from some regions.
func withhold(id ID, regions topology.RegionSet) func(letter) bool {
	return func(m letter) bool {
		b, ok := m.body.(*Batch)
		return ok && b.Lane == id && regions.Has(m.to)
	}
}

func (s *shard) expectAllApplied() {
	s.t.Helper()
	for id, owner := range s.cells {
		if owner.replicator.Tenure(ID(id)) == 0 {
			s.t.Fatalf("cell %d does not own its lane", id)
		}
		for _, c := range s.cells {
			if log := &c.state.Logs[id]; log.PointAt(log.Applied) != owner.state.Logs[id].Last() {
				s.t.Fatalf("in lane %d, cell %d has %v, and the owner %v", id, c.region, log, &owner.state.Logs[id])
			}
		}
	}
}

func TestNoEntryOutlivesItsHandoff(t *testing.T) {
	s := newShard(t)
	s.lose = withhold(0, topology.RegionSet(0).With(2).With(3))
	for range 10 {
		s.cells[0].write("handoff")
	}
	s.run(100 * time.Millisecond)
	s.cells[1].follow(0)
	s.run(300 * time.Millisecond)
	s.cells[0].wipe()
	s.cells[1].wipe()
	s.mail, s.lose = nil, nil
	s.run(20 * time.Second)
	s.expectAllApplied()
}

// Each entry follows the other lane's last, so neither lane's batch can be accepted whole.
func TestLanesThatFollowEachOtherAreFetchedInFewTrips(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		s := newShard(t)
		s.lose = func(m letter) bool { return is[*Batch](m) && m.to == 3 }
		for i := range ID(200) {
			s.cells[i%2].follow(1 - i%2)
			s.run(100 * time.Millisecond)
		}
		if s.lose, s.sent = nil, nil; emptied {
			s.cells[3].wipe()
		}
		s.run(2 * time.Second)
		if c := s.cells[3]; c.replicator.InDoubt() || c.log().Applied != s.cells[0].log().Applied || len(said[*Fetch](c)) > 20 {
			t.Fatalf("after %d fetches, the cell has %v", len(said[*Fetch](c)), c.log())
		}
	}
}

// What a recovery fetches of one lane may follow more of another than it has to adopt.
func TestARecoveryEndsAmidMoves(t *testing.T) {
	s := newShard(t)
	s.cells[3].wipe()
	for i := range ID(200) {
		s.cells[0].follow(1)
		s.cells[1].follow(0)
		s.cells[2].follow(i % 2)
		s.run(10 * time.Millisecond)
	}
	if s.cells[3].replicator.InDoubt() {
		t.Fatal("the cell is still in doubt")
	}
	s.run(20 * time.Second)
	s.expectAllApplied()
}

// The source's log has grown since its report, by an entry whose handoff no report covered.
func TestARecoveryDoesNotWaitForMoreThanItHasToAdopt(t *testing.T) {
	s := newShard(t)
	c := s.cells[3]
	c.wipe()
	s.lose = func(m letter) bool { return is[*Fetch](m) && m.body.(*Fetch).Lane == 0 }
	for !c.replicator.Recognized() || c.state.Logs[1].Last() != s.cells[1].state.Logs[1].Last() {
		s.run(10 * time.Millisecond)
	}
	s.cells[1].replicator.Append(1, Vector{}, []byte("handoff"), 0)
	s.run(200 * time.Millisecond)
	s.cells[0].follow(1)
	s.run(200 * time.Millisecond)
	s.lose = nil
	if s.run(1500 * time.Millisecond); c.replicator.InDoubt() {
		t.Fatal("the cell is still in doubt")
	}
	s.run(20 * time.Second)
	s.expectAllApplied()
}

func TestATakeoverWaitsForTheHandoffsThatItsEntriesFollow(t *testing.T) {
	s := newShard(t)
	taker := s.cells[1]
	s.lose = withhold(2, topology.RegionSet(0).With(1))
	for range 300 {
		s.cells[2].replicator.Append(2, Vector{}, []byte("backlog"), 0)
	}
	s.run(200 * time.Millisecond)
	s.cells[0].follow(2)
	s.run(200 * time.Millisecond)
	s.lose = func(m letter) bool { // lane 2 trickles in
		if b, ok := m.body.(*Batch); ok && b.Lane == 2 && m.to == 1 {
			b.Entries = b.Entries[:min(len(b.Entries), 1)]
		}
		return m.involves(0)
	}
	before := taker.log().Promised
	s.run(10 * time.Second)
	if taker.replicator.Tenure(0) == 0 || !taker.has("moved") || taker.log().Promised != before.Next(1) {
		t.Fatalf("from epoch %d, the taker has come to %v", before, taker.log())
	}
}
