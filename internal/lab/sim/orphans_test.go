package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/transport"
)

// haunt has a home's leader order writes that its followers never get, one of them a traveller's. What it
// then sent abroad keeps arriving, at whoever leads there. That includes beacons, which put off any takeover.
func (n *nemesis) haunt(home topology.Region) (end func()) {
	type letter struct {
		to    topology.Region
		frame []byte
	}
	var held []letter
	ghost, name := n.leader(home), n.homed(home, "haunted")
	n.write(n.leader(n.cluster.ByDistance(home)[2]), name)
	n.network.eavesdrop = func(from, to *process, frame []byte) {
		if from == ghost && to.node.Region != home {
			held = append(held, letter{to.node.Region, frame})
		}
	}
	rejoin, reconnect := n.cut([]*process{ghost}, bothWays, others(n.nodesIn(home), ghost)), func() {}
	if n.chance(0.5) {
		reconnect = n.cut([]*process{ghost}, outward, n.outside(home))
	}
	for range 4 {
		n.write(ghost, name)
		n.run(25 * millisecond)
	}
	n.network.eavesdrop = nil
	all(rejoin, reconnect, n.kill(ghost))()

	stop := n.repeatedly(func() {
		for _, l := range held {
			if n.chance(0.5) {
				n.leader(l.to).life.arrive(ghost, transport.Writes, l.frame)
			}
		}
	})
	return n.record(history.Fault{Name: "repeat the frames of " + ghost.node.Name}, stop)
}

func TestOrphansComeBackAtTheWorstTimes(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]func(n *nemesis){
		"while the partner loads": func(n *nemesis) {
			n.haunt(usWest)
			n.interruptLoad()
			n.haunt(usWest)
			n.until("a load", func() bool { return n.coverage[loaded] > 0 })
		},
		"while the partner is rebuilt": func(n *nemesis) {
			n.haunt(usWest)
			n.trapRebuilds()
		},
		"while the halves merge": func(n *nemesis) {
			n.haunt(usWest)
			n.trapLoads()
			n.expectSeen(merging)
		},
		"as the partner forms again without its paused leader": func(n *nemesis) {
			thaw, before := n.freeze(n.nodesIn(usWest)...), n.last(usEast, usWest)
			n.write(n.leader(usWest), n.homed(usWest, "user"))
			n.until("the partner's commit", func() bool { return n.last(usEast, usWest) > before })
			leader := n.leader(usEast)
			resume := pick(n.random, n.pause, func(p ...*process) func() { return n.suspend(wallClock, p...) })(leader)
			if restart := pick(n.random, n.reboot, n.age, n.empty)(others(n.nodesIn(usEast), leader)...); restart != nil {
				restart()
			}
			n.after(n.between(0, 900*millisecond), thaw)
			n.run(n.between(0, 6*second))
			resume()
			n.run(n.between(0, 200*millisecond))
			n.raid(usWest, 0)
		},
		"once an operator has vouched for the home": func(n *nemesis) {
			n.haunt(usWest)
			n.isolate(euNorth, bothWays)
			n.reboot(n.nodesIn(usWest)...)()
			n.run(600 * millisecond)
			n.insist(usWest, call.Vouch, 0)
			n.run(n.between(0, 2*second))
			n.expectSeen("going on, on an operator's word that the disks are not old")
			n.haunt(usWest)
		},
		"during takeovers": func(n *nemesis) {
			n.after(n.between(0, second), n.haunt(usWest))
			n.run(n.between(0, 500*millisecond))
			n.kill(n.leader(usEast))()
			n.focus = usWest
			n.trapTakers()
			n.until("a takeover", func() bool { return n.coverage[takeover] > 0 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := crampedLayout()
			l.limits.ChunkBytes = 256
			playOn(t, l, scriptSeeds, func(w *world) {
				n := &nemesis{world: w, focus: usEast}
				n.backups, w.overhear = append(n.backups, w.backUp()), n.ambush
				stop := w.keepPatching()
				w.run(second)
				script(n)
				n.run(3 * second)
				n.over = true
				stop()
			})
		})
	}
}
