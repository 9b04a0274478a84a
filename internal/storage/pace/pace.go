// Package pace makes a store's background work yield to the log, whose syncs every client's write waits for.
//
// After each step, work rests for a multiple of the time that the step took. It thus takes a
// small share of any disk, and all but stops while one is congested.
package pace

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

	// StepBytes leave the log's next sync little to queue behind.
	StepBytes = 256 << 10
)

// A Pace is that of one store.
type Pace struct {
	// Upkeep is everything else, of all shards together: merging, collecting garbage, scrubbing.
	Checkpoints, Upkeep Pacer
	// Instant is for a simulation, which has no time to spread work over.
	Instant bool

	// Hurried ends all pacing, Thrifty says that room matters more than the disk's time,
	// and Freeing that deleted data is being freed.
	Hurried, Thrifty, Freeing atomic.Bool
	// Merges says how far behind the worst shard's are.
	Merges atomic.Int32

	now func() time.Time
}

// A Pacer implements history.Pacer. Those who share one queue up for their rests.
type Pacer struct {
	// doublings returns how long to rest, as a power of two. Zero means not at all.
	doublings func() int

	mu      sync.Mutex
	restEnd time.Time
}

// New is told how urgent checkpoints are, from zero to one.
func New(now func() time.Time, urgency func() float64) *Pace {
	p := &Pace{now: now}
	doublings := func(gentle, behind int) int {
		if p.Instant || p.Hurried.Load() {
			return 0
		}
		return gentle - min(max(0, behind), gentle)
	}
	p.Checkpoints.doublings = func() int { return doublings(checkpointDoublings, int(urgency()*checkpointDoublings)) }
	p.Upkeep.doublings = func() int {
		behind := int(p.Merges.Load())
		if p.Thrifty.Load() {
			behind = max(behind, upkeepDoublings-1)
		} else if p.Freeing.Load() {
			behind = max(behind, upkeepDoublings-checkpointDoublings)
		}
		return doublings(upkeepDoublings, behind)
	}
	return p
}

// Step implements history.Pacer.
func (p *Pacer) Step(work func()) {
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

// StepBytes implements history.Pacer. A congested disk serves its writers in turn, so one that
// must catch up needs large steps.
func (p *Pacer) StepBytes() int {
	if p.doublings() == 0 {
		return 4 * StepBytes
	}
	return StepBytes
}

// None is for reads that somebody waits for.
type None struct{}

// Step implements history.Pacer.
func (None) Step(work func()) { work() }

// StepBytes implements history.Pacer.
func (None) StepBytes() int { return StepBytes }

// NewSpell returns a function for long work to call between its steps, which sleeps after each
// spellTime. The runtime would let the work run for 20 ms at a time, and a yield alone does not
// make it look at the sockets.
func (p *Pace) NewSpell() (breathe func()) {
	began := p.now()
	return func() {
		if p.now().Sub(began) > spellTime {
			time.Sleep(spellTime / 4)
			began = p.now()
		}
	}
}
