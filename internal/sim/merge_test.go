package sim

import (
	"fmt"
	"testing"

	"github.com/homestead-db/homestead/internal/history"
	"github.com/homestead-db/homestead/internal/topology"
)

const merging = "no region is ahead in every lane, so merging with one"

// strandHalves splits the map while both halves write and move users, and then loses every
// node's log. Each half has the only copy of its writes, and no entries to send.
func (w *world) strandHalves() (heal func()) {
	heal = w.apart(regions(usWest, usEast), bothWays, euWest, euNorth)
	for i := range 40 {
		for _, pair := range [][2]topology.Region{{usWest, usEast}, {euWest, euNorth}} {
			partition := w.homed(pair[i%2], fmt.Sprint("user", i%7))
			w.must(w.write(w.gateway(pair[0]), partition))
			if i%5 == 0 {
				w.wait(w.move(w.gateway(pair[0]), partition, pair[(i+1)%2]))
			}
		}
	}
	w.run(5 * second) // for the checkpoints
	w.replace(func(p *process) *folder {
		disk := p.folder.disk.(*model)
		disk.log = log{damaged: true}
		return p.folder
	}, w.nodes()...)()
	return heal
}

// They used to wait for ever, each for a copy that was ahead in every lane.
func TestHalvesThatLostTheirLogsMerge(t *testing.T) {
	playOn(t, crampedLayout(), scriptSeeds, func(w *world) {
		w.strandHalves()()
		w.await(recoveryTime, w.unsettled)
		w.expectSeen(merging)
		w.expectServed(w.gateway(euNorth), w.homed(usWest, "user0"))
	})
}

func TestMergeOutlivesAnyInterruption(t *testing.T) {
	playOn(t, crampedLayout(), 24, func(w *world) {
		w.strandHalves()()
		var merger *process
		w.overhear = func(p *process, event string) {
			if event == merging && merger == nil {
				merger = p
			}
		}
		w.until("a merge", func() bool { return merger != nil })
		w.run(w.between(0, pick(w.random, 30*millisecond, 400*millisecond)))
		victims := pick(w.random, []*process{merger}, w.nodesIn(merger.node.Region), w.nodesIn(euWest), w.nodes())
		w.after(w.between(0, 3*second), pick(w.random, w.kill, w.reboot, w.pause)(victims...))
		w.run(4 * second)
		w.await(recoveryTime, w.unsettled)
		w.must(w.read(w.gateway(usWest), w.homed(euWest, "user0"), history.Strong))
	})
}
