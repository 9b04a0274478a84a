package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

const withdrawn = "withdrawing a move, as the new member has no room or does not answer"

// awaitVoters waits until every cell of us-east has just three voters, all among some nodes.
func (w *world) awaitVoters(limit time.Duration, among ...*process) {
	w.await(limit, func() string {
		for shard, p := range among[0].life.host.Directory().Record(usEast).Cells {
			for _, id := range p.Holders() {
				if !slices.ContainsFunc(among, func(n *process) bool { return n.node.ID == id }) {
					return fmt.Sprintf("shard %d has %+v", shard, p)
				}
			}
		}
		return ""
	})
}

func TestAMoveThatCannotFinishIsRedirected(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(w *world, founders []*process, target *process){
		"no room":     func(w *world, _ []*process, target *process) { w.fillDisks(headroom.Tight, target) },
		"a full disk": func(w *world, _ []*process, target *process) { w.fillDisks(headroom.Exhausted, target) },
		"out of reach": func(w *world, founders []*process, target *process) {
			w.cut(founders[:1], bothWays, []*process{target})
		},
		"a hung disk": func(w *world, _ []*process, target *process) {
			w.shut(history.Fault{Name: "stall a disk"}, []*process{target}, func(l *life) *gate { return &l.frozen })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := crampedLayout()
			l.regions, l.nodesPerRegion = 2, 5
			playOn(t, l, 1, func(w *world) {
				east := w.nodesIn(usEast)
				fault(w, east[:3], east[3])
				w.reassign(east[0], nil, east[2:3])
				w.awaitVoters(recoveryTime, east[0], east[1], east[4])
				w.expectSeen(withdrawn)
			})
		})
	}
}

func TestARebuildBesideTightDisksGoesToNodesThatAreAddedLater(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.regions, l.nodesPerRegion, l.shards, l.lostAfter = 2, 5, 4, 2*second
	playOn(t, l, 1, func(w *world) {
		east := w.nodesIn(usEast)
		w.reassign(east[0], nil, east[4:])
		w.awaitVoters(recoveryTime, east[:4]...)
		w.run(3 * second)
		w.fillDisks(headroom.Tight, east[:3]...)
		w.kill(east[3])
		w.run(10 * second)
		w.reassign(east[0], east[4:], nil)
		w.awaitVoters(recoveryTime, others(east, east[3])...)
	})
}

func TestAMoveThatHasNowhereElseToGoEndsOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.regions, l.nodesPerRegion = 2, 4
	playOn(t, l, 1, func(w *world) {
		east := w.nodesIn(usEast)
		makeRoom := w.fillDisks(headroom.Tight, east[3])
		w.reassign(east[0], nil, east[2:3])
		w.run(25 * second)
		w.expect(0 < w.coverage[withdrawn] && w.coverage[withdrawn] <= 2, "the move was withdrawn %d times", w.coverage[withdrawn])
		makeRoom()
		w.awaitVoters(5*second, others(east, east[2])...)
	})
}

// A learner that takes long over its copy still answers.
func TestASlowMoveIsNotWithdrawn(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.regions, l.nodesPerRegion = 2, 5
	playOn(t, l, 1, func(w *world) {
		east := w.nodesIn(usEast)
		w.stock(usEast, usEast, "old", 50, 200, 10*millisecond)
		w.run(10 * second)
		thaw := w.shut(history.Fault{Name: "freeze a store"}, east[3:4], func(l *life) *gate { return &l.frozenStore })
		w.reassign(east[0], nil, east[2:3])
		w.run(20 * second)
		w.expect(len(east[3].cells()) > 0 && !east[3].votes(), "the move did not wait")
		w.expect(w.coverage[withdrawn] == 0, "the move was withdrawn")
		thaw()
		w.awaitVoters(recoveryTime, east[0], east[1], east[3])
	})
}

func TestACellLeavesACrowdedZoneOnceAnotherHasRoom(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.regions, l.nodesPerRegion, l.zones, l.lostAfter = 2, 6, 3, 2*second
	playOn(t, l, 1, func(w *world) {
		east := w.nodesIn(usEast)
		makeRoom := w.fillDisks(headroom.Tight, east[5]) // the only other node in the third zone
		w.kill(east[2])
		w.awaitVoters(recoveryTime, others(east, east[2], east[5])...)
		makeRoom()
		w.await(time.Minute+recoveryTime, func() string {
			zones := map[string]bool{}
			for _, p := range holders(east) {
				zones[p.node.Zone] = true
			}
			if len(zones) < 3 {
				return fmt.Sprint("the cell is on ", names(holders(east)))
			}
			return w.unplaced()
		})
	})
}
