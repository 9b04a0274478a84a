package sim

import (
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
)

// The folders have final entries that the cluster went on without, and no member is left to outrank them.
func TestACellsDeclaredFoldersReturnTogetherAndAreSetAside(t *testing.T) {
	t.Parallel()
	for _, stop := range stops {
		play(t, func(w *world) {
			m, partition := w.unattendedMounts(), w.homed(usWest, "user")
			west, lost := w.nodesIn(usWest), slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast))
			back := w.kill(others(w.nodes(), lost...)...)
			w.expectNext(usWest, partition, 0)
			w.run(3 * second)
			w.watch.stopped, w.watch.rivalry, w.receipts, w.history.Ops = true, true, nil, nil // the orders give that write up
			all(m.swap(lost...), back)()
			w.expectWaitFor(partition, lost...)
			w.insist(usWest, call.DeclareLost, usWest)
			w.insist(usEast, call.DeclareLost, usEast)
			w.expectNext(usWest, partition, 0)
			w.run(3 * second)
			all(stop(w, west...), m.swap(west...))()
			w.until("the data's being set aside", func() bool {
				return !slices.ContainsFunc(west, func(p *process) bool { return len(p.givenUp()) != 1 })
			})
			w.expectNext(usWest, partition, 1)
		})
	}
}

// Two folders make a quorum. The member that was never declared is late, or has lost its own.
func TestTwoDeclaredFoldersReturnWithoutTheThirdAndAreSetAside(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		writes int
		empty  bool
	}{"late": {1, false}, "empty": {1, true}, "late, beyond the logs": {300, false}, "empty, beyond the logs": {300, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOn(t, crampedLayout(), 3, func(w *world) {
				m, partition := w.unattendedMounts(), w.homed(usWest, "user")
				east := w.nodesIn(usEast)
				lost := slices.Concat(w.nodesIn(usWest)[:2], east[:2])
				back := w.kill(others(w.nodes(), lost...)...)
				w.expectNext(usWest, partition, 0)
				w.run(3 * second)
				w.watch.stopped, w.receipts, w.history.Ops = true, nil, nil // the orders give that write up
				all(m.swap(lost...), back)()
				w.expectWaitFor(partition, lost...)
				w.insist(usWest, call.DeclareLost, usWest)
				w.insist(usEast, call.DeclareLost, usEast)
				for i := range c.writes {
					w.expectNext(usWest, partition, i)
				}
				w.run(3 * second)
				third := w.kill(east[2])
				if c.empty {
					all(third, m.swap(east...))()
				} else {
					m.swap(east[:2]...)()
				}
				w.until("the data's being set aside", func() bool {
					return !slices.ContainsFunc(east[:2], func(p *process) bool { return len(p.givenUp()) != 1 })
				})
				w.expectNext(usEast, partition, c.writes)
				if !c.empty {
					third()
				}
			})
		})
	}
}
