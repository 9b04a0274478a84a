package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
)

// The data is only in folders from before its cells moved. One other folder still has the later directory.
func TestALaterDirectoryErasesNoRestoredReplica(t *testing.T) {
	t.Parallel()
	playRoomy(t, func(w *world, founders, spares []*process) {
		partition := w.homed(usEast, "user")
		w.must(w.write(w.gateway(usEast), partition))
		w.run(second)
		restore := w.backUp()
		w.evacuate(founders, spares)

		later := spares[0].folder.directory
		restartOthers := w.kill(w.outside(usEast)...)
		restartFounders, restartSpares := restore(founders...), w.wipe(spares...)
		spares[0].folder.directory = later
		restartFounders()
		restartSpares()
		w.until("the retirement", func() bool { return len(holders(founders)) == 0 })
		w.run(5 * second)
		keeps := func(p *process) bool { return p.cells()[0].Group().Applied().Index > 0 }
		w.expect(!slices.ContainsFunc(founders, func(p *process) bool { return !keeps(p) }), "a replica was erased for members that have nothing")

		w.unattended = true
		restartOthers()
		w.expectWaitFor(partition, spares...)
		w.insist(usWest, call.Vouch, 0)
		w.until("the erasure", func() bool { return !slices.ContainsFunc(founders, keeps) })
		w.expectNext(usEast, partition, 1)
	})
}

// As above, but an order is needed, as the other regions' machines know that their restored folders are old.
func TestNoOrderPassesOverARestoredReplicaThatHasRetired(t *testing.T) {
	t.Parallel()
	for name, order := range map[string]call.Request{"declare-lost": {Kind: call.DeclareLost, Region: usEast}, "start-empty": {Kind: call.StartEmpty}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playRoomy(t, func(w *world, founders, spares []*process) {
				partition := w.homed(usEast, "user")
				w.must(w.write(w.gateway(usEast), partition))
				w.run(second)
				restore := w.backUp()
				w.evacuate(founders, spares)
				w.unattended, w.watch.stopped = true, true

				later, restoreOthers := spares[0].folder.directory, restore
				if order.Kind == call.StartEmpty {
					restoreOthers = w.wipe
				}
				restart := all(restore(founders...), w.wipe(spares...), restoreOthers(others(w.nodes(), w.nodesIn(usEast)...)...))
				spares[0].folder.directory = later
				restart()
				w.run(10 * second)
				waiting := func() string { return w.leader(usEast).cells()[0].Status().Waiting }
				w.expect(strings.Contains(waiting(), "begin again at step 1") && !strings.Contains(waiting(), "`homestead"), "status says: %s", waiting())
				taken := w.command(usEast, order)
				w.run(3 * second)
				w.expect(*taken == 0, "the order was taken")

				w.kill(founders...)
				w.run(5 * second)
				w.expect(strings.Contains(waiting(), "`homestead "+name), "with the former members stopped, status says: %s", waiting())

				restore(w.nodes()...)()
				w.run(10 * second)
				for region := range topology.Region(w.regions) {
					w.command(region, call.Request{Kind: call.DeclareLost, Region: region})
				}
				w.await(recoveryTime, w.unsettled)
				w.expectNext(usEast, partition, 1)
			})
		})
	}
}

// Only us-east has a backup, and the order goes to another region.
func TestNoRegionStartsEmptyWhileAnotherHasARetiredReplica(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.nodesPerRegion, l.lostAfter = 6, 5*second
	playUnwatched(t, l, func(w *world) {
		founders, spares := w.nodesIn(usEast)[:3:3], w.nodesIn(usEast)[3:]
		w.must(w.write(w.gateway(usEast), w.homed(usEast, "user")))
		w.run(second)
		restore := w.backUp()
		w.evacuate(founders, spares)
		w.unattended = true

		later := spares[0].folder.directory
		restart := all(restore(founders...), w.wipe(others(w.nodes(), founders...)...))
		spares[0].folder.directory = later
		restart()
		w.run(10 * second)
		for _, region := range regions(usEast, usWest) {
			waiting := w.leader(region).cells()[0].Status().Waiting
			w.expect(strings.Contains(waiting, "begin again at step 1"), "status says: %s", waiting)
		}
		w.command(usWest, call.Request{Kind: call.StartEmpty})
		w.run(3 * second)
		w.expect(w.coverage["starting the shard empty, on an operator's order"] == 0, "the order was taken")
	})
}
