package sim

import (
	"slices"
	"testing"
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

		restartOthers()
		w.until("the erasure", func() bool { return !slices.ContainsFunc(founders, keeps) })
		w.expectNext(usEast, partition, 1)
	})
}
