package sim

import (
	"fmt"
	"math/rand/v2"
)

// drawLulls returns faults that each strike a cluster whose replicas are quiescent, and clients that come at any time after.
func drawLulls(random *rand.Rand, l *layout) func(*world) {
	l.shards = pick(random, 1, 2, 5)
	return func(w *world) {
		for range 3 {
			w.await(recoveryTime, w.unsettled)
			for end := w.now + 8*second; w.now < end && w.unquiet() != ""; {
				w.run(w.between(0, 200*millisecond))
			}
			quiet := w.unquiet() == ""
			w.run(w.between(0, second))

			var clients *workload
			delay := pick(random, 0, w.between(0, 400*millisecond), w.between(0, 3*second))
			w.after(delay, func() { clients = w.startWorkload(pick(random, 100*millisecond, second), 0.02) })
			undrain := w.torment(w.between(100*millisecond, 3*second), traps[0], 0)
			if quiet {
				w.cover("fault: among quiescent replicas")
			}
			w.run(delay + w.between(0, second))
			clients.stopped = true
			undrain()
		}
	}
}

// unquiet objects unless nine replicas in ten are quiescent. Those that have a directory's record are often read.
func (w *world) unquiet() string {
	quiescent, all := 0, 0
	for _, p := range w.nodes() {
		if p.life != nil {
			quiescent, all = quiescent+p.life.host.Quiescent(), all+len(p.life.host.Cells())
		}
	}
	if 10*quiescent < 9*all {
		return fmt.Sprintf("%d replicas of %d are quiescent", quiescent, all)
	}
	return ""
}
