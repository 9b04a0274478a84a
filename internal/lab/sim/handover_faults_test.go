package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// Each handover meets a fault within a round trip. There are enough users for some to have no write under way.
func TestHandoversUnderFaults(t *testing.T) {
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
				w.expectSeen("going on from the last leader's proofs of freshness")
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

// With a second region down, nobody can fence the home, so whatever it logs takes effect once the cut heals.
func TestACutOffHomeTakesNoWriteWhoeverLeadsIt(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*world){
		"handover": func(w *world) { w.handOverIn(usWest) },
		"crash":    func(w *world) { w.after(second, w.kill(w.leader(usWest))) },
		"pause":    func(w *world) { w.after(second, w.pause(w.leader(usWest))) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOn(t, referenceLayout(), 3, func(w *world) {
				w.run(4 * second)
				heal := all(w.kill(w.nodesIn(euNorth)...), w.isolate(usWest, pick(w.random, outward, bothWays)))
				w.run(w.between(2*second, 10*second))
				change(w)
				var writes []*request
				for i := range 40 {
					w.run(50 * millisecond)
					writes = append(writes, w.write(w.gateway(usWest), w.homed(usWest, fmt.Sprint("user", i))))
				}
				w.run(5 * second)
				heal()
				for _, r := range writes {
					w.expect(r.Outcome == history.Refused || name != "handover", "a write ended as %s: %s", r.Outcome, r.Detail)
				}
			})
		})
	}
}
