package sim

import (
	"slices"
	"testing"
	"time"
)

func TestNodesPassCallsOnWhileTheyReadTheirDisks(t *testing.T) {
	t.Parallel()
	for name, count := range map[string]int{"one": 1, "a region": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, func(w *world) {
				nodes, partition := w.nodesIn(usEast)[:count], w.homed(usEast, "user")
				w.must(w.write(nodes[0], partition))
				restart := w.kill(nodes...)
				w.run(6 * second)
				for _, p := range nodes {
					p.openingTime = w.between(5*second, 8*second)
				}
				restart()
				w.run(300 * millisecond)
				p := w.probe(nodes[0], partition, false)
				w.run(4 * second)
				w.expect(len(nodes[0].cells()) == 0, "it has opened already")
				w.run(6 * second)
				w.stop(p)
				w.expect(p.failure() == "", "a request failed: %s", p.failure())
				w.expect(w.coverage[rebuilt]+w.coverage[loaded] == 0, "a disk that was being read passed for an empty one")
			})
		})
	}
}

func TestANodeThatNeverGetsItsDiskReadIsReplaced(t *testing.T) {
	t.Parallel()
	for name, life := range map[string]time.Duration{"it hangs": 20 * second, "it fails, and is started again": second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := crampedLayout()
			l.regions, l.nodesPerRegion, l.lostAfter = 2, 4, 5*second
			playOn(t, l, 1, func(w *world) {
				east := w.nodesIn(usEast)
				sick := east[slices.IndexFunc(east, (*process).votes)]
				sick.openingTime = time.Hour
				for end := w.now + 20*second; w.now < end; w.run(life) {
					restart := w.kill(sick)
					w.run(second)
					restart()
				}
				w.awaitVoters(second, others(east, sick)...)
				sick.openingTime = 0
				w.kill(sick)()
			})
		})
	}
}
