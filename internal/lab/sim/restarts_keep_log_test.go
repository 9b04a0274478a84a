package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
)

// restartInTurn crashes and starts nodes, but only one of a region's at a time.
func (w *world) restartInTurn(times int, nodes []*process) {
	for turn := range times * topology.CellSize {
		var some []*process
		for i := turn % topology.CellSize; i < len(nodes); i += topology.CellSize {
			some = append(some, nodes[i])
		}
		w.kill(some...)()
		w.run(2 * second)
	}
}

func TestRestartsCostAFeedNoChanges(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions, l.nodesPerRegion, l.shards, l.keptSegments = 2, 6, 6, 2
	playOn(t, l, 1, func(w *world) {
		name, key, written := w.nameIn(3, ":0"), "count:{"+w.nameIn(0, "")+"}", 0
		stream := "feed:{" + name + ":0}"
		write := func() {
			for range 20 {
				written++
				w.answerTo(call.Write, key, "SET", key, fmt.Sprint(written))
			}
		}
		w.feedOrder("CREATE", name, "MATCH", key, "STREAMS", "1")
		writes := func(p *process) bool { return len(p.cells()) > 0 && p.cells()[0].Shard() == 0 }
		writers := slices.DeleteFunc(slices.Clone(w.nodes()), func(p *process) bool { return !writes(p) })
		restart := w.kill(slices.DeleteFunc(slices.Clone(w.nodes()), writes)...)
		write()
		_, err := w.askAny(call.StrongRead, stream, "XLEN", stream)
		w.expect(err != nil, "the stream is not down")
		w.restartInTurn(6, writers)
		w.run(5 * second)
		restart()
		write()
		w.await(2*time.Minute, func() string {
			if w.run(second); w.answerTo(call.StrongRead, stream, "XLEN", stream).Int != int64(written) {
				return "the feed lacks changes"
			}
			return ""
		})
	})
}

func TestRestartsCostARegionThatIsAwayNoCopy(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions, l.keptSegments = 3, 2
	playOn(t, l, 1, func(w *world) {
		restart := w.kill(w.nodesIn(euWest)...)
		w.run(5 * second)
		w.stock(usWest, usWest, "missed", 20, 100, millisecond)
		w.restartInTurn(6, append(w.nodesIn(usWest), w.nodesIn(usEast)...))
		restart()
		w.awaitReady(euWest)
		w.run(10 * second)
		w.expect(w.coverage[loaded] == 0, "the region has loaded a copy")
	})
}
