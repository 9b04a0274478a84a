// Package pace makes a store's background work yield to the log, whose syncs every client's write waits for.
//
// Checkpoints, merges, collections and the scrub all go to the disk in small steps, and share one
// allowance of its time: each step is paid for with a rest, which is a multiple of the time that it
// took. So together they take a small share of any disk, and all but stop while one is congested.
// The share grows only as memory or room runs short, and not because there is much to do.
package pace

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// StepBytes leave the log's next sync little to queue behind.
	StepBytes = 256 << 10
	// Work that is not urgent takes one part of the disk's time in calmParts, and each fifth of urgency halves them.
	calmParts = 32
	// Nothing says how urgent garbage is, so it is collected at a pace that keeps up with any that is likely.
	collectingParts = 9
	thriftyParts    = 2
	// maxRest keeps one stalled write from holding up those after it.
	maxRest = 250 * time.Millisecond
	// spellTime is how long background work keeps a processor.
	spellTime = time.Millisecond
)

// A Pacer implements history.Pacer, for all of one store.
type Pacer struct {
	// Instant is for a simulation, which has no time to spread work over.
	Instant bool
	// Hurried ends all pacing, and Thrifty says that room matters more than the disk's time.
	Hurried, Thrifty atomic.Bool
	// Collecting says that history files are being rewritten, to free or to mend them.
	Collecting atomic.Bool

	urgency    func() float64
	ramp       atomic.Pointer[ramp]
	processors chan struct{}

	mu   sync.Mutex
	next time.Time     // for a step to begin
	cost time.Duration // of the last, with its rest
}

// New is told how urgent the work is, from zero to one.
func New(urgency func() float64) *Pacer {
	return &Pacer{urgency: urgency, processors: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))}
}

type ramp struct {
	began  time.Time
	length time.Duration
}

// Quicken is for work that has a deadline. Until it ends, the least share of the disk's time rises steadily, to all of it after some time.
func (p *Pacer) Quicken(over time.Duration) (end func()) {
	p.ramp.Store(&ramp{time.Now(), over})
	return func() { p.ramp.Store(nil) }
}

// rests returns the multiple of a step's time that is left to the log.
func (p *Pacer) rests() float64 {
	if p.Instant || p.Hurried.Load() {
		return 0
	}
	parts := math.Pow(calmParts, 1-min(max(p.urgency(), 0), 1))
	if p.Thrifty.Load() {
		parts = min(parts, thriftyParts)
	} else if p.Collecting.Load() {
		parts = min(parts, collectingParts)
	}
	if r := p.ramp.Load(); r != nil {
		parts = min(parts, max(1, float64(r.length)/float64(1+time.Since(r.began))))
	}
	return parts - 1
}

// Step waits for its turn, and does some work. What the caller has done since its last step counts as rest.
func (p *Pacer) Step(work func()) {
	// This thread may have been watching the sockets, and another must take that over.
	defer runtime.Gosched()
	rests := p.rests()
	if rests == 0 {
		work()
		return
	}
	now := time.Now()
	p.mu.Lock()
	wait := max(0, p.next.Sub(now))
	p.next = now.Add(wait + p.cost) // its own has yet to be known
	p.mu.Unlock()
	time.Sleep(wait)

	began := time.Now()
	work()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cost = min(time.Duration(float64(time.Since(began))*(1+rests)), maxRest)
}

// StepBytes returns how much to read or write at once. A congested disk serves its writers in turn,
// so one that must catch up needs large steps.
func (p *Pacer) StepBytes() int {
	if p.rests() == 0 {
		return 4 * StepBytes
	}
	return StepBytes
}

// A Spell is a long piece of work's hold on a processor. Half of them can be held at once.
type Spell struct {
	pacer *Pacer // nil if it holds none
	began time.Time
}

// Begin waits for a processor, which End gives back.
func (p *Pacer) Begin() *Spell {
	s := new(Spell)
	if !p.Instant {
		s.take(p)
	}
	return s
}

// take gives up on holders that are waiting for the disk, perhaps for the very room that this work would free.
func (s *Spell) take(p *Pacer) {
	select {
	case p.processors <- struct{}{}:
		s.pacer, s.began = p, time.Now()
	case <-time.After(maxRest):
	}
}

// Breathe is called between small pieces of the work, and sleeps after each spellTime. The runtime would
// let it run for 20 ms at a time, and a yield alone does not make that look at the sockets.
func (s *Spell) Breathe() {
	if p := s.pacer; p != nil && time.Since(s.began) > spellTime && !p.Hurried.Load() {
		s.End() // so that one shard's huge checkpoint holds up no other's
		time.Sleep(spellTime / 4)
		s.take(p)
	}
}

// End ends the spell.
func (s *Spell) End() {
	if s.pacer != nil {
		<-s.pacer.processors
		s.pacer = nil
	}
}

// None is for reads that somebody waits for.
type None struct{}

// Step implements history.Pacer.
func (None) Step(work func()) { work() }

// StepBytes implements history.Pacer.
func (None) StepBytes() int { return StepBytes }
