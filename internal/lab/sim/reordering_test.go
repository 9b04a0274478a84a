package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/transport"
)

func TestALargeWriteThatOvertakesAnotherHoldsNoneUp(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		for _, partition := range []string{"before", "large", "after"} {
			w.pin(partition, usWest)
		}
		via := w.leader(euWest)
		write := func(partition string, ballast int) *request {
			r := w.send(via, &request{Op: history.Op{Kind: history.Write, Partition: partition, ID: w.nextWrite()}, ballast: ballast})
			w.run(5 * millisecond)
			return r
		}
		w.must(write("large", lane.LargeBytes)) // which has its links measured
		w.run(2 * second)                       // until small ones take their own connection again
		w.network.link(via, w.leader(usWest)).sockets[transport.Writes].arrives = w.now + 150*millisecond
		for _, r := range []*request{write("before", 0), write("large", lane.LargeBytes), write("after", 0)} {
			w.must(r)
			w.expect(r.End-r.Start < 600*millisecond, "the write to %s took %v", r.Partition, r.End-r.Start)
		}
	})
}
