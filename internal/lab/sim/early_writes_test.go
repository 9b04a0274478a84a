package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// The usual workload's few users nearly always have a write under way, and so wait for a new leader's opening.
// Here there are enough for some to go ahead of it, and each handover meets a fault within a round trip.
func TestEarlyWritesUnderFaults(t *testing.T) {
	t.Parallel()
	first, last := flaggedSeeds(t, 6)
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playSeed(t, referenceLayout(), seed, func(w *world) {
				home := w.anyRegion()
				users := []string{w.homed(w.anyRegionBut(home), "visitor")}
				for i := range pick(w.random, 6, 30) {
					users = append(users, w.homed(home, fmt.Sprint("user", i)))
				}
				for range 8 {
					w.handOverAmidCalls(home, users)
				}
				w.expectSeen("ordering writes before the opening is final")
			})
		})
	}
}

func (w *world) handOverAmidCalls(home topology.Region, users []string) {
	load := &workload{world: w, think: 20 * millisecond, moves: 0.03, partitions: users, marks: make(map[string][]history.ID)}
	for range 24 {
		c := &connection{workload: load, region: pick(w.random, home, home, home, w.anyRegion())}
		w.after(w.between(0, 160*millisecond), c.pipeline)
	}
	w.after(100*millisecond, func() { w.handOverIn(home) })
	w.run(100*millisecond + pick(w.random, -w.between(0, 5*millisecond), w.between(0, 5*millisecond), w.between(0, 70*millisecond)))
	w.after(w.between(0, 3*second), w.spoilHandover(home))
	w.run(200 * millisecond)
	load.stopped = true
	w.run(3 * second)
	w.await(recoveryTime, w.unsettled)
}

func (w *world) spoilHandover(home topology.Region) (end func()) {
	leader := w.leader(home)
	switch w.random.IntN(9) {
	case 0:
		return w.isolate(home, pick(w.random, inward, outward, bothWays))
	case 1:
		return w.cut([]*process{leader}, pick(w.random, inward, outward, bothWays), w.in(home))
	case 2:
		return w.cut([]*process{w.gateway(home)}, pick(w.random, inward, outward), w.nodesIn(home))
	case 3:
		return w.pause(pick(w.random, []*process{leader}, w.nodesIn(home))...)
	case 4:
		return w.kill(leader)
	case 5:
		return w.freeze(w.nodesIn(home)...)
	case 6, 7: // a takeover then opens its tenure at the very position of the successor's
		others := slices.DeleteFunc(slices.Clone(w.nodesIn(home)), func(p *process) bool { return p == leader })
		w.after(3*second, w.cut(others, outward, w.outside(home)))
		w.after(100*millisecond, func() { w.after(2900*millisecond, w.isolate(home, outward)) })
	default:
		w.handOverIn(home)
	}
	return func() {}
}
