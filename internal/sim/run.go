package sim

import (
	"math/rand/v2"
)

// Result is what came of a run.
type Result struct {
	// Err is the first thing that went wrong, if any.
	Err      error
	Coverage Coverage
	// Fingerprint covers every frame that was sent, and when.
	Fingerprint uint64
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0x686f6d65)) }

// Run simulates the cluster, the clients and the faults that a seed stands for.
// Runs share nothing, so many may go on at once.
func Run(seed uint64, trace Trace) Result {
	random := newRandom(seed)
	w := newWorld(random, randomLayout(random), trace)
	w.tracef(nil, "seed %d: %+v", seed, w.layout)
	err := w.attempt(func() {
		if w.chance(0.9) { // or else the faults hit a cluster that is being founded
			w.await(recoveryTime, func() string { return w.unready(w.nodes()) })
		}
		clients := w.startWorkload(pick(random, 100*millisecond, 400*millisecond, second), pick(random, 0, 0.02, 0.15))
		w.run(w.between(0, second))
		w.torment(w.between(2*second, 12*second))
		w.run(w.between(0, 4*second))
		clients.stopped = true
		w.conclude()
	})
	return Result{err, w.coverage, w.network.fingerprint}
}
