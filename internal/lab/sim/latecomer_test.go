package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

// A member that has missed a recovery counts as having forgotten, until both others have recorded its folder.
func TestADiskThatIsLostAsALatecomerReturnsNeedsNobody(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.shards = 1
	w := newWorld(newRandom(0), l, flaggedTrace())
	var late, lost []*process
	for region := range topology.Region(w.regions) {
		late, lost = append(late, w.nodesIn(region)[2]), append(lost, w.nodesIn(region)[1])
	}
	var waiting string
	if err := w.attempt(func() {
		w.await(recoveryTime, w.unsettled)
		w.unattended = true
		partition := w.homed(usWest, "user")
		w.expectNext(usWest, partition, 0)
		clear(w.coverage)
		w.reboot(w.nodes()...)()
		w.until("a first recovery", func() bool { return w.coverage["the cell has recovered"] > 0 })
		comeBack := w.kill(late...)
		w.await(recoveryTime, func() string { return w.unready(w.nodes(), late...) })
		w.expectNext(usWest, partition, 1)

		comeBack()
		w.freeze(lost...)
		w.run(200 * millisecond)
		w.wipe(lost...)()
		w.run(recoveryTime)
		if waiting = w.unready(w.nodes()); waiting != "" {
			for _, p := range append(late, lost...) {
				w.command(p.node.Region, call.Request{Kind: call.DeclareNodeLost, Node: p.node.ID})
			}
		}
		w.await(recoveryTime, w.unsettled)
		w.expectNext(usWest, partition, 2)
	}); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "latecomer-counts-as-forgetful", func(t testing.TB) {
		if waiting != "" {
			t.Fatal(waiting)
		}
	})
}
