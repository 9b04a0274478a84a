package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

// A machine comes back with an old disk, and with the marks that went with it. It and a member that
// lags vouch for their cell, while the write's three other holders are silent.
func TestRevertedMachineVouchesForNothing(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions = 3
	knownbug.Expect(t, "reverted-memory", func(t testing.TB) {
		w := newWorld(newRandom(0), l, flaggedTrace())
		w.watch.stopped = true
		if err := w.attempt(func() {
			w.await(recoveryTime, w.unsettled)
			west, partition := w.nodesIn(usWest), w.homed(usWest, "user")
			heal, laggard := w.cut(w.in(euWest), bothWays, others(w.processes, w.in(euWest)...)), w.kill(west[1])
			w.run(5 * second)
			restore := w.backUp()
			mark, _ := west[0].marks.Load(0)
			w.must(w.write(w.gateway(usWest), partition))

			w.kill(append(w.nodesIn(usEast), west[2])...)
			reverted := restore(west[0])
			west[0].marks.Store(0, mark)
			all(reverted, laggard, heal)()
			w.run(10 * second)
			read := w.wait(w.read(w.gateway(usWest), partition, history.Strong))
			w.expect(read.Outcome != history.OK || read.Position == 1, "a strong read misses a confirmed write")
		}); err != nil {
			t.Fatal(err)
		}
	})
}
