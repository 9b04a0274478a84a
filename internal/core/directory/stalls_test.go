package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func (r *region) newcomers() (nodes []topology.NodeID) {
	for _, p := range r.Cells {
		if p.Moving() {
			nodes = append(nodes, p.newcomer())
		}
	}
	return nodes
}

func (r *region) replicasOn(node topology.NodeID) (count int) {
	for _, p := range r.Cells {
		if slices.Contains(p.Holders(), node) {
			count++
		}
	}
	return count
}

func TestANodeThatIsAvoidedGetsNoShare(t *testing.T) {
	r := newRegion(t, 3, 12, 3)
	r.must(r.Reassign(r.grow(2), nil))
	r.seen.avoided[4] = true
	if r.settle(); r.replicasOn(4) != 0 || r.replicasOn(5) != 6 {
		t.Errorf("the new nodes have %d and %d replicas", r.replicasOn(4), r.replicasOn(5))
	}
}

func TestARebuildWaitsOnAnAvoidedNodeOnlyUntilThereIsAnother(t *testing.T) {
	r := newRegion(t, 4, 8, 0)
	r.seen.down[4], r.seen.lost[4] = true, true
	r.seen.avoided = map[topology.NodeID]bool{1: true, 2: true, 3: true}
	if r.replan(r.seen); len(r.newcomers()) != 3 {
		t.Fatalf("cells are moving to %v", r.newcomers())
	}
	r.must(r.Reassign(r.grow(2), nil))
	if r.replan(r.seen); !slices.Contains(r.newcomers(), 5) || !slices.Contains(r.newcomers(), 6) {
		t.Errorf("cells are moving to %v", r.newcomers())
	}
}

// The first cell never ends its move, for a reason that nobody reports.
func TestAMoveThatIsOverdueHoldsUpNoOther(t *testing.T) {
	r := newRegion(t, 3, 6, 0)
	r.must(r.Reassign(r.grow(1), []string{"n3"}))
	for _, test := range []struct {
		at    time.Duration
		moves int
	}{{0, 1}, {overdueTime - 1, 1}, {overdueTime, 2}, {5*overdueTime - 1, 2}, {5 * overdueTime, 3}} {
		before := r.clone()
		r.seen.now = test.at
		if r.replan(r.seen); len(r.newcomers()) != test.moves {
			t.Fatalf("after %v, cells are moving to %v", test.at, r.newcomers())
		}
		for shard, p := range r.Cells {
			if p.newcomer() != before.Cells[shard].newcomer() {
				r.seen.beganAt[shard] = test.at
			}
		}
	}
}

func TestEveryProcessAvoidsANodeWhoseMoveWasWithdrawn(t *testing.T) {
	c := newCrowd(t, 5)
	change := func(how func(*Record)) {
		next := c.members[0].local().clone()
		next.Version++
		how(next)
		c.members[0].adopt(next)
		c.run(time.Second)
	}
	change(func(r *Record) { r.Cells[0].replace(3, 4) })
	change(func(r *Record) { r.withdraw(0, 4) })
	for _, m := range c.members[:5] {
		if !slices.Equal(m.Status().Avoided, []string{"4"}) || !slices.Equal(m.Plan(0).Wanted, []topology.NodeID{1, 2, 3}) {
			t.Errorf("node %d avoids %v, and wants %v", m.Self.ID, m.Status().Avoided, m.Plan(0).Wanted)
		}
	}
	if c.run(avoidTime); c.members[1].avoids(4) {
		t.Error("the node is never tried again")
	}
}
