package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
)

// Two regions take a lane over, and forget it. They are later restored to that moment.
// The third never loses anything, and holds both writes.
func TestFoundForgottenEpochReturns(t *testing.T) {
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

// An order is given while no other region can hear of it. One member keeps its disk, and
// the other two are replaced, recover, and confirm a write before it returns.
func TestFoundOrderThatNoRegionHasHeardOf(t *testing.T) {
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
func TestFoundOldDiskBringsBackADeclarationOfARegion(t *testing.T) {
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
