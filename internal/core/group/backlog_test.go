package group

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// catchUp returns how many bytes a backlog reads in some ticks, for a member that is
// always behind, while the group applies some numbers of bytes in turn.
func catchUp(t *testing.T, ticks int, busy bool, appliedBytes ...int) (readBytes int) {
	const last = 5000
	r, disk := coldReplica(t, last)
	r.applied, r.leader, r.fitness.Busy = Point{Term: 1, Index: last}, new(leader), busy
	b := &backlog{Group: r.Group}
	for tick := range ticks {
		_, _ = b.take(1, last)
		r.sync()
		b.appliedBytes, r.now = appliedBytes[tick%len(appliedBytes)], r.now+10*time.Millisecond
		b.tick(r.now)
	}
	return disk.reads * entryOverheadBytes
}

func TestCatchingUpOutrunsTheWritesButLeavesThemRoom(t *testing.T) {
	const ticks, mean = 400, 20 << 10
	for name, c := range map[string]struct {
		busy        bool
		applied     []int
		least, most float64 // times the writes
	}{
		"steady writes":       {false, []int{mean}, 2, 4},
		"rounds beyond ticks": {false, []int{mean * 5 / 4, mean * 5 / 4, mean * 5 / 4, mean * 5 / 4, 0}, 2, 5},
		"a busy node":         {true, []int{2 * mean, 0}, 1.1, 1.5},
	} {
		if times := float64(catchUp(t, ticks, c.busy, c.applied...)) / (ticks * mean); times < c.least || times > c.most {
			t.Errorf("%s: it read %.2f times what was applied", name, times)
		}
	}
}

func TestAGroupThatAppliesNothingCatchesUpAtFullSpeed(t *testing.T) {
	const ticks = 20
	if read, batch := catchUp(t, ticks, true, 0), catchUp(t, 1, true, 0); batch <= 2*catchUpBytes || read != ticks*batch {
		t.Fatalf("%d ticks read %d bytes, and a batch has %d", ticks, read, batch)
	}
}

func TestTheOtherMembersShareALeadersCells(t *testing.T) {
	r := newReplica(t)
	var next []topology.NodeID
	for _, reversed := range []bool{false, true} {
		r.plan.Reversed = reversed
		order := []topology.NodeID{r.successor(0), r.Second()}
		if order[0] != founders.Voters[0] {
			t.Fatalf("the members lead in the order %v", order)
		}
		next = append(next, order[1])
	}
	if slices.Sort(next); !slices.Equal(next, founders.Voters[1:]) {
		t.Fatalf("the cells pass to %v", next)
	}
}

func TestAMemberThatIsCatchingUpIsNotSettled(t *testing.T) {
	const last, member = 1000, 1
	r, _ := coldReplica(t, last)
	r.applied, r.term = Point{Term: 1, Index: last}, 1
	r.startRaft()
	p := &peer{id: member, ticket: 1, match: last}
	for committed, want := range map[Index]bool{last / 2: false, last - 1: true} {
		r.leader = &leader{term: 1, peers: []*peer{p}}
		r.onHeartbeatResponse(member, &HeartbeatResponse{Term: 1, SentAt: r.now, Ticket: 1, Committed: Point{Term: 1, Index: committed}, Settled: true})
		if got := p.settledFor(0, r.now); got != want {
			t.Errorf("with %d of %d entries, settled is %v", committed, last, got)
		}
	}
}
