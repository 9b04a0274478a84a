package group

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/homestead-db/homestead/internal/storage/provenance"
)

// Two generations' first terms.
var (
	earlier = Generation(0).Successor(1)
	later   = earlier.Generation().Successor(1)
)

func TestTrustAtAStart(t *testing.T) {
	marked := func(trust provenance.Trust, last Point) memoryMarks {
		return memoryMarks{0: {Trust: trust, Term: later, Last: last}}
	}
	for name, c := range map[string]struct {
		marks memoryMarks
		log   []Term
		want  provenance.Trust
	}{
		"after a crash":                 {marked(provenance.Unbroken, Point{Term: 5, Index: 2}), []Term{5, 5}, provenance.Unbroken},
		"with more than was marked":     {marked(provenance.Unbroken, Point{Term: 5, Index: 1}), []Term{5, 5}, provenance.Unbroken},
		"on an old disk":                {marked(provenance.Unbroken, Point{Term: 5, Index: 2}), []Term{5}, provenance.Broken},
		"on a disk with another past":   {marked(provenance.Unbroken, Point{Term: 5, Index: 2}), []Term{5, 6, 6}, provenance.Broken},
		"on an empty disk":              {marked(provenance.Unbroken, Point{Term: 5, Index: 2}), nil, provenance.Broken},
		"after a crash while rejoining": {marked(provenance.Broken, Point{Term: 5, Index: 2}), []Term{5, 5}, provenance.Broken},
		"after a reboot":                {memoryMarks{}, []Term{5, 5}, provenance.Rebooted},
		"on a new machine":              {memoryMarks{}, nil, provenance.Broken},
	} {
		_, found := c.marks[0]
		r := startReplica(t, c.marks, c.log...)
		if r.mark.Trust != c.want || c.marks[0].Trust != c.want || found && r.term != later {
			t.Errorf("%s: the trust is %d, not %d, in term %v, with the mark %+v", name, r.mark.Trust, c.want, r.term, c.marks[0])
		}
	}
}

func TestTheMarkMovesBeforeAnAcknowledgementLeaves(t *testing.T) {
	r := newReplica(t)
	r.welcome(1, 5, Point{Term: 5, Index: 1})
	r.welcome(2, 5, Point{Term: 5, Index: 1})
	if r.sync(); r.marks[0].Trust != provenance.Broken {
		t.Fatal("the replica is trusted before it has caught up")
	}
	r.Receive(1, &Raft{Ticket: r.nonce(), Type: raftpb.MsgApp, Term: 5, Entries: []raftpb.Entry{newEntry(Point{Term: 5, Index: 1}, raftpb.EntryNormal, nil)}})
	r.Advance()
	if r.sync(); r.marks[0] != (provenance.AckWatermark{Trust: provenance.Unbroken, Term: 5, Last: Point{Term: 5, Index: 1}}) {
		t.Fatalf("the mark is %+v", r.marks[0])
	}
}

func TestTheBestLogIsChosenByRecoveryThenStanding(t *testing.T) {
	r := newReplica(t)
	r.Receive(1, &RejoinResponse{Nonce: r.nonce(), Life: 1, Members: founders, Term: later, Standing: LogRank{RecoveryGeneration: 1, Point: Point{Term: later, Index: 9}}, Last: Point{Term: later, Index: 9}})
	r.Receive(2, &RejoinResponse{Nonce: r.nonce(), Life: 1, Members: founders, Term: earlier, Standing: LogRank{RecoveryGeneration: 2, Point: Point{Term: earlier, Index: 4}}, Last: Point{Term: earlier, Index: 4}})
	if r.floor != (Point{Term: earlier, Index: 4}) || r.term <= later {
		t.Fatalf("the floor is %v, in term %v", r.floor, r.term)
	}
}

func TestABootstrapIsAcceptedOnlyAsTheFounderDescribedItself(t *testing.T) {
	r := startReplica(t, memoryMarks{}, 5, 5)
	for _, stale := range []Founder{{ID: 3, Life: r.life + 1, Last: Point{Term: 5, Index: 2}, Trust: provenance.Rebooted}, {ID: 3, Life: r.life, Last: Point{Term: 5, Index: 1}, Trust: provenance.Rebooted}} {
		if r.Receive(1, &Bootstrap{Term: later, Floor: Point{Term: 5, Index: 2}, Founders: []Founder{stale}}); r.term == later {
			t.Fatalf("the replica accepted a formation that lists it as %+v", stale)
		}
	}
	r.Receive(1, &Bootstrap{Term: later, Floor: Point{Term: 5, Index: 2}, Founders: []Founder{{ID: 3, Life: r.life, Last: Point{Term: 5, Index: 2}, Trust: provenance.Rebooted}}})
	if !r.votes(later+1, Point{Term: 5, Index: 2}) {
		t.Fatal("the replica does not vote")
	}
}

func TestNoVoteIsGivenInAnotherGeneration(t *testing.T) {
	r := newReplica(t)
	r.welcome(1, earlier, Point{})
	r.welcome(2, earlier, Point{})
	if r.votes(later+1, Point{Term: later, Index: 9}) || r.rejoin == nil {
		t.Fatal("the replica entered a generation in which it may have voted before")
	}
}
