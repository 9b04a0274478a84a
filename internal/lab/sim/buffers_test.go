package sim

import (
	"bytes"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A forgotten reference does no harm, so nothing else would show that frames are left to the collector.
func TestAHealthyClusterGivesItsFramesBack(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.limits.BatchBytes = 1 << 10
	playOn(t, l, 1, func(w *world) {
		var probers []*prober
		for region := range topology.Region(len(w.cluster.Regions)) {
			partition := w.homed(region, "user")
			w.pin(partition, region)
			probers = append(probers, w.probe(w.leader(region), partition, false), w.probe(w.leader(usWest), partition, false))
		}
		w.run(second)
		var frames, originals [][]byte
		w.network.pooled = func(frame []byte) { frames, originals = append(frames, frame), append(originals, bytes.Clone(frame)) }
		w.run(second)
		w.network.pooled = nil
		w.run(3 * second)
		w.stop(probers...)
		kept := 0
		for i, frame := range frames {
			if bytes.Equal(frame, originals[i]) {
				kept++
			}
		}
		w.expect(len(frames) > 1000 && kept < len(frames)/100, "%d of %d frames are still held", kept, len(frames))
	})
}
