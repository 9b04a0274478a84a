package sim

import (
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
)

// An order is given while no other region can hear of it. One member keeps its disk, and
// the other two are replaced, recover, and confirm a write before it returns.
func TestOrderThatNoRegionHasHeardOf(t *testing.T) {
	t.Parallel()
	for name, order := range map[string]func(w *world, nodes []*process){
		"vouch": func(w *world, nodes []*process) {
			w.reboot(nodes...)()
			w.run(2 * second)
			w.insist(usEast, call.Vouch, 0)
		},
		"declare-lost": func(w *world, nodes []*process) {
			w.wipe(nodes[2])
			w.reboot(nodes[:2]...)()
			w.run(6 * second)
			w.declareLost(nodes[2])
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				partition, nodes := w.homed(usWest, "user"), w.nodesIn(usEast)
				w.must(w.write(w.gateway(usWest), partition))
				for range 3 { // generations that no other region need know of
					w.kill(nodes...)()
					w.run(second)
					w.await(recoveryTime, w.unsettled)
				}
				reconnect := w.isolate(usEast, bothWays)
				order(w, nodes)
				w.run(second)
				back := w.kill(nodes[0])
				w.reboot(nodes[1:]...)
				w.wipe(nodes[1:]...)()
				reconnect()
				w.run(4 * second)
				w.await(recoveryTime, func() string { return w.unready(nodes[1:]) })
				w.run(6 * second)

				heal := w.apart(regions(usWest, usEast), outward, euWest, euNorth)
				w.must(w.write(w.gateway(usWest), partition))
				w.run(30 * millisecond)
				w.wipe(w.nodesIn(usWest)...)()
				w.kill(nodes[1:]...)()
				back()
				w.run(second)
				heal()
				w.expectNext(usEast, partition, 2)
			})
		})
	}
}

// A region is declared lost while no other can hear of it, and the order goes with its cell's
// disks. A backup brings it back, long after. Only us-east ever loses a disk.
func TestOldDiskBringsBackADeclarationOfARegion(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition, nodes := w.homed(usWest, "user"), w.nodesIn(usEast)
		w.must(w.write(w.gateway(usWest), partition))
		reconnect := w.isolate(usEast, bothWays)
		w.reboot(nodes...)()
		w.insist(usEast, call.DeclareLost, usWest)
		w.run(second)
		restore := w.backUp()
		w.wipe(nodes...)()
		reconnect()
		w.run(second)
		w.await(recoveryTime, w.unsettled)
		w.run(4 * second)

		heal := w.apart(regions(usWest, usEast), outward, euWest, euNorth)
		w.must(w.write(w.gateway(usWest), partition))
		restore(nodes...)()
		w.run(second)
		heal()
		w.expectNext(usEast, partition, 2)
	})
}

// Two empty members take the order while they hear no region, so its
// root is below the one that every region knows. The node returns, and is left out for ever.
func TestNodeDeclaredLostWhileNoRegionAnswers(t *testing.T) {
	t.Parallel()
	for _, old := range []bool{false, true} {
		play(t, func(w *world) {
			nodes, lose := w.nodesIn(usEast), w.wipeData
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

// The cell has sealed a leap that the dark region never heard of. If it went on, takeovers would
// build on that, and old disks could bring them back above the next leap.
func TestVouchingIsRefusedAfterALeapThatARegionHasMissed(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		before := w.leader(usEast).cells()[0].Lanes().Logs[0].Promised
		w.reboot(slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast))...)()
		var leapt *process
		w.until("a leap", func() bool {
			for _, p := range slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast)) {
				if cells := p.cells(); len(cells) > 0 && cells[0].Lanes().Logs[0].Promised > before+1000 {
					leapt = p
				}
			}
			return leapt != nil
		})
		w.isolate(euNorth, bothWays)
		w.run(2 * second)
		taken := w.order(leapt.node.Region, call.Vouch, 0)
		w.run(3 * second)
		w.expect(*taken == 0, "the order was taken")
		w.expectWait(leapt.node.Region, w.homed(leapt.node.Region, "user"), "word from eu-north")
	})
}

func TestStatusNamesOnlyOrdersThatWouldBeTaken(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions = 2
	playOn(t, l, 1, func(w *world) {
		partition := w.homed(usEast, "user")
		w.kill(w.nodesIn(usWest)...)
		w.reboot(w.nodesIn(usEast)...)()
		w.run(5 * second)
		w.expectWait(usEast, partition, "`homestead vouch`", "if us-west is gone for good, starting it with empty folders")
		w.insist(usEast, call.Vouch, 0)
		w.expectWait(usEast, partition, "any other region to record")
	})
}
