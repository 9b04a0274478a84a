package pace

import (
	"sync/atomic"
	"time"
)

// These take the place of calmParts: during work that all other upkeep waits for, and for one merge's use of the processors.
const collectingParts, mergingParts = 9, 64

// Upkeep implements history.Pacer, for merges, collections, purges and the scrub.
type Upkeep struct {
	pacer      *Pacer
	urgency    func() float64          // of merges
	collection atomic.Pointer[float64] // its urgency, if one is under way
	ramp       atomic.Pointer[ramp]
	disk       allowance
}

type ramp struct {
	began  time.Time
	length time.Duration
}

// Quicken is for work that has a deadline. Until it ends, the least share of the time rises steadily, to all of it after some time.
func (u *Upkeep) Quicken(over time.Duration) (end func()) {
	u.ramp.Store(&ramp{time.Now(), over})
	return func() { u.ramp.Store(nil) }
}

// Collect says that files are being rewritten to free or to mend them, and how urgent that is.
func (u *Upkeep) Collect(urgency float64) (end func()) {
	was := u.collection.Swap(&urgency)
	return func() { u.collection.Store(was) }
}

func (u *Upkeep) parts() float64 {
	parts := u.pacer.parts(calmParts, u.urgency)
	if urgency := u.collection.Load(); urgency != nil {
		parts = min(parts, urge(collectingParts, *urgency))
	}
	return u.quickened(parts)
}

func (u *Upkeep) quickened(parts float64) float64 {
	if r := u.ramp.Load(); r != nil {
		parts = min(parts, max(1, float64(r.length)/float64(1+time.Since(r.began))))
	}
	return parts
}

// Step implements history.Pacer.
func (u *Upkeep) Step(work func()) { u.disk.step(u.parts(), work, u.pacer.Sleep) }

// StepBytes implements history.Pacer.
func (u *Upkeep) StepBytes() int { return stepBytes(u.parts()) }

// A Worker is Upkeep for one goroutine whose work between its steps is worth pacing too. It gets a share of half the processors.
type Worker struct {
	*Upkeep
	processors     allowance
	processorParts func() float64
	began          time.Time // its spell, not counting steps
}

// NewWorker returns one with the same share as upkeep has of the disk.
func (u *Upkeep) NewWorker() *Worker {
	return &Worker{Upkeep: u, processorParts: u.parts, began: time.Now()}
}

// NewMerger returns a worker that goes by its own shard's urgency. Shards often come due
// together, and the latest of them must not hurry all the others.
func (u *Upkeep) NewMerger(urgency func() float64) *Worker {
	w := u.NewWorker()
	w.processorParts = func() float64 { return u.quickened(u.pacer.parts(mergingParts, urgency)) }
	return w
}

// Step implements history.Pacer.
func (w *Worker) Step(work func()) {
	began := time.Now()
	w.Upkeep.Step(work)
	w.began = w.began.Add(time.Since(began))
}

// Breathe is called between small pieces of the work, and rests after each spellTime.
func (w *Worker) Breathe() {
	if took := time.Since(w.began); took > spellTime {
		if parts := w.processorParts(); parts > 1 {
			w.processors.charge(took, parts/float64(cap(w.pacer.processors)))
			w.pacer.Sleep(max(w.processors.book(), breathTime))
		}
		w.began = time.Now()
	}
}
