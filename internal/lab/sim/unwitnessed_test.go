package sim

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
)

// After a power cut, one node in each region stays down.
func TestStatusAsksForNoVouchThatNoRegionCouldRecord(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition, dead := w.homed(usWest, "user"), w.nth(2)
		w.expectNext(usWest, partition, 0)
		w.unattended = true
		w.reboot(dead...)
		w.reboot(others(w.nodes(), dead...)...)()
		for range 2 {
			w.run(8 * second)
			waiting := w.leader(usWest).cells()[0].Status().Waiting
			w.expect(!strings.Contains(waiting, "vouch") && strings.Contains(waiting, "declare-lost us-east-3"), "status says: %s", waiting)
			for region := range topology.Region(w.regions) {
				w.insist(region, call.Vouch, 0)
			}
		}
		w.command(usEast, call.Request{Kind: call.DeclareNodeLost, Node: dead[usEast].node.ID})
		w.expectNext(usWest, partition, 1)
	})
}
