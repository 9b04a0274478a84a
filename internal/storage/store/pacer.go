package store

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Work that is not behind rests for so many doublings of the time that it takes.
	// Checkpoints free memory and the log, whereas upkeep can wait.
	checkpointDoublings = 3
	upkeepDoublings     = 8
	// maxRest keeps one stalled write from holding up those after it.
	maxRest = 250 * time.Millisecond
	// spellTime is how long background work keeps a processor.
	spellTime = time.Millisecond
)

// pacing makes background work yield to the log, whose syncs every client's write waits for.
// After each step, it rests for a multiple of the time that the step took. It thus takes a
// small share of any disk, and all but stops while one is congested.
type pacing struct {
	// upkeep is everything else, of all shards together: merging, collecting garbage, scrubbing.
	checkpoints, upkeep pacer

	instant bool // as in a simulation, which has no time to spread work over
	hurried atomic.Bool
	thrifty atomic.Bool
	// These say how far behind the worst shard's merges are, and the collection of garbage.
	merges, garbage atomic.Int32
}

// A pacer implements history.Pacer. Those who share one queue up for their rests.
type pacer struct {
	// doublings returns how long to rest, as a power of two. Zero means not at all.
	doublings func() int

	mu      sync.Mutex
	restEnd time.Time
}

func (s *Store) startPacing() {
	p := &s.pacing
	doublings := func(gentle, behind int) int {
		if p.instant || p.hurried.Load() {
			return 0
		}
		return gentle - min(max(0, behind), gentle)
	}
	p.checkpoints.doublings = func() int { return doublings(checkpointDoublings, s.checkpointsBehind()) }
	p.upkeep.doublings = func() int {
		behind := int(max(p.merges.Load(), p.garbage.Load()))
		if p.thrifty.Load() {
			behind = max(behind, upkeepDoublings-1)
		}
		return doublings(upkeepDoublings, behind)
	}
}

// Step implements history.Pacer.
func (p *pacer) Step(work func()) {
	doublings := p.doublings()
	if doublings == 0 {
		work()
		runtime.Gosched() // this thread was watching the sockets, and another must take that over
		return
	}
	began := time.Now()
	work()
	now := time.Now()
	p.mu.Lock()
	rest := min(max(0, p.restEnd.Sub(now))+now.Sub(began)<<doublings, maxRest)
	p.restEnd = now.Add(rest)
	p.mu.Unlock()
	time.Sleep(rest)
}

// StepBytes implements history.Pacer. A small step leaves the log's next sync little to queue
// behind. But a congested disk serves its writers in turn, so one that must catch up needs large ones.
func (p *pacer) StepBytes() int {
	if p.doublings() == 0 {
		return 1 << 20
	}
	return smallStepBytes
}

const smallStepBytes = 256 << 10

// unpaced is for reads that somebody waits for.
type unpaced struct{}

func (unpaced) Step(work func()) { work() }
func (unpaced) StepBytes() int   { return smallStepBytes }

// newSpell returns a function for long work to call between its steps, which sleeps after each
// spellTime. The runtime would let the work run for 20 ms at a time, and a yield alone does not
// make it look at the sockets.
func (s *Store) newSpell() (breathe func()) {
	began := s.now()
	return func() {
		if s.now().Sub(began) > spellTime {
			time.Sleep(spellTime / 4)
			began = s.now()
		}
	}
}

// Hurry ends the pacing of background work, for a node that is stopping.
func (s *Store) Hurry() { s.pacing.hurried.Store(true) }

// SetThrifty says whether room matters more than the disk's time. If so, upkeep rests
// little, and goes after next to all that has been deleted.
func (s *Store) SetThrifty(thrifty bool) { s.pacing.thrifty.Store(thrifty) }

// SetBehind says how urgent the shard's outstanding checkpoint is, from zero to one.
func (sh *Shard) SetBehind(share float64) { sh.behind.Store(int32(share * checkpointDoublings)) }

// checkpointsBehind is the most that any shard is. Checkpoints are written one at a
// time, so each holds up the others.
func (s *Store) checkpointsBehind() (most int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range s.volumes {
		most = max(most, int(v.behind.Load()))
	}
	return most
}
