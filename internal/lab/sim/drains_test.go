package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/directory"
)

func TestADrainOutlivesItsRegionsDisks(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), 2, func(w *world) {
		drain := func(kind call.Kind) {
			w.insist(usWest, kind, 0)
			l, stored := w.leader(usWest).life, false
			l.do(func() {
				l.Post(func() {
					l.host.Directory().Amend(func(r *directory.Record) error {
						r.Drained = kind == call.Drain
						return nil
					}, func(err error) { stored = err == nil })
				})
			})
			w.until("the record", func() bool { return stored })
		}
		drain(call.Drain)
		w.run(5 * second)
		w.wipe(w.nodesIn(usWest)...)()
		w.run(20 * second)
		owner := w.leader(usEast).cells()[0].Status().Lanes[usWest].Owner
		w.expect(owner == w.cluster.Regions[usEast], "the lane is owned by %s", owner)
		drain(call.Undrain)
	})
}
