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

// hasRoom is for a call that may take span, and may have so many quarters of the unearned seats.
func (l *ledger) hasRoom(span time.Duration, quarters int) bool {
	if l.seated < trickle {
		return true
	}
	spare := trickle
	if l.now-l.oldest < ticks(span) {
		spare = slack
	}
	since := l.now - min(ticks(span), rememberedTicks-1)
	return l.seated < int(l.answered-l.cohort(since).answeredBefore)+spare*quarters/4
}

func (l *ledger) enter(seat Seat) {
	l.cohort(l.now).seated += seat.width
	l.seated += int(seat.width)
}

// leave reports whether the call has earned any seat.
func (l *ledger) leave(seat Seat, answered bool) (earned bool) {
	// The members of a cohort are not told apart, so those that end last count as unseated.
	var freed int32
	if seat.entered >= l.oldest {
		freed = l.unseat(seat.entered, seat.width)
	}
	if !answered || freed == 0 {
		return false
	}
	l.answered += uint32(freed)
	for left := unseated * freed; left > 0 && l.oldest < seat.entered-1; {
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
