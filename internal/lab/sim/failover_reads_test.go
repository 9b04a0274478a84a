package sim

import (
	"fmt"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// It fetched what the cell had missed as a returning region does, from 64 KiB up. One slow read holds up a whole pipeline.
func TestANewLeaderSoonReadsBusyLanesOfOtherRegions(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		var reads []*request
		back := func() {}
		for i := range 150 {
			if i == 25 {
				back = w.kill(w.leader(usEast))
			}
			for region := range topology.Region(w.regions) {
				w.writeLarge(w.gateway(region), w.homed(region, fmt.Sprint("user", i)), 10_000)
				if i >= 25+80 {
					reads = append(reads, w.read(w.gateway(usEast), w.homed(region, "reader"), history.Session))
				}
			}
			w.run(10 * millisecond)
		}
		for _, r := range reads {
			w.must(r)
		}
		w.expect(longest(reads) < 10*millisecond, "0.8 s after the leader's death, a read took %v", longest(reads))
		back()
	})
}
