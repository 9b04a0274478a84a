package sim

import (
	"fmt"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
)

// The links have ample room, and the lane is written at more than a fetch's usual four batches in each round trip.
func TestARegionCatchesUpWithALaneThatOutrunsItsFetches(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.shards, l.keptSegments, l.limits.IndexBytes, l.limits.BatchBytes = 1, 1<<20, 1<<30, 256
	playOn(t, l, scriptSeeds, func(w *world) {
		user := w.homed(usEast, "user")
		var write func()
		writing := true
		write = func() {
			var value string
			for len(value) < 1<<10 {
				value += fmt.Sprintf("%x", w.random.Uint64())
			}
			w.offer(w.gateway(usEast), callOf(call.Write, user, []string{"SET", user, value}), func() {})
			if writing {
				w.after(20*millisecond, write)
			}
		}
		write()
		restart := w.kill(w.nodesIn(usWest)...)
		w.run(20 * second)
		restart()
		w.await(recoveryTime, w.unsettled)
		writing = false // so that the replicas can be compared
	})
}
