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
