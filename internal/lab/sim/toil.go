package sim

import (
	"math/rand/v2"
	"time"
)

const (
	// A spurt of work outlasts a turn, so it leaves the rest of that for the next.
	spurtTime = 1100 * microsecond
	// mostAhead bounds how far work takes a process past the world's time, as what it sends is not delayed.
	mostAhead = 2 * spurtTime
	// labourTime passes between any two readings of a process that labours.
	labourTime = 10 * microsecond
)

// A toil lets time pass within turns: now and then, between two readings of a process's clock.
type toil struct {
	random  *rand.Rand
	reached map[*life]time.Duration // the true time that each has worked until
	// labours, unless nil, is the only process whose work takes time, and all of its work does.
	labours *process
}

func newToil(seed uint64) *toil {
	return &toil{random: newRandom(^seed), reached: make(map[*life]time.Duration)}
}

// now returns the true time, as a process finds it.
func (t *toil) now(l *life) time.Duration {
	if t == nil {
		return l.now
	}
	now := max(l.now, t.reached[l])
	if t.labours == l.process {
		now += labourTime
	} else if t.labours == nil && now+spurtTime <= l.now+mostAhead && t.random.IntN(20) == 0 {
		now += spurtTime
	}
	t.reached[l] = now
	return now
}

// busyUntil returns when a process that labours has done the work of its turns so far.
func (t *toil) busyUntil(l *life) time.Duration {
	if t == nil || t.labours != l.process {
		return l.now
	}
	return t.now(l)
}
