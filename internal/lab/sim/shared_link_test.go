package sim

import (
	"fmt"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/history"
)

// Each write fits the link, and each node used to send its own as if it had the link to itself.
func TestLargeWritesOfSeveralNodesShareOneLink(t *testing.T) {
	t.Parallel()
	l := roomyLayout()
	l.shards = 6
	playOn(t, l, scriptSeeds, func(w *world) {
		w.throttleAll(5_000_000)
		w.amidNeighbours(second, func() {
			for round := range 3 {
				var writes []*request
				for i := range 9 {
					writes = append(writes, w.writeLarge(w.gateway(usWest), w.homed(usWest, fmt.Sprint("photo", i)), 2*megabyte))
				}
				written := 0
				for _, r := range writes {
					w.wait(r)
					w.expect(r.Outcome == history.OK || r.Outcome == history.Refused, "got %+v", r.Op)
					if r.Outcome == history.OK {
						written++
					}
				}
				w.expect(written > 0, "round %d wrote nothing", round)
				w.run(3 * second)
			}
		})
	})
}
