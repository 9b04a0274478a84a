package sim

import "testing"

// No third region can relay, and every other pair of nodes is in touch.
func TestLeadersThatCannotReachEachOtherHandOver(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions = 2
	for _, d := range []direction{outward, bothWays} {
		playOn(t, l, scriptSeeds, func(w *world) {
			w.cut([]*process{w.leader(usWest)}, d, []*process{w.leader(usEast)})
			w.run(2500 * millisecond)
			w.must(w.write(w.gateway(usWest), w.homed(usWest, "user")))
			w.must(w.write(w.gateway(usEast), w.homed(usEast, "user")))
		})
	}
}
