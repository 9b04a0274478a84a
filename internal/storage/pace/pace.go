// Package pace makes a store's background work yield to the requests that clients wait for.
//
// It goes to the disk in small steps, and each step is paid for with a rest, which is a multiple of the time
// that it took. So it takes a small share of any disk, and all but stops while one is congested. The share
// grows only as the work becomes urgent, and not because there is much to do.
//
// Checkpoints have one such allowance. Upkeep has another, and one of the processors' time too. Each has its
// own urgency, as merges and collections must not speed up just when checkpoints are short of time.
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
	// Work that is not urgent takes one part of the time in calmParts, and each fifth of urgency halves them.
	calmParts    = 32
	thriftyParts = 2
	// maxRest keeps one stalled write from holding up those after it.
	maxRest = 250 * time.Millisecond
	// A shorter rest than leastRest is added to the next.
	leastRest = time.Millisecond
	// spellTime is how long background work keeps a processor. Each sleep costs a wake-up, or several.
	spellTime = 4 * time.Millisecond
	// turnTime is how long a checkpoint keeps the others waiting, if it rests meanwhile.
	turnTime = 20 * time.Millisecond
	// breathTime is the least that it then sleeps.
	breathTime = 250 * time.Microsecond
)

// A Pacer implements history.Pacer, for the checkpoints of one store.
type Pacer struct {
	// Instant is for a simulation, which has no time to spread work over.
	Instant bool
	// Hurried ends all pacing, and Thrifty says that room matters more than time.
	Hurried, Thrifty atomic.Bool
	Upkeep           *Upkeep
	// Sleep is time.Sleep, unless it is replaced before any work.
	Sleep func(time.Duration)

	urgency    func() float64
	disk       allowance
	processors chan struct{}
	// appliers are apart from those, whose holders may be resting between steps on the disk.
	appliers chan struct{}
}

// New is told how urgent checkpoints and merges are, from zero to one.
func New(checkpoints, merges func() float64) *Pacer {
	p := &Pacer{Sleep: time.Sleep, urgency: checkpoints, processors: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))}
	p.appliers = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/3))
	p.Upkeep = &Upkeep{pacer: p, urgency: merges}
	return p
}

// urge returns what is left of some parts at an urgency.
func urge(parts, urgency float64) float64 { return math.Pow(parts, 1-min(max(urgency, 0), 1)) }

// parts says that work is to take one part of the time in so many.
func (p *Pacer) parts(calm float64, urgency func() float64) float64 {
	switch {
	case p.Instant || p.Hurried.Load():
		return 1
	case p.Thrifty.Load():
		return min(urge(calm, urgency()), thriftyParts)
	}
	return urge(calm, urgency())
}

// Step waits for its turn, and does some work. What the caller has done since its last step counts as rest.
func (p *Pacer) Step(work func()) { p.disk.step(p.parts(calmParts, p.urgency), work, p.Sleep) }

// StepBytes returns how much to read or write at once.
func (p *Pacer) StepBytes() int { return stepBytes(p.parts(calmParts, p.urgency)) }

// A congested disk serves its writers in turn, so one that must catch up needs large steps.
func stepBytes(parts float64) int {
	if parts == 1 {
		return 4 * StepBytes
	}
	return StepBytes
}

// An allowance spaces out the turns of any number of workers.
type allowance struct {
	mu   sync.Mutex
	next time.Time     // for a turn to begin
	cost time.Duration // of the last, with its rest

	rests atomic.Uint32 // that steps have taken
}

// book returns how long to wait for a turn.
func (a *allowance) book() (wait time.Duration) {
	now := time.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	wait = max(0, a.next.Sub(now))
	a.next = now.Add(wait + a.cost) // its own has yet to be known
	return wait
}

func (a *allowance) charge(took time.Duration, parts float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.cost = min(time.Duration(float64(took)*parts), maxRest)
}

func (a *allowance) step(parts float64, work func(), sleep func(time.Duration)) {
	if parts == 1 {
		work()
		runtime.Gosched() // as nothing else may make it give way
		return
	}
	if wait := a.book(); wait >= leastRest {
		sleep(wait)
		a.rests.Add(1)
	}
	began := time.Now()
	work()
	a.charge(time.Since(began), parts)
}

// A Spell is a long piece of work's hold on a processor.
type Spell struct {
	pacer *Pacer // nil if it holds none
	of    chan struct{}
	taken time.Time
	began time.Time // since it last slept
	rests uint32    // the disk's, by then
}

// Begin waits for one of half the processors, which End gives back.
func (p *Pacer) Begin() *Spell { return p.begin(p.processors) }

// BeginApplying waits for one of another third, for work that needs no disk.
func (p *Pacer) BeginApplying() *Spell { return p.begin(p.appliers) }

func (p *Pacer) begin(of chan struct{}) *Spell {
	s := &Spell{of: of}
	if !p.Instant {
		s.take(p)
	}
	return s
}

// take gives up on holders that are waiting for the disk, perhaps for the very room that this work would free.
func (s *Spell) take(p *Pacer) {
	select {
	case s.of <- struct{}{}:
		s.pacer, s.taken, s.rests = p, time.Now(), p.disk.rests.Load()
		s.began = s.taken
	case <-time.After(maxRest):
	}
}

// Breathe is called between small pieces of the work, and sleeps after each spellTime. The runtime would
// let it run for 20 ms at a time, and a yield alone does not make that look at the sockets.
func (s *Spell) Breathe() {
	p := s.pacer
	if p == nil || time.Since(s.began) <= spellTime || p.Hurried.Load() {
		return
	}
	if rests := p.disk.rests.Load(); rests != s.rests && s.of == p.processors && s.began.Sub(s.taken) < turnTime {
		s.began, s.rests = time.Now(), rests // it has just slept for the disk, or another has left its processor to do so
		return
	}
	s.End() // so that one shard's huge checkpoint holds up no other's
	p.Sleep(breathTime)
	s.take(p)
}

// End ends the spell.
func (s *Spell) End() {
	if s.pacer != nil {
		<-s.of
		s.pacer = nil
	}
}

// None is for reads that somebody waits for.
type None struct{}

// Step implements history.Pacer.
func (None) Step(work func()) { work() }

// StepBytes implements history.Pacer.
func (None) StepBytes() int { return StepBytes }
