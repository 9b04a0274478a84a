package group

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// Two generations' first terms.
var (
	earlier = Generation(0).successor(1)
	later   = earlier.Generation().successor(1)
)

func TestTrustAtAStart(t *testing.T) {
	marked := func(trust Trust, last Point) memoryMarks { return memoryMarks{0: {trust, later, last}} }
	for name, c := range map[string]struct {
		marks memoryMarks
		log   []Term
		want  Trust
	}{
		"after a crash":                 {marked(Unbroken, Point{5, 2}), []Term{5, 5}, Unbroken},
		"with more than was marked":     {marked(Unbroken, Point{5, 1}), []Term{5, 5}, Unbroken},
		"on an old disk":                {marked(Unbroken, Point{5, 2}), []Term{5}, Broken},
		"on a disk with another past":   {marked(Unbroken, Point{5, 2}), []Term{5, 6, 6}, Broken},
		"on an empty disk":              {marked(Unbroken, Point{5, 2}), nil, Broken},
		"after a crash while rejoining": {marked(Broken, Point{5, 2}), []Term{5, 5}, Broken},
		"after a reboot":                {memoryMarks{}, []Term{5, 5}, Rebooted},
		"on a new machine":              {memoryMarks{}, nil, Broken},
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
	r.welcome(1, 5, Point{5, 1})
	r.welcome(2, 5, Point{5, 1})
	if r.sync(); r.marks[0].Trust != Broken {
		t.Fatal("the replica is trusted before it has caught up")
	}
	r.Receive(1, &Raft{Ticket: r.nonce(), Type: raftpb.MsgApp, Term: 5, Entries: []raftpb.Entry{newEntry(Point{5, 1}, raftpb.EntryNormal, nil)}})
	r.Advance()
	if r.sync(); r.marks[0] != (AckWatermark{Unbroken, 5, Point{5, 1}}) {
		t.Fatalf("the mark is %+v", r.marks[0])
	}
}

func TestTheBestLogIsChosenByRecoveryThenStanding(t *testing.T) {
	r := newReplica(t)
	r.Receive(1, &RejoinResponse{Nonce: r.nonce(), Life: 1, Members: founders, Term: later, Standing: LogRank{1, Point{later, 9}}, Last: Point{later, 9}})
	r.Receive(2, &RejoinResponse{Nonce: r.nonce(), Life: 1, Members: founders, Term: earlier, Standing: LogRank{2, Point{earlier, 4}}, Last: Point{earlier, 4}})
	if r.floor != (Point{earlier, 4}) || r.term <= later {
		t.Fatalf("the floor is %v, in term %v", r.floor, r.term)
	}
}

func TestABootstrapIsAcceptedOnlyAsTheFounderDescribedItself(t *testing.T) {
	r := startReplica(t, memoryMarks{}, 5, 5)
	for _, stale := range []Founder{{ID: 3, Life: r.life + 1, Last: Point{5, 2}, Trust: Rebooted}, {ID: 3, Life: r.life, Last: Point{5, 1}, Trust: Rebooted}} {
		if r.Receive(1, &Bootstrap{Term: later, Floor: Point{5, 2}, Founders: []Founder{stale}}); r.term == later {
			t.Fatalf("the replica accepted a formation that lists it as %+v", stale)
		}
	}
	r.Receive(1, &Bootstrap{Term: later, Floor: Point{5, 2}, Founders: []Founder{{ID: 3, Life: r.life, Last: Point{5, 2}, Trust: Rebooted}}})
	if !r.votes(later+1, Point{5, 2}) {
		t.Fatal("the replica does not vote")
	}
}

func TestNoVoteIsGivenInAnotherGeneration(t *testing.T) {
	r := newReplica(t)
	r.welcome(1, earlier, Point{})
	r.welcome(2, earlier, Point{})
	if r.votes(later+1, Point{later, 9}) || r.rejoin == nil {
		t.Fatal("the replica entered a generation in which it may have voted before")
	}
}
