package sim

import (
	"slices"
	"testing"
)

// With 512 bytes of cache, two partitions' writes evict each other's loads, and
// must get on without them. The leader's disk is slow, but not enough to hand over.
func TestSlowDiskAndNextToNoCache(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions, l.diskTime, l.limits.DirtyBytes = 5, 20*millisecond, 2<<10
	slowDisk := slices.IndexFunc(lastingFaults, func(f lastingFault) bool { return f.name == "slow disk" })
	drawOrdeal(uint64(slowDisk), &l) // which fits the layout to the fault
	playOn(t, l, 1, func(w *world) {
		o := &ordeal{nemesis: &nemesis{world: w}, impaired: []*process{w.leader(euWest)}}
		for _, home := range regions(euNorth, asia) {
			w.must(w.move(w.gateway(home), w.homed(home, "probe"), euWest))
		}
		w.slow(w.leader(euWest), slowness{disk: 42 * millisecond})
		o.demandProgress()
	})
}
