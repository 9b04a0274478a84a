package admission

import "time"

// Time is counted in ticks, of which a ledger remembers more than any call lasts.
type tick int64

const (
	tickTime        = 10 * time.Millisecond
	rememberedTicks = 256
)

func ticks(d time.Duration) tick { return tick((d + tickTime/2) / tickTime) }

// A ledger counts some calls' seats, by when they were taken, and their answers.
type ledger struct {
	now, oldest tick // no call that came before oldest is seated
	cohorts     [rememberedTicks]cohort
	seated      int
	answered    uint32 // ever, modulo 2³²
}

// A cohort is the calls that entered during one tick.
type cohort struct {
	seated         int32
	answeredBefore uint32
}

// hasRoom is for a call that may take span, if so many seats may be taken without having been earned.
func (l *ledger) hasRoom(span time.Duration, unearned int) bool {
	since := l.now - min(ticks(span), rememberedTicks-1)
	return l.seated < max(trickle, int(l.answered-l.cohort(since).answeredBefore)+unearned)
}

// onTime reports whether the oldest call has been seated for less than span.
func (l *ledger) onTime(span time.Duration) bool { return l.now-l.oldest < ticks(span) }

func (l *ledger) enter(width int32) {
	l.cohort(l.now).seated += width
	l.seated += int(width)
}

// leave reports whether the call has earned any seat.
func (l *ledger) leave(entered tick, width int32, answered bool) (earned bool) {
	// The members of a cohort are not told apart, so those that end last count as unseated.
	var freed int32
	if entered >= l.oldest {
		freed = l.unseat(entered, width)
	}
	if !answered || freed == 0 {
		return false
	}
	l.answered += uint32(freed)
	for left := unseated * freed; left > 0 && l.oldest < entered-1; {
		left -= l.unseat(l.oldest, left)
	}
	return true
}

// unseat frees up to so many of a cohort's seats, and returns how many.
func (l *ledger) unseat(entered tick, seats int32) int32 {
	seats = min(seats, l.cohort(entered).seated)
	l.cohort(entered).seated -= seats
	l.seated -= int(seats)
	l.skipEmptyCohorts()
	return seats
}

func (l *ledger) skipEmptyCohorts() {
	if l.seated == 0 {
		l.oldest = l.now
	}
	for l.oldest < l.now && l.cohort(l.oldest).seated == 0 {
		l.oldest++
	}
}

// advance starts a cohort for each tick up to now, and forgets those whose places they take.
func (l *ledger) advance(now time.Duration) {
	to := ticks(now)
	if to <= l.now {
		return
	}
	for t := max(l.now, to-rememberedTicks) + 1; t <= to; t++ {
		l.seated -= int(l.cohort(t).seated)
		*l.cohort(t) = cohort{answeredBefore: l.answered}
	}
	l.now, l.oldest = to, max(l.oldest, to-rememberedTicks+1)
	l.skipEmptyCohorts()
}

func (l *ledger) cohort(t tick) *cohort { return &l.cohorts[t&(rememberedTicks-1)] }
