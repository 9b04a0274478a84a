package sim

import "testing"

// Each process has been idle since the nodes died, and so has yet to miss the cell's leader.
func TestTheFirstWriteWaitsForNoElectionThatCannotCome(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		nodes := w.nodesIn(usEast)
		one, other := w.homed(usEast, "first"), w.homed(usEast, "second")
		restart := w.kill(nodes[:2]...)
		w.run(5 * second)
		w.must(w.write(w.gateway(usEast), one))
		w.must(w.write(nodes[2], other))
		restart()
	})
}
