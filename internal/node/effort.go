package node

import (
	"sync/atomic"
	"time"
)

// effortInterval is how often a reactor asks the kernel how long its thread has run.
const effortInterval = 2 * time.Millisecond

// A machine has room for another thread until roomyMachine of its processors' time is taken, and none from fullMachine.
const roomyMachine, fullMachine = 0.5, 0.88

// An effort is the time of a reactor's passes. Any goroutine may take it.
type effort struct {
	busy   atomic.Int64
	waited atomic.Int64 // of that, without a processor

	// These are the reactor's: when it last asked, the answer, and its passes' time since.
	askedAt, ran, since time.Duration
}

// note follows each pass.
func (e *effort) note(took, now time.Duration, threadTime func() time.Duration) {
	e.busy.Add(int64(took))
	if e.since += took; now-e.askedAt < effortInterval {
		return
	}
	ran := threadTime()
	if ran >= e.ran { // or else the runtime has moved it to another thread, which it seldom does
		e.waited.Add(int64(max(e.since-(ran-e.ran), 0)))
	}
	e.askedAt, e.ran, e.since = now, ran, 0
}

// take returns both times since the last call.
func (e *effort) take() (busy, waited time.Duration) {
	busy = time.Duration(e.busy.Swap(0))
	return busy, min(time.Duration(e.waited.Swap(0)), busy)
}

// weigh returns the part of a reactor's busy time that is a reason for another, given how much of the machine is taken.
//
// One that waits for a processor looks busy too. Where others are idle, as when a hypervisor slows them all,
// a second thread gets more done. Elsewhere it only makes each wait longer, which would call for a third.
func weigh(busy, waited time.Duration, taken float64) float64 {
	room, ran := min(max((fullMachine-taken)/(fullMachine-roomyMachine), 0), 1), busy-waited
	return (float64(ran) + room*float64(min(waited, ran))) / float64(busy+1)
}
