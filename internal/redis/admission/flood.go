package admission

import (
	"sync/atomic"
	"time"
)

const (
	// A flood is judged after each floodRound, by the last floodRounds. A queue stands if it was there in all of them.
	floodRound, floodRounds = 100 * time.Millisecond, 3
	// What disks and machines add to every answer is no queue. That is taken to rise by at most baseRise in a round.
	baseRise = 200 * time.Microsecond
	// A flood begins once a queue of onsetDelay stands on full processors, and calls come at leastExcess times both the
	// usual rate and that of the answers. No fewer than leastFloodRate calls a second fill processors.
	onsetDelay            = 50 * time.Millisecond
	recentTime, usualTime = time.Second, 5 * time.Second
	leastExcess           = 1.2
	leastFloodRate        = 1000

	// While one of floodDelay stands there, the pace is what drains that in floodDrainTime. It is then below the
	// answers' rate by at least leastCut, and at most mostCut.
	floodDelay        = 12 * time.Millisecond
	floodDrainTime    = 500 * time.Millisecond
	leastCut, mostCut = 0.04, 0.3
	// It rises by leastRise in a round without a queue, and by as much more as the processors have had room, up to mostRise.
	leastRise, mostRise = 0.01, 0.1
	// burstTime is how much of the pace may be saved up, as calls come in bunches.
	burstTime = 50 * time.Millisecond
	// The flood ends once no call has met the pace for calmTime.
	calmTime = 500 * time.Millisecond

	// The pace keeps leastOfOnset of the answers' rate as it began, and leastOfUsual of the usual one. If the queue outlasts
	// futileTime of that, these calls are not its cause. No flood is then believed in for disbeliefTime.
	leastOfOnset, leastOfUsual = 0.5, 0.8
	futileTime, disbeliefTime  = 3 * time.Second, 30 * time.Second
)

// A flood paces calls that would keep the processors full.
//
// A window's long queue rides out stalls and bursts. But while it stands full, so do the processors, and reads from
// memory wait too. Calls must then be refused in any case, so a few more are, and the rest are quick.
//
// Only full processors hold the pace down. Delay alone would not do, as slow machines add more of it at any higher
// load. Nor would the number of refusals: their retries would keep a flood going for ever.
type flood struct {
	lasts atomic.Bool
	// These are calls a second: those that were offered, and those that may be let in.
	recent, usual float64
	pace, least   float64
	rise          float64
	base          time.Duration // of the answers' delays

	credit            float64 // calls
	creditedAt, metAt time.Duration
	// flooredAt is when the pace was last above the least.
	flooredAt, believeAt time.Duration

	open   round
	rounds [floodRounds]round // the latest first
}

// A round counts calls, apart from bulk loads'.
type round struct {
	began             time.Duration
	offered, answered int
	delays, lags      time.Duration // of those that were answered, and of those that were offered
}

func (r *round) noteOffer(a Applicant) {
	r.offered++
	r.lags += a.Lag
}

func (r *round) lag() time.Duration { return r.lags / time.Duration(max(r.offered, 1)) }

// delay returns what its answers took beyond their round trip, on average.
func (r *round) delay() time.Duration {
	if r.answered == 0 {
		return queueTime
	}
	return r.delays / time.Duration(r.answered)
}

// admits reports whether the pace has room for a call.
func (f *flood) admits(now time.Duration) bool {
	if !f.lasts.Load() {
		return true
	}
	if now > f.creditedAt {
		f.credit, f.creditedAt = min(f.credit+f.pace*(now-f.creditedAt).Seconds(), f.pace*burstTime.Seconds()), now
	}
	if f.credit < 1 {
		f.metAt = now
	}
	return f.credit >= 1
}

func (f *flood) noteEntry(a Applicant) {
	f.open.noteOffer(a)
	f.credit--
}

func (f *flood) noteAnswer(delay time.Duration) {
	f.open.answered++
	f.open.delays += min(max(delay, 0), queueTime)
}

// advance asks whether the processors are full only while that may matter, as it costs system calls to tell.
func (f *flood) advance(full func() bool, now time.Duration) {
	span := now - f.open.began
	if span < floodRound {
		return
	}
	copy(f.rounds[1:], f.rounds[:])
	f.rounds[0], f.open = f.open, round{began: now}
	offered := float64(f.rounds[0].offered) / span.Seconds()
	f.recent += (offered - f.recent) * min(span.Seconds()/recentTime.Seconds(), 1)
	latest, standing, answered := f.rounds[0].delay(), queueTime, 0
	for _, r := range f.rounds {
		standing, answered = min(standing, r.delay()), answered+r.answered
	}
	rate := float64(answered) / (now - f.rounds[floodRounds-1].began).Seconds()
	if !f.lasts.Load() {
		f.base += baseRise * (span / floodRound)
	}
	f.base = min(f.base, standing)
	latest, standing = latest-f.base, standing-f.base

	switch excess := f.recent > max(leastExcess*f.usual, leastFloodRate) && now >= f.believeAt; {
	case f.lasts.Load():
		f.steer(full(), rate, latest, standing, now)
	case excess && latest > floodDelay && full() && standing > onsetDelay && f.outruns(rate):
		f.least = max(leastOfOnset*rate, leastOfUsual*f.usual, leastFloodRate)
		f.pace, f.credit = max(rate, f.least), 0
		f.creditedAt, f.metAt, f.flooredAt = now-burstTime, now, now
		f.steer(true, rate, latest, standing, now)
	default:
		answers := float64(f.rounds[0].answered) / span.Seconds()
		f.usual += (answers - f.usual) * min(span.Seconds()/usualTime.Seconds(), 1)
	}
}

// outruns reports that calls have kept coming faster than answers, since the round in which the queue first stood. Callers that
// wait for their answers never do that, however many they are, and are better slowed than refused.
func (f *flood) outruns(answersRate float64) bool {
	offered, answered := answersRate*(f.rounds[0].lag()-f.rounds[floodRounds-1].lag()).Seconds(), 0.0
	for _, r := range f.rounds[:floodRounds-1] {
		offered, answered = offered+float64(r.offered), answered+float64(r.answered)
	}
	return offered > leastExcess*answered
}

func (f *flood) steer(full bool, answersRate float64, latest, standing, now time.Duration) {
	switch {
	case !full:
		f.rise = min(f.rise+leastRise, mostRise)
		f.pace *= 1 + f.rise
	case standing > floodDelay:
		cut := min(max(float64(standing-floodDelay)/float64(floodDrainTime), leastCut), mostCut)
		f.pace, f.rise = max(answersRate*(1-cut), f.least), 0
	case latest <= floodDelay:
		f.pace, f.rise = f.pace*(1+leastRise), 0
	}
	if f.pace > f.least {
		f.flooredAt = now
	}
	if now-f.flooredAt > futileTime {
		f.believeAt = now + disbeliefTime
	}
	f.lasts.Store(now-f.metAt < calmTime && now >= f.believeAt)
}
