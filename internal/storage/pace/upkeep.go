package pace

import (
	"sync/atomic"
	"time"
)

// collectingParts take the place of calmParts during work that all other upkeep waits for.
const collectingParts = 9

// Upkeep implements history.Pacer, for merges, collections, purges and the scrub.
type Upkeep struct {
	pacer            *Pacer
	urgency          func() float64          // of merges
	collection       atomic.Pointer[float64] // its urgency, if one is under way
	ramp             atomic.Pointer[ramp]
	disk, processors allowance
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
	parts := u.pacer.parts(u.urgency)
	if urgency := u.collection.Load(); urgency != nil {
		parts = min(parts, urge(collectingParts, *urgency))
	}
	if r := u.ramp.Load(); r != nil {
		parts = min(parts, max(1, float64(r.length)/float64(1+time.Since(r.began))))
	}
	return parts
}

// Step implements history.Pacer.
func (u *Upkeep) Step(work func()) { u.disk.step(u.parts(), work) }

// StepBytes implements history.Pacer.
func (u *Upkeep) StepBytes() int { return stepBytes(u.parts()) }

// A Worker is Upkeep for one goroutine whose work between its steps is worth pacing too. All workers
// together get the same share of half the processors as they do of the disk.
type Worker struct {
	*Upkeep
	began time.Time // its spell, not counting steps
}

// NewWorker returns one that has just begun.
func (u *Upkeep) NewWorker() *Worker { return &Worker{u, time.Now()} }

// Step implements history.Pacer.
func (w *Worker) Step(work func()) {
	began := time.Now()
	w.Upkeep.Step(work)
	w.began = w.began.Add(time.Since(began))
}

// Breathe is called between small pieces of the work, and rests after each spellTime.
func (w *Worker) Breathe() {
	if took := time.Since(w.began); took > spellTime {
		if parts := w.parts(); parts > 1 {
			w.processors.charge(took, parts/float64(cap(w.pacer.processors)))
			time.Sleep(max(w.processors.book(), spellTime/4))
		}
		w.began = time.Now()
	}
}
