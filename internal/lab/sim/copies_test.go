package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/receiver"
	"github.com/homestead-db/homestead/internal/core/snapshot"
	"github.com/homestead-db/homestead/internal/lab/slow"
)

const (
	abandoned = "the copy of the data has lost its source, and will start again"
)

// populate writes so many partitions of us-west.
func (w *world) populate(partitions int) {
	for i := range partitions {
		w.write(w.gateway(usWest), w.homed(usWest, fmt.Sprint("user", i)))
		w.run(2 * millisecond)
	}
}

// copies returns those that some nodes are receiving.
func copies(nodes ...*process) (running []*receiver.Progress) {
	for _, p := range nodes {
		for _, c := range p.cells() {
			if s := c.Status().Copy; s != nil && s.From != "" {
				running = append(running, s)
			}
		}
	}
	return running
}

// halfCopied erases some nodes, and returns once they have half of a copy.
func (w *world) halfCopied(nodes ...*process) {
	w.populate(2500)
	w.wipe(nodes...)()
	w.until("half of a copy", func() bool {
		running := copies(nodes...)
		return len(running) > 0 && running[0].Bytes > 20<<10 && 2*running[0].Bytes > running[0].TotalBytes
	})
}

func (w *world) awaitReady(region topology.Region) {
	w.await(recoveryTime, func() string { return w.unready(w.nodesIn(region)) })
}

// The source let go of the entries after its snapshot while that was on its way, so the
// copy was made again and again.
func TestCopyOutlastsTheLog(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), 2, func(w *world) {
		w.populate(2500)
		busy := w.probe(w.gateway(usWest), w.homed(usWest, "busy"), false)
		w.wipe(w.nodesIn(usEast)...)()
		w.run(60 * second)
		lack := w.unready(w.nodesIn(usEast))
		w.stop(busy)
		w.expect(lack == "", "after 60 s and %d whole copies, %s", w.coverage[loaded]/3, lack)
		w.expect(w.coverage[loaded] == 3, "three replicas loaded %d copies", w.coverage[loaded])
	})
}

func TestRebuildOutlastsTheLog(t *testing.T) { rebuildOutlastsTheLog(t, (*world).halfCopied) }

// The source let go of its log with the last chunk, if nothing had been written by then.
func TestTheSwitchToACopyOutlastsTheLog(t *testing.T) {
	rebuildOutlastsTheLog(t, func(w *world, copier ...*process) {
		w.halfCopied(copier...)
		w.until("the last chunk", func() bool {
			running := copies(copier...)
			return len(running) > 0 && running[0].Bytes == running[0].TotalBytes
		})
	})
}

func rebuildOutlastsTheLog(t *testing.T, copyUpToPause func(*world, ...*process)) {
	t.Parallel()
	playOn(t, crampedLayout(), 2, func(w *world) {
		source := w.leader(usEast)
		copier := others(w.nodesIn(usEast), source)[:1]
		copyUpToPause(w, copier...)
		busy := w.probe(w.gateway(usWest), w.homed(usWest, "busy"), false)
		resume := w.pause(copier...)
		w.run(3 * second)
		resume()
		w.run(10 * second)
		w.expect(w.unready(w.nodesIn(usEast)) == "" && w.coverage[rebuilt] == 1, "the replica was rebuilt %d times", w.coverage[rebuilt])
		w.stop(busy)
	})
}

func TestCopyGoesOnWhereItStopped(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*world) (end func()){
		"the region is cut off": func(w *world) func() { return w.isolate(usEast, bothWays) },
		"its link is cut":       func(w *world) func() { return w.split(usEast, usWest, bothWays) },
		"its leader dies":       func(w *world) func() { return w.kill(w.leader(usEast)) },
		"it restarts":           func(w *world) func() { return w.kill(w.nodesIn(usEast)...) },
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, crampedLayout(), 1, func(w *world) {
				w.halfCopied(w.nodesIn(usEast)...)
				half, end := copies(w.nodesIn(usEast)...)[0].Bytes, interrupt(w)
				w.after(10*second, end)
				for range 1500 {
					w.run(10 * millisecond)
					for _, c := range copies(w.nodesIn(usEast)...) {
						w.expect(c.Bytes > half*3/4 || strings.HasPrefix(c.From, "us-east"), // a member that was away rebuilds
							"the copy went back from %d bytes to %d", half, c.Bytes)
					}
				}
				w.awaitReady(usEast)
				w.expect(w.coverage[abandoned] == 0, "the copy began again")
			})
		})
	}
}

func TestCopyLeavesASourceThatHasDied(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), 2, func(w *world) {
		w.halfCopied(w.nodesIn(usEast)...)
		w.kill(w.nodesIn(usWest)...)
		w.until("a whole copy", func() bool { return w.coverage[loaded] > 0 })
		w.expectSeen(abandoned)
	})
}

func TestStalledCopyDoesNotHoldTheLogForEver(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), 1, func(w *world) {
		w.halfCopied(w.nodesIn(usEast)...)
		w.kill(w.nodesIn(usEast)...)
		source := w.leader(usWest).cells()[0]
		kept := func() uint32 { first, _ := source.Trim(cell.Horizon{}); return first }
		w.wait(w.write(w.gateway(usWest), w.homed(usWest, "busy")))
		held := w.leader(usWest).model().log.next.Segment // the first entry after the snapshot is in no later one
		for began := w.now; w.now-began < snapshot.Patience+5*second; w.run(100 * millisecond) {
			w.write(w.gateway(usWest), w.homed(usWest, "busy"))
			w.expect(w.now-began > snapshot.Patience*9/10 || kept() <= held, "the log was let go of after %v", w.now-began)
		}
		w.expect(kept() > held+50, "the log still goes back to segment %d, from %d", kept(), held)
	})
}

func TestRegionsCellsTakeTurnsToCopy(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.nodesPerRegion, l.shards, l.limits.ChunkBytes = 6, 12, 16<<10
	playOn(t, l, 1, func(w *world) {
		for i := range 600 {
			w.writeLarge(w.gateway(usWest), w.homed(usWest, fmt.Sprint("user", i)), 4000)
			w.run(2 * millisecond)
		}
		w.run(second)
		for from := range euNorth { // so that one copy fills a link
			w.throttle(from, euNorth, 100_000)
		}
		w.wipe(w.nodesIn(euNorth)...)()
		sources := make(map[string]bool)
		for began := w.now; w.coverage[loaded] < 3*l.shards; w.run(5 * millisecond) {
			w.expect(w.now-began < recoveryTime, "only %d replicas have loaded", w.coverage[loaded])
			links := make(map[string]bool)
			for _, c := range copies(w.nodesIn(euNorth)...) {
				if c.TotalBytes == 0 || c.Bytes < c.TotalBytes {
					w.expect(!links[c.From], "two cells copy from %s at once", c.From)
					links[c.From], sources[c.From] = true, true
				}
			}
		}
		w.expect(len(sources) == 3, "the copies came only from %v", sources)
	})
}

// Whatever had not come within a second used to be asked for again, by every cell at once.
func TestRegionCatchesUpOverSlowLinksWithoutWaste(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	const partitions, partitionBytes, rate = 1500, 10_000, 500_000
	for name, c := range map[string]struct{ segmentBytes, loads, links int }{
		"by copies": {64 << 10, 3 * 24, 3},
		"from logs": {64 << 20, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			l := referenceLayout()
			l.shards, l.segmentBytes = 24, c.segmentBytes
			l.limits.BatchBytes = 64 << 10
			playOn(t, l, 1, func(w *world) {
				start := w.wipe(w.nodesIn(euNorth)...)
				w.run(2 * second)
				for i := range partitions {
					w.writeLarge(w.gateway(usWest), w.homed(usWest, fmt.Sprint("user", i)), partitionBytes)
					w.run(2 * millisecond)
				}
				w.run(5 * second)
				received := func(during func()) (bytes int) {
					for from := range euNorth {
						bytes -= w.pipe(from, euNorth).carried
					}
					during()
					for from := range euNorth {
						bytes += w.pipe(from, euNorth).carried
					}
					return bytes
				}
				for from := range euNorth {
					w.throttle(from, euNorth, rate)
				}
				var took time.Duration
				carried := received(func() {
					start()
					took = w.await(2*recoveryTime, func() string { return w.unready(w.nodesIn(euNorth)) })
				})
				carried -= received(func() { w.run(second) }) * int(took/second) // beacons
				const dataBytes = partitions * partitionBytes
				ideal := dataBytes * second / time.Duration(c.links*rate)
				w.expect(carried < dataBytes*12/10 && took < ideal*5/4+5*second && w.coverage[loaded] == c.loads,
					"%d bytes took %v, %d bytes and %d loads", dataBytes, took, carried, w.coverage[loaded])
			})
		})
	}
}

func TestFinishedCopyHoldsNoLog(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), 1, func(w *world) {
		w.halfCopied(w.nodesIn(usEast)...)
		w.awaitReady(usEast)
		w.run(2 * second)
		w.kill(w.nodesIn(usEast)...)
		source := w.leader(usWest).cells()[0]
		held, _ := source.Trim(cell.Horizon{})
		w.populate(1000)
		w.run(10 * second)
		kept, _ := source.Trim(cell.Horizon{})
		newest := w.leader(usWest).model().log.next.Segment
		w.expect(newest > held+10*w.keptSegments, "the log has only grown from segment %d to %d", held, newest)
		w.expect(kept+w.keptSegments+1 >= newest, "the log still goes back to segment %d, from %d", kept, newest)
	})
}

// It fetched every lane from the nearest region, whose link was slower than their writes.
func TestRegionCatchesUpWhileWritesTakeHalfOfEachLink(t *testing.T) {
	t.Parallel()
	const rate, writeBytes = 500_000, 5000
	l := referenceLayout()
	l.shards, l.segmentBytes = 3, 64<<20
	playOn(t, l, 1, func(w *world) {
		writing := true
		var write func()
		write = func() {
			for region := range euNorth {
				w.writeLarge(w.gateway(region), w.homed(region, fmt.Sprint("user", w.random.IntN(100))), writeBytes)
			}
			if writing {
				w.after(2*writeBytes*second/rate, write)
			}
		}
		for from := range euNorth {
			w.throttle(from, euNorth, rate)
		}
		write()
		w.after(8*second, w.isolate(euNorth, bothWays))
		w.run(9 * second)
		w.awaitReady(euNorth)
		writing = false
	})
}

// A short copy is mostly round trips, and ended before it could show that its link had room for another.
func TestAnEmptiedRegionCopiesManySmallShardsAtOnce(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.regions, l.shards, l.limits.ChunkBytes = 3, 48, 16<<10
	playOn(t, l, 1, func(w *world) {
		w.populate(1000)
		w.wipe(w.nodesIn(euWest)...)()
		w.until("the first copy", func() bool { return w.coverage[loaded] > 0 })
		took := w.await(recoveryTime, func() string { return w.unready(w.nodesIn(euWest)) })
		t.Logf("%d copies took %v", w.coverage[loaded]/3, took)
		w.expect(w.coverage[loaded]/3 > 15 && took < second, "%d copies took %v", w.coverage[loaded]/3, took)
	})
}
