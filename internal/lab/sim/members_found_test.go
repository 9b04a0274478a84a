package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// Seed 172074. A cell replaces a founder, and loses its disks before the directory has
// recorded that. The founders recover without the new member, which then returns with a
// later version of the members. Two of those are no quorum of the ones that took a write.
// Only us-east loses data, and no operator gives anything up.
func TestFoundMembersFromAForgottenHistory(t *testing.T) {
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

// Seeds 165750 and 229960, which are the watch's mistake. A generation that only waits
// commits a deposed leader's tail, and applies the final entries in it. The member that had
// overwritten that tail returns. The cell then lacks entries that it never served.
func TestFoundProvisionalGenerationAppliesAnOverwrittenTail(t *testing.T) {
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

// Seeds 69070 and 115603, which are the nemesis's mistake. It destroys a write's only copy
// while that write is on its way to a region that it has declared lost, which then applies it.
func TestFoundWriteOnItsWayToARegionThatWasDeclaredLost(t *testing.T) {
	play(t, func(w *world) {
		n := &nemesis{world: w}
		w.expect(n.forsake(w.nodesIn(usEast)...), "us-east may not be declared lost")
		w.apart(regions(usWest, usEast), outward, euWest, euNorth)
		before := w.last(usEast, usWest)
		w.write(w.leader(usWest), w.homed(usWest, "user"))
		w.run(15 * millisecond) // half of the way
		n.empty(w.nodesIn(usWest)...)
		w.run(100 * millisecond)
		w.expect(w.last(usEast, usWest) > before, "the write did not arrive")
		w.expect(len(w.holders(0, lane.ID(usWest))) > 0, "a write that two regions have committed has no holder")
	})
}

// Seeds 7672 and 248308. Two empty members take the order while they hear no region, so its
// root is below the one that every region knows. The node returns, and is left out for ever.
func TestFoundNodeDeclaredLostWhileNoRegionAnswers(t *testing.T) {
	for _, old := range []bool{false, true} {
		play(t, func(w *world) {
			nodes, lose := w.nodesIn(usEast), w.wipe
			if restore := w.backUp(); old {
				lose = restore
			}
			for range 2 { // any earlier restarts of the region
				w.reboot(nodes...)()
				w.run(second)
				w.await(recoveryTime, w.unsettled)
			}
			heal, back := w.isolate(usEast, bothWays), w.kill(nodes[2])
			w.reboot(nodes[:2]...)
			lose(nodes[:2]...)()
			w.run(5 * second)
			w.declareLost(nodes[2])
			w.run(second)
			w.reboot(w.nodesIn(usWest)...)() // so that the cell cannot recover short of a member
			w.reboot(nodes[1])()
			back()
			w.run(second)
			heal()
		})
	}
}

// Seed 242736. With 512 bytes of cache, two partitions' writes evict each other's loads, so
// each takes all eight attempts. The leader's disk is slow, but not enough to hand over.
func TestFoundSlowDiskAndNextToNoCache(t *testing.T) {
	l := referenceLayout()
	l.regions, l.diskTime, l.limits.DirtyBytes = 5, 20*millisecond, 2<<10
	slowDisk := slices.IndexFunc(lastingFaults, func(f lastingFault) bool { return f.name == "slow disk" })
	drawOrdeal(uint64(slowDisk), &l) // which fits the layout to the fault
	playOn(t, l, 1, func(w *world) {
		o := &ordeal{nemesis: &nemesis{world: w}, impaired: []*process{w.leader(euWest)}}
		for _, home := range regions(euNorth, asia) {
			w.must(w.move(w.gateway(home), w.homed(home, "probe"), euWest))
		}
		w.slow(w.leader(euWest), slowness{disk: 42 * millisecond})
		o.demandProgress()
	})
}

// Seed 1001496. A member that restarts knows only its checkpoint to be committed. The leader's
// log begins after that, so it has the member rebuilt, although that has every entry. It thus
// loses its mark, and once the third is back, no two can show that they forgot nothing.
func TestFoundNeedlessRebuildCostsAMemberItsMark(t *testing.T) {
	l := crampedLayout()
	l.limits.CheckpointInterval = 5 * second
	playOn(t, l, scriptSeeds, func(w *world) {
		partition, nodes := w.homed(usEast, "user"), w.nodesIn(usEast)
		w.fill(usWest, 200)
		w.kill(w.nodesIn(euNorth)...)
		w.run(3 * second)
		w.wipe(nodes[0])() // or anything else that leaves it a short log
		w.run(second)
		w.await(recoveryTime, func() string { return w.unready(nodes) })
		w.must(w.write(w.gateway(usEast), partition))
		w.run(100 * millisecond)

		late := w.kill(nodes[2])
		w.kill(nodes[1])()
		w.reboot(nodes[0])()
		w.run(4 * second)
		late()
		w.expectNext(usEast, partition, 1)
	})
}

// Seed 2315361. Only the wall clock runs on while a leader is suspended, and it is set back
// meanwhile. No clock has gained on the monotonic one, so the leader keeps its leases.
func TestFoundWallClockSetBackDuringASuspension(t *testing.T) {
	play(t, func(w *world) {
		home := w.leader(usWest)
		w.after(2*second, func() { w.setClock(home, -2*time.Hour) })
		w.readOnWaking(wallClock, nil, usWest, history.Bounded, history.Session)
	})
}
