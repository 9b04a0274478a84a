package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// keepBusy has every region write about a thousand times a second, for a while. It returns
// by how much the slowest write outlasted its region's nearest round trip.
func (w *world) keepBusy(span time.Duration, meanwhile func()) (worst time.Duration) {
	var writes []*request
	for began, i := w.now, 0; w.now-began < span; i++ {
		for region := range topology.Region(w.regions) {
			writes = append(writes, w.write(w.gateway(region), w.homed(region, fmt.Sprint("user", i%200))))
		}
		meanwhile()
		w.run(w.between(0, 2*millisecond))
	}
	for i, r := range writes {
		region := topology.Region(i % w.regions)
		w.expect(w.wait(r).Outcome == history.OK, "a write has failed: %+v", r.Op)
		worst = max(worst, r.End-r.Start-w.cluster.RTT[region][w.cluster.ByDistance(region)[1]])
	}
	return worst
}

func busyLayout() layout {
	l := referenceLayout()
	l.shards, l.diskTime = 3, 400*microsecond
	l.limits.DirtyBytes = 64 << 20 // and so a cache that has every user
	return l
}

// Wall clocks are a little off, so a partner's batch may need a sync of its own.
func TestBusyNodesSyncAtMostTwiceABeat(t *testing.T) {
	t.Parallel()
	playOn(t, busyLayout(), 1, func(w *world) {
		syncs := func() (n uint64) {
			for _, p := range w.nodes() {
				count, _, _ := p.life.host.SyncTimes().Read()
				n += count
			}
			return n
		}
		w.keepBusy(second/2, func() {})
		before := syncs()
		worst := w.keepBusy(second, func() {})
		each := (syncs() - before) / uint64(len(w.nodes()))
		const beats = (260 + 95) / 2 // a second, of the far pair and the near one
		w.expect(each < 2*beats && worst < 16*millisecond, "%d syncs on each node, and a write waited %v", each, worst)

		w.run(second)
		for range 200 {
			w.run(w.between(0, 200*millisecond))
			r := w.must(w.write(w.gateway(usWest), w.homed(usWest, fmt.Sprint("user", w.random.IntN(200)))))
			w.expect(r.End-r.Start < w.cluster.RTT[usWest][usEast]+5*millisecond, "a lone write took %v", r.End-r.Start)
		}
	})
}

func TestOneStalledDiskDelaysNoWrite(t *testing.T) {
	t.Parallel()
	playOn(t, busyLayout(), 1, func(w *world) {
		w.keepBusy(second/2, func() {})
		victims, stallAt := slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast)), w.now
		worst := w.keepBusy(1800*millisecond, func() {
			if w.now >= stallAt {
				w.after(40*millisecond, w.freeze(victims[0]))
				victims, stallAt = append(victims[1:], victims[0]), w.now+150*millisecond
			}
		})
		w.expect(worst < 20*millisecond, "a write waited %v", worst)
	})
}
