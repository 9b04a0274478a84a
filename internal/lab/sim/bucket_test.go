package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

// A newcomer offloaded on the word of the leader that it replaced, which then erased the last files on any disk.
func TestMovesLeaveSomeDiskWithAllOfAShard(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions, l.nodesPerRegion, l.shards = 2, 6, 4
	playOn(t, l, 2, func(w *world) {
		w.bucket = new(buckettest.Memory)
		w.kill(w.nodes()...)()
		w.await(recoveryTime, w.unsettled)
		for i := range 2000 {
			order := history.Op{Kind: history.Write, Partition: w.homed(usWest, fmt.Sprint("user", i)), ID: w.nextWrite()}
			w.send(w.gateway(usWest), &request{Op: order, order: 1})
			w.run(millisecond)
		}
		nodes := w.nodesIn(usEast)
		atRest := func() bool {
			whole := make([]int, w.shards)
			for _, p := range nodes {
				for _, c := range p.cells() {
					if !c.Group().Retired() && !c.Partial() {
						whole[c.Shard()]++
					}
				}
			}
			w.expect(slices.Min(whole) > 0, "the shards are whole on %v disks", whole)
			return slices.Max(whole) == 1
		}
		w.until("followers that have offloaded", atRest)
		w.holdsFetches = true // so a shard's preferred leader may not be the member that is whole
		for range 8 {
			order := slices.Clone(nodes)
			w.random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
			w.reassign(order[0], order[:4], order[4:])
			for end := w.now + 15*second; w.now < end; w.run(10 * millisecond) {
				atRest()
			}
		}
		w.holdsFetches = false
		w.until("followers that have offloaded again", func() bool { return atRest() && w.unplaced() == "" })
	})
}
