package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/lab/slow"
)

func TestQuiescentCellsUnderFaults(t *testing.T) {
	slow.SkipIfShort(t)
	eachSeed(t, 8, func(seed uint64) error { return run(seed, drawLulls, flaggedTrace()).Err })
}

// lull lets all replicas quiesce, and then some more time pass.
func (w *world) lull() {
	w.await(10*second, w.unquiet)
	w.run(w.between(2*second, 3*second))
}

// traffic returns the most frames and bytes that any node sends in a second.
func (w *world) traffic() (frames, bytes int) {
	const seconds = 2
	count, size := make([]int, len(w.processes)), make([]int, len(w.processes))
	w.network.eavesdrop = func(from, _ *process, frame []byte) {
		count[from.node.ID-1]++
		size[from.node.ID-1] += len(frame)
	}
	w.run(seconds * second)
	w.network.eavesdrop = nil
	return slices.Max(count) / seconds, slices.Max(size) / seconds
}

func TestIdleReplicasStayQuiescentAndAnswerAtOnce(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.shards, l.drift, l.parts = 24, 0.01, 1 // as moving a shard wakes all
	playOn(t, l, scriptSeeds, func(w *world) {
		partition := w.homed(euNorth, "user")
		w.pin(partition, euNorth)
		w.must(w.write(w.gateway(euNorth), partition))
		w.lull()
		const samples = 500
		quiescent, replicas := 0, samples*w.regions*w.shards*topology.CellSize
		for range samples {
			w.run(7 * millisecond)
			for _, p := range w.nodes() {
				quiescent += p.life.host.Quiescent()
			}
		}
		w.expect(quiescent > replicas*19/20, "replicas were quiescent in %d samples of %d", quiescent, replicas)

		for range 8 {
			w.lull()
			began := w.now
			w.must(w.read(w.gateway(w.anyRegion()), partition, history.Bounded))
			w.expect(w.now-began < 5*millisecond, "a read took %v", w.now-began)
		}
		w.lull()
		began := w.now
		w.must(w.write(w.gateway(euNorth), partition))
		w.expect(w.now-began < w.cluster.RTT[euNorth][euWest]+10*millisecond, "a write took %v", w.now-began)
		w.expect(w.coverage["leading the cell"]+w.coverage["taking the lane over"] == 0, "a lead or a lane has moved")
	})
}

func TestAQuiescentRegionIsReplacedOnlyOnceItsLeaseHasEnded(t *testing.T) {
	t.Parallel()
	for name, fault := range regionFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, func(w *world) {
				lost := w.anyRegion()
				partition := w.homed(lost, "user")
				w.must(w.write(w.gateway(lost), partition))
				w.lull()
				end, began := fault(w, lost), w.now
				w.run(w.between(0, second))
				elsewhere := w.probe(w.gateway(w.nearest(lost)), partition, true)
				for ; w.now < began+4*second; w.run(20 * millisecond) {
					w.expect(w.coverage["taking the lane over"] == 0 || w.now-began > timing.LaneLease-timing.Beacon, "the lane was taken too soon")
					if w.now-began > timing.Suspicion {
						w.read(w.gateway(lost), partition, pick(w.random, history.Bounded, history.Strong)) // which must not be stale
					}
				}
				w.stop(elsewhere)
				w.expect(elsewhere.outage(began) <= 3*second, "the users were not writable for %v", elsewhere.outage(began))
				end()
			})
		})
	}
}

func TestAQuiescentLeaderIsReplacedWithinASecond(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 12, func(w *world) {
		partition := w.homed(usWest, "user")
		w.lull()
		leader := w.leader(usWest)
		end, began := w.cut([]*process{leader}, bothWays, others(w.processes, leader)), w.now
		w.until("another leader", func() bool {
			return slices.ContainsFunc(others(w.nodesIn(usWest), leader), func(p *process) bool { return serves(p.cells()[0]) })
		})
		w.must(w.write(others(w.nodesIn(usWest), leader)[0], partition))
		w.expect(w.now-began < second, "a write took until %v later", w.now-began)
		w.expect(w.coverage["taking the lane over"] == 0, "a lane has moved")
		end()
	})
}

// The largest takes over 20 minutes and 12 GB, so it runs only with -thousand.
func TestANodesFramesDoNotGrowWithTheCluster(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates 96 nodes")
	}
	t.Parallel()
	sizes := []int{8, 24}
	if *thousandFlag {
		sizes = []int{8, 250}
	}
	var least int
	for _, size := range sizes {
		l := referenceLayout()
		l.nodesPerRegion, l.shards, l.parts = size, size*1024/250, 1
		playSeed(t, l, 0, func(w *world) {
			w.run(10 * second) // for the moves that even out the founding
			w.await(recoveryTime, w.unplaced)
			w.lull()
			frames, bytes := w.traffic()
			if least == 0 {
				least = frames
			}
			w.expect(frames <= least*3/2, "a node sends %d frames a second, and %d in a small cluster", frames, least)

			end, began := w.pause(w.in(usWest)...), w.now
			untaken := func(c *cell.Cell) bool { return serves(c) && c.Status().Lanes[usWest].Owner != regionNames[usEast] }
			w.await(3*second, func() string {
				for _, p := range w.nodesIn(usEast) {
					if slices.ContainsFunc(p.cells(), untaken) {
						return p.node.Name + " has yet to take a lane over"
					}
				}
				return ""
			})
			outage := w.now - began
			w.must(w.write(w.gateway(usEast), w.homed(usWest, "user")))
			t.Logf("%d nodes and %d shards: %d frames and %d bytes a second; writable after %v", len(w.nodes()), w.shards, frames, bytes, outage.Round(time.Millisecond))
			end()
		})
	}
}
