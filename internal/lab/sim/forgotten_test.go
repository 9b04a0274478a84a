package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// A history that was forgotten can come back, with an old disk or an absent member.

// A cell replaces a founder, and loses its disks before the directory has
// recorded that. The founders recover without the new member, which then returns with a
// later version of the members. Two of those are no quorum of the ones that took a write.
// Only us-east loses data, and no operator gives anything up.
func TestMembersFromAForgottenHistory(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.nodesPerRegion = 4
	playOn(t, l, scriptSeeds, func(w *world) {
		partition, founders, newcomer := w.homed(usWest, "user"), w.nodesIn(usEast)[:3:3], w.nodesIn(usEast)[3]
		w.must(w.write(w.gateway(usWest), partition))
		w.reassign(newcomer, nil, founders[2:])
		w.until("the move", func() bool {
			return len(holders(founders)) == 2 && newcomer.cells()[0].Group().Members().Steady()
		})
		w.run(10 * millisecond)
		back := w.kill(newcomer)
		w.wipe(founders...)()
		w.run(20 * second)
		w.await(recoveryTime, func() string { return w.unready(founders) })

		lagging := w.kill(founders[1])
		heal := w.apart(regions(usWest, usEast), outward, euWest, euNorth)
		w.must(w.write(w.gateway(usWest), partition)) // in us-east, the first and the last founder have it
		reconnect := w.isolate(usWest, bothWays)
		resume := w.pause(founders[0], founders[2])
		heal()
		lagging()
		back()
		w.run(8 * second)
		r := w.wait(w.read(w.gateway(euWest), partition, history.Strong))
		w.expect(r.Outcome != history.OK || r.ID == 2, "write 2 was confirmed, and a strong read gives %d", r.ID)
		resume()
		w.expectNext(usEast, partition, 2)
		reconnect()
	})
}

// Two regions take a lane over, and forget it. They are later restored to that moment.
// The third never loses anything, and holds both writes.
func TestForgottenEpochReturns(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions = 3
	playOn(t, l, 12, func(w *world) {
		partition, pair := w.homed(usWest, "user"), append(w.nodesIn(usEast), w.nodesIn(euWest)...)
		w.must(w.write(w.gateway(usWest), partition))
		w.run(second)
		before, last := w.backUp(), w.last(usEast, usWest)
		heal := w.isolate(usWest, bothWays)
		w.until("the takeover", func() bool { return w.last(usEast, usWest) > last })
		w.run(15 * millisecond)
		during := w.backUp()
		w.reboot(pair...)
		before(pair...)()
		heal()
		w.expectNext(usWest, partition, 1)

		w.reboot(pair...)
		during(pair...)()
		var recovered topology.RegionSet
		w.overhear = func(p *process, event string) {
			if event == "the cell has recovered" {
				recovered = recovered.With(p.node.Region)
			}
		}
		w.until("both recoveries", func() bool { return recovered.Len() == 2 })
		w.isolate(usWest, bothWays)
		w.expectNext(usEast, partition, 2)
	})
}

// A generation that only waits
// commits a deposed leader's tail, and applies the final entries in it. The member that had
// overwritten that tail returns. The cell then lacks entries that it never served.
func TestProvisionalGenerationAppliesAnOverwrittenTail(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		old, restore := w.leader(usEast), w.backUp()
		rest := others(w.nodesIn(usEast), old)
		w.cut(rest, bothWays, w.outside(usEast))
		reconnect := w.cut([]*process{old}, bothWays, rest)
		p := w.probe(w.gateway(usWest), w.homed(usWest, "user"), false)
		w.run(second)
		w.stop(p)

		w.isolate(usEast, bothWays)
		next := w.leader(usEast)
		resume := w.pause(next)
		restore(others(rest, next)...)()
		reconnect()
		w.run(5 * second)
		w.expect(old.cells()[0].Group().Provisional(), "the generation does not wait")
		applied := func(p *process) lane.Position { return p.cells()[0].Lanes().Applied()[usWest] }
		w.expect(applied(old) > applied(next), "the tail was not applied")
		resume()
		w.run(2 * second)
	})
}
