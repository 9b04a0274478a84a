package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// The member that has missed a recovery takes a folder epoch, which the one that loses its disk never records.
func TestADiskThatIsLostAsALatecomerReturnsNeedsNobody(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.shards = 1
	w := newWorld(newRandom(0), l, flaggedTrace())
	var late, lost []*process
	for region := range topology.Region(w.regions) {
		late, lost = append(late, w.nodesIn(region)[2]), append(lost, w.nodesIn(region)[1])
	}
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
		w.await(recoveryTime, func() string { return w.unready(w.nodes()) })
		w.await(recoveryTime, w.unsettled)
		w.expectNext(usWest, partition, 2)
	}); err != nil {
		t.Fatal(err)
	}
}
