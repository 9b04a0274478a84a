package node

import (
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/tally"
	"github.com/homestead-db/homestead/internal/sys/fiber"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// longestSleep stands for the wish of a part that has nothing to time.
const longestSleep = time.Hour

// beatMargin is more than passes between a reactor's look at the clock and its part's.
const beatMargin = 50 * time.Microsecond

// A reactor drives a part of the host, and serves clients in its spare time. It gives the part a
// turn when that is summoned, and when it has asked for one.
type reactor struct {
	*poll.Loop
	now       func() time.Duration
	alarm     *poll.Timer
	due       atomic.Bool
	effort    effort
	passTimes *tally.Histogram

	// These belong to its goroutine, and all but the first may be nil.
	advance   func() (next time.Duration)
	afterTurn func() // starts what the turn has queued
	afterPass func(now time.Duration)
	clients   *fiber.Queue
	// nextBeat returns when writes that arrive now would be proposed, or zero for at once.
	nextBeat func() time.Duration
	beatAt   time.Duration
}

func newReactor(loop *poll.Loop, now func() time.Duration, passTimes *tally.Histogram) *reactor {
	r := &reactor{Loop: loop, now: now, passTimes: passTimes}
	r.alarm = loop.NewTimer(func() { r.due.Store(true) })
	r.due.Store(true)
	loop.Timed = func(took, now time.Duration) {
		passTimes.Observe(took)
		if r.effort.note(took, now, threadTime); r.afterPass != nil {
			r.afterPass(now)
		}
	}
	return r
}

// summon causes a turn. Any goroutine may call it.
func (r *reactor) summon() {
	if !r.due.Swap(true) {
		r.Wake()
	}
}

func (r *reactor) pass() {
	if r.clients != nil {
		if r.beatAt != 0 && r.now() >= r.beatAt-beatMargin {
			r.clients.RunLate()
		}
		r.clients.Work()
	}
	if !r.due.Swap(false) {
		return
	}
	wait := min(r.advance()-r.now(), longestSleep)
	if r.nextBeat != nil {
		r.beatAt = r.nextBeat()
		r.clients.Hold(r.beatAt != 0)
	}
	if r.afterTurn != nil {
		r.afterTurn()
	}
	r.alarm.Set(poll.Now() + wait)
}
