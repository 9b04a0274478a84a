package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// The member is behind its leader's log, and each has one flipped bit. No other node runs.
func TestDamagedMemberTakesNoForfeit(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.regions = 2
	playOn(t, l, scriptSeeds, func(w *world) {
		w.stock(usWest, usWest, "old", 50, 200, 10*millisecond)
		w.run(10 * second)
		west := w.nodesIn(usWest)
		w.kill(west[1])
		w.stock(usWest, usWest, "new", 100, 200, 10*millisecond)
		w.run(10 * second)
		w.kill(append(w.nodesIn(usEast), west[2])...)
		w.spoilStores(west[:2]...)
		w.run(20 * second)
		w.expect(west[1].cells()[0].Status().Damage != "", "the damage does not show")
		w.expect(w.coverage[replaced] == 0, "the member gave its data up for a copy without any")
	})
}

// spoilStamp leaves a stopped node's shard too damaged to open.
func (w *world) spoilStamp(p *process) {
	for choice := range uint64(1 << 12) {
		trial := p.model().store.Reopen()
		trial.Spoil(choice)
		if data, _, err := trial.Reopen().Shard(w.cluster.SlotsOf(0)); err == nil && data.Lost() {
			p.model().store.Spoil(choice)
			p.folder.spoiled = true
			w.after(second, p.scrub)
			return
		}
	}
	w.failf("%s has saved nothing", p.node.Name)
}

// A member of a young cluster loses its store, and its log from just after the lanes' first entries.
// Its leader is damaged, and the third member is stale.
func TestBereftMemberAsksForNoForfeitThatItWouldRefuse(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.segmentBytes, l.keptSegments = 8<<10, 2
	for seed := range uint64(scriptSeeds) {
		w := newWorld(newRandom(seed), l, flaggedTrace())
		if err := w.attempt(func() {
			nodes := w.nodesIn(usEast)
			w.runUntil(recoveryTime, func() bool { return len(nodes[0].cells()) > 0 && nodes[0].cells()[0].Lanes().HasEntries() })
			w.expect(nodes[0].cells()[0].Lanes().Applied() == lane.Vector{}, "the first entry was final at once")
			first := nodes[0].cells()[0].Group().Applied()
			w.await(recoveryTime, w.unsettled)
			w.stock(usWest, usWest, "old", 3, 200, 10*millisecond)
			w.run(5 * second)

			restore := w.backUp()
			bereft := w.spoilEntries((*world).reboot, nodes[1:2], func(_ *process, at group.Point) bool { return first.Before(at) })
			w.spoilStamp(nodes[1])
			w.stock(usWest, usEast, "new", 200, 200, 10*millisecond)
			w.run(10 * second)
			stale := restore(nodes[2])
			w.reboot(nodes[0])
			w.spoilStores(nodes[0])
			w.run(1100 * millisecond)
			all(bereft, stale)()

			// Either the cell gets over it, or both members tell an operator what to do.
			unadvised := func(p *process) bool {
				return p.life == nil || !strings.Contains(p.cells()[0].Status().Waiting, "with an empty folder")
			}
			w.await(recoveryTime, func() string {
				if !slices.ContainsFunc(nodes[1:], unadvised) {
					return ""
				}
				return w.unready(nodes)
			})
			w.conclude()
		}); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}
