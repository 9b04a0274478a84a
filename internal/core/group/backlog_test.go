package group

import (
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// catchUp returns how many bytes a backlog reads in some ticks, for a member that is
// always behind, while the group applies so many bytes in each.
func catchUp(t *testing.T, ticks, appliedBytes int) (readBytes int) {
	const last = 5000
	r, disk := coldReplica(t, last)
	r.applied, r.leader = Point{1, last}, new(leader)
	b := &backlog{Group: r.Group}
	for range ticks {
		_, _ = b.take(1, last)
		r.sync()
		b.appliedBytes = appliedBytes
		b.tick()
	}
	return disk.reads * entryOverheadBytes
}

func TestCatchingUpOutrunsTheWritesButLeavesThemRoom(t *testing.T) {
	const ticks, appliedBytes = 200, 50 << 10
	if read := catchUp(t, ticks, appliedBytes); read < 2*ticks*appliedBytes || read > 4*ticks*appliedBytes {
		t.Fatalf("it read %d bytes while %d were applied", read, ticks*appliedBytes)
	}
}

func TestAGroupThatAppliesNothingCatchesUpAtFullSpeed(t *testing.T) {
	const ticks = 20
	if read, batch := catchUp(t, ticks, 0), catchUp(t, 1, 0); batch == 0 || read != ticks*batch {
		t.Fatalf("%d ticks read %d bytes, and a batch has %d", ticks, read, batch)
	}
}

func TestTheOtherMembersShareALeadersCells(t *testing.T) {
	r := newReplica(t)
	var next []topology.NodeID
	for _, shard := range []topology.Shard{0, 3} { // which one node leads, in a region of three
		r.log.shard = shard
		order := []topology.NodeID{r.successor(0), r.successor(1)}
		if order[0] != founders.Voters[0] {
			t.Fatalf("shard %d campaigns in the order %v", shard, order)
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
	r.applied, r.term = Point{1, last}, 1
	r.startRaft()
	p := &peer{id: member, ticket: 1, match: last}
	for committed, want := range map[Index]bool{last / 2: false, last - 1: true} {
		r.leader = &leader{term: 1, peers: []*peer{p}}
		r.onPulse(member, &Pulse{Term: 1, SentAt: r.now, Ticket: 1, Committed: Point{1, committed}, Settled: true})
		if got := p.settledFor(0, r.now); got != want {
			t.Errorf("with %d of %d entries, settled is %v", committed, last, got)
		}
	}
}
