package sim

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

// Seeds take turns at what is costly, so that any few hundred cover all of it.
const (
	ordealEvery     = 12
	attritionEvery  = 11
	manyShardsEvery = 29
	realFilesEvery  = 31
	toilEvery       = 7
	disasterEvery   = 37
	rushEvery       = 41
	resizeEvery     = 13
	splitEvery      = 17
	lullEvery       = 19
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
func Run(seed uint64, trace Trace) Result { return run(seed, nil, trace) }

// run can have any seed draw one kind of script.
func run(seed uint64, draw func(*rand.Rand, *layout) func(*world), trace Trace) Result {
	random := newRandom(seed)
	l := randomLayout(random)
	l.realFiles = seed%realFilesEvery == 0
	if seed%manyShardsEvery == 0 {
		l.regions, l.shards = min(l.regions, 4), pick(random, 5, 8, 16)
	}
	var script func(*world)
	switch {
	case draw != nil:
		script = draw(random, &l)
	case seed%ordealEvery == 0:
		script = drawOrdeal(seed/ordealEvery, &l)
	case seed%attritionEvery == 0:
		script = drawAttrition(seed/attritionEvery, random, &l)
	case seed%disasterEvery == 0:
		script = drawDisaster(&l)
	case seed%rushEvery == 0:
		script = (*world).rush
	case seed%resizeEvery == 0:
		script = drawResizing(random, &l)
	case seed%splitEvery == 0:
		script = drawSplitting(random, &l)
	case seed%lullEvery == 0:
		script = drawLulls(random, &l)
	default:
		script = drawTorment(random, &l)
	}

	w := newWorld(random, l, trace)
	w.undated = seed%2 == 0
	w.batchesReads = seed%batchEvery == 0
	if seed%bucketEvery == 0 {
		w.bucket = new(buckettest.Memory)
	}
	if seed%toilEvery == 0 {
		w.toil = newToil(seed)
	}
	if seed%upgradeEvery == 0 {
		w.foundOutdated(wire.Oldest+wire.Version(seed/upgradeEvery)%(wire.Newest-wire.Oldest), w.between(0, upgradeSpan))
	}
	w.tracef(nil, "seed %d: %+v", seed, w.layout)
	err := w.attempt(func() {
		script(w)
		w.conclude()
	})
	unclosed := w.attempt(func() {
		for _, p := range w.nodes() {
			if p.life != nil {
				p.closeDisk()
			}
		}
	})
	return Result{cmp.Or(err, unclosed), w.coverage, w.network.fingerprint}
}

// drawOrdeal returns faults that last, and fits the layout to them.
func drawOrdeal(turn uint64, l *layout) func(*world) {
	fault := lastingFaults[turn%uint64(len(lastingFaults))]
	if fault.scope != oneNode {
		l.regions = max(l.regions, 3) // or else nothing can go on
	}
	return func(w *world) { w.endure(fault) }
}

// drawTorment returns clients and passing faults, and fits the layout to them.
func drawTorment(random *rand.Rand, l *layout) func(*world) {
	trap, trapping := pick(random, traps...), pick(random, 0, 0, 0.2, 0.8, 0.8)
	if trapping > 0 && trap.cramped {
		l.segmentBytes = 1 << 10
	}
	if trapping > 0 && trap.piecemeal {
		l.limits.ChunkBytes = min(l.limits.ChunkBytes, 1<<10)
		l.limits.CheckpointInterval = min(l.limits.CheckpointInterval, 2*second)
	}
	commuting := random.IntN(10) == 0
	if commuting { // a tiny cache keeps nothing, and so no mix of what is cold and what is not
		l.limits.DirtyBytes = 1 << 20
	}
	return func(w *world) {
		if w.chance(0.9) { // or else the faults hit a cluster that is being founded
			w.await(recoveryTime, func() string { return w.unready(w.nodes()) })
		}
		think := pick(random, 100*millisecond, 400*millisecond, second)
		if w.chance(0.75 * trapping) {
			think = time.Minute // a trap brings its own writes, and other lanes may lie idle
		}
		clients := w.startWorkload(think, pick(random, 0, 0.02, 0.15))
		if w.toil != nil {
			clients.startRushes()
			clients.startBasket()
			w.run(w.between(0, 4*second))
		}
		if commuting {
			clients.startCommuters()
			w.run(w.between(0, 6*second))
		}
		w.run(w.between(0, second))
		undrain := w.torment(w.between(2*second, 12*second), trap, trapping)
		w.run(w.between(0, 2*second))
		clients.stopped = true
		undrain()
	}
}
