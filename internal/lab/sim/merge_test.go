package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// strandHalves splits the map while both halves write and move users, and then loses every
// node's log. Each half has the only copy of its writes, and no entries to send.
func (w *world) strandHalves() (heal func()) {
	heal = w.apart(regions(usWest, usEast), bothWays, euWest, euNorth)
	for i := range 40 {
		for _, pair := range [][2]topology.Region{{usWest, usEast}, {euWest, euNorth}} {
			partition := w.homed(pair[i%2], fmt.Sprint("user", i%7))
			w.must(w.write(w.gateway(pair[0]), partition))
			if i%5 == 0 {
				w.wait(w.move(w.gateway(pair[0]), partition, pair[(i+1)%2]))
			}
		}
	}
	w.run(5 * second) // for the checkpoints
	w.replace(func(p *process) *folder {
		disk := p.folder.disk.(*model)
		disk.log = log{}
		return p.folder
	}, w.nodes()...)()
	return heal
}

// They used to wait for ever, each for a copy that was ahead in every lane.
func TestHalvesThatLostTheirLogsMerge(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), scriptSeeds, func(w *world) {
		w.strandHalves()()
		w.await(recoveryTime, w.unsettled)
		w.expectSeen(merging)
		w.expectServed(w.gateway(euNorth), w.homed(usWest, "user0"))
	})
}

func TestMergeOutlivesAnyInterruption(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), 24, func(w *world) {
		w.strandHalves()()
		var merger *process
		w.overhear = func(p *process, event string) {
			if event == merging && merger == nil {
				merger = p
			}
		}
		w.until("a merge", func() bool { return merger != nil })
		w.run(w.between(0, pick(w.random, 30*millisecond, 400*millisecond)))
		victims := pick(w.random, []*process{merger}, w.nodesIn(merger.node.Region), w.nodesIn(euWest), w.nodes())
		w.after(w.between(0, 3*second), pick(w.random, w.kill, w.reboot, w.pause)(victims...))
		w.run(4 * second)
		w.await(recoveryTime, w.unsettled)
		w.must(w.read(w.gateway(usWest), w.homed(euWest, "user0"), history.Strong))
	})
}

// It waited for that one, though the other region of its half had all that was confirmed.
func TestMergeLeavesASourceThatHasDied(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), 6, func(w *world) {
		stop := w.strandBusyHalves()
		w.until("a merge", func() bool { return w.coverage[merging] > 0 })
		w.run(w.between(0, 400*millisecond))
		w.kill(w.nodesIn(euWest)...)
		stop()
		w.await(recoveryTime, func() string { return w.unready(w.nodesIn(usWest)) })
	})
}

// Neighbours merged with each other, which left one copy of what their half had written.
func TestMergeOutlivesTheLossOfAnyRegion(t *testing.T) {
	t.Parallel()
	for _, lost := range regions(usWest, usEast, euNorth) {
		playOn(t, crampedLayout(), scriptSeeds, func(w *world) {
			stop := w.strandBusyHalves()
			w.until("a merge", func() bool { return w.coverage[merging] > 0 })
			w.run(w.between(0, 200*millisecond))
			w.kill(w.nodesIn(lost)...)
			stop()
			w.await(recoveryTime, func() string { return w.unready(w.nodesIn(w.nearest(lost))) })
		})
	}
}

// strandBusyHalves splits the map, and replaces every disk in turn. The halves never stop
// writing, so their leaders have applied more than their followers when the split heals.
func (w *world) strandBusyHalves() (stop func()) {
	all := regions(usWest, usEast, euWest, euNorth)
	probeAll := func() (probers []*prober) {
		for _, region := range all {
			probers = append(probers, w.probe(w.gateway(region), w.homed(region, "user"), true))
		}
		return probers
	}
	heal, early := w.apart(all[:2], bothWays, all[2:]...), probeAll()
	w.run(4 * second)
	w.stop(early...)
	for i := range 3 {
		for _, region := range all {
			w.wipe(w.nodesIn(region)[i])()
		}
		w.run(2 * second)
	}
	busy := probeAll()
	w.run(w.between(0, 100*millisecond))
	heal()
	return func() { w.stop(busy...) }
}

// The next leader had applied less than the merge was promised, so that no source would do.
func TestMergeOutlivesItsSourcesLeader(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), 6, func(w *world) {
		stop := w.strandBusyHalves()
		w.until("a merge", func() bool { return w.coverage[merging] > 0 })
		w.kill(w.leader(euWest), w.leader(euNorth))
		w.until("a whole copy", func() bool { return w.coverage[loaded] > 0 })
		stop()
	})
}

// A leader proposes a load and never hears that it is committed, so its followers stay behind it.
func TestReplicaThatIsAheadOfAMergeGoesBack(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), scriptSeeds, func(w *world) {
		stop, former := w.strandBusyHalves(), w.leader(usEast)
		var heal func()
		w.overhear = func(p *process, event string) {
			if p == former && heal == nil && strings.HasPrefix(event, "too far behind") {
				heal = w.cut([]*process{former}, inward, others(w.nodesIn(usEast), former))
				w.isolate(usWest, bothWays) // which would tell the next leader what is final
			}
		}
		w.until("a merge under another leader", func() bool { return heal != nil && len(copies(w.nodesIn(usEast)...)) > 0 })
		heal()
		stop()
		w.awaitReady(usEast)
	})
}

func TestBusyHalvesMergeThroughAnyInterruption(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), 8, func(w *world) {
		stop := w.strandBusyHalves()
		w.until("a merge", func() bool { return w.coverage[merging] > 0 })
		w.run(w.between(0, 400*millisecond))
		victims := pick(w.random, []*process{w.leader(usWest)}, w.nodesIn(usWest), w.nodesIn(euWest), w.nodes())
		w.after(w.between(0, 3*second), pick(w.random, w.kill, w.reboot, w.pause)(victims...))
		w.run(4 * second)
		stop()
	})
}
