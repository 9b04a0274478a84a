package admission

import (
	"sync/atomic"
	"time"
)

const (
	// A flood is judged after each floodRound. Rates are those of the last floodRounds, and the pace goes by the last pacingRounds.
	floodRound, floodRounds, pacingRounds = 100 * time.Millisecond, 10, 3
	// What disks and machines add to every answer is no queue. That is taken to rise by at most baseRise in a round.
	baseRise = 200 * time.Microsecond
	// bestFading is the share by which the best rate of answers falls in a round without refusals.
	bestFading = 0.002

	// A flood begins once a queue of onsetDelay has stood for onsetTime, the processors are full, and new calls come at leastExcess times
	// the best rate. No fewer than leastFloodRate calls a second fill processors.
	onsetDelay     = 50 * time.Millisecond
	onsetTime      = 800 * time.Millisecond
	leastExcess    = 1.2
	leastFloodRate = 1000
	// Calls are stuck behind a fault if over a trickle have been under way for stuckRounds, which is longer than any window's queue.
	// A node that then stands in for a region is slow for a few seconds, with new connections and a cold cache. So no flood begins for settleTime.
	stuckRounds, settleTime = 8, 3 * time.Second
	// It ends once they are within that rate, or none has met the pace for calmTime. In case that rate was measured at a bad
	// moment, it also has to begin anew after floodTime.
	calmTime, floodTime = 500 * time.Millisecond, time.Minute
	// What is left of the queue after trialTime at the least pace is made by something else, such as a machine that stalls, and
	// becomes the base. If that is over half of it, or under leastYield of that pace is answered, the pace only costs answers.
	// It is then not tried again for floodTime.
	trialTime, leastYield = 2 * time.Second, 0.8

	// While a queue of floodDelay stands on full processors, the pace is what drains that in floodDrainTime. It is then below
	// the answers' rate by at least leastCut, and at most mostCut. It keeps leastPace of the best rate, and gives up
	// at most mostWaived calls for each that must be refused in any case.
	floodDelay                   = 10 * time.Millisecond
	floodDrainTime               = 500 * time.Millisecond
	leastCut, mostCut, leastPace = 0.04, 0.3, 0.65
	mostWaived                   = 0.5
	// It rises by leastRise in a round without a queue, and by as much more as the processors have had room, up to mostRise.
	// What was cut in vain comes back by rebasedRise. Any faster, and it overshoots before a queue shows.
	leastRise, mostRise, rebasedRise = 0.01, 0.1, 0.02
	// burstTime is how much of the pace may be saved up, as calls come in bunches.
	burstTime = 50 * time.Millisecond
)

// A flood paces calls, while more keep coming than the processors can serve.
//
// A window's long queue rides out stalls and bursts, and its large batches carry the most. So it stays for as long as it could
// carry what is offered. But while it stands full, so do the processors, and reads from memory wait too. If calls must
// be refused in any case, a few more are, and the rest are quick.
type flood struct {
	lasts atomic.Bool
	// These are calls a second: the most that were lately answered, and those that may be let in.
	best, pace float64
	rise       float64
	// queuedFor grows with the time in which a queue of onsetDelay stands, and shrinks with any other.
	queuedFor time.Duration
	base      time.Duration // of the answers' delays
	// leastFor does the same with the time at the least pace, and firstQueue is what stood as the flood began.
	leastFor, firstQueue time.Duration
	barredUntil          time.Duration
	// rebased says that no round has had a queue since the base was raised, so that the pace was cut for a delay that it did not make.
	rebased bool

	credit                     float64 // calls
	beganAt, creditedAt, metAt time.Duration

	stuck   int // calls
	retries retries
	open    round
	number  uint32             // of that
	rounds  [floodRounds]round // the latest first
}

// A round counts calls, apart from bulk loads'.
type round struct {
	began                      time.Duration
	entered, refused, answered int
	underWay                   int // of those that entered, until they count as stuck
	// Of those that entered or were refused, sampled had a fingerprint, and retried of those had been refused before.
	sampled, retried int
	delays, lags     time.Duration // of those that were answered, and of the others
}

// delay returns what its answers took beyond their round trip, on average.
func (r *round) delay() time.Duration {
	if r.answered == 0 {
		return queueTime
	}
	return r.delays / time.Duration(r.answered)
}

func (r *round) lag() time.Duration { return r.lags / time.Duration(max(r.entered+r.refused, 1)) }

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

func (f *flood) noteOffer(a Applicant, refused bool) {
	r := &f.open
	if r.lags += a.Lag; refused {
		r.refused++
	} else {
		r.entered++
		r.underWay++
		f.credit--
	}
	if a.Fingerprint != 0 {
		if r.sampled++; f.retries.note(a.Fingerprint, refused) {
			r.retried++
		}
	}
}

// noteEnd follows any call that entered, in some round.
func (f *flood) noteEnd(number uint32) {
	switch age := f.number - number; {
	case age == 0:
		f.open.underWay--
	case age <= stuckRounds:
		f.rounds[age-1].underWay--
	default:
		f.stuck--
	}
}

func (f *flood) noteAnswer(delay time.Duration) {
	f.open.answered++
	f.open.delays += min(max(delay, 0), queueTime)
}

// rates returns those of answers and of new calls in the last few rounds, and the least delay of any.
//
// A call that is let in counts once it is answered, so that those which are stuck behind a fault make no flood. Callers
// that wait for their answers are neither refused nor fall behind, and so make none however many they are.
func (f *flood) rates(rounds int, now time.Duration) (answers, offers float64, standing time.Duration) {
	var sum round
	standing = queueTime
	for _, r := range f.rounds[:rounds] {
		sum.answered, sum.refused, sum.sampled, sum.retried = sum.answered+r.answered, sum.refused+r.refused, sum.sampled+r.sampled, sum.retried+r.retried
		standing = min(standing, r.delay())
	}
	first := &f.rounds[rounds-1]
	span, fallen := (now - first.began).Seconds(), (f.rounds[0].lag() - first.lag()).Seconds()
	// What was taken in had arrived in less time, by as much as the connections have fallen behind.
	offers = float64(sum.answered+sum.refused) / max(span-fallen, span/2)
	return float64(sum.answered) / span, offers * (1 - float64(sum.retried)/float64(max(sum.sampled, 1))), standing
}

// advance asks whether the processors are full only while that may matter, as it costs system calls to tell.
func (f *flood) advance(full func() bool, now time.Duration) {
	span := now - f.open.began
	if span < floodRound {
		return
	}
	copy(f.rounds[1:], f.rounds[:])
	f.rounds[0], f.open, f.number = f.open, round{began: now}, f.number+1
	answers, offers, _ := f.rates(floodRounds, now)
	pacedAnswers, _, standing := f.rates(pacingRounds, now)
	if !f.lasts.Load() {
		f.base += baseRise * (span / floodRound)
	}
	if !f.lasts.Load() && f.rounds[0].refused == 0 {
		f.best *= 1 - bestFading
	}
	f.best, f.base = max(f.best, answers, leastFloodRate), min(f.base, standing)
	if f.stuck += f.rounds[stuckRounds].underWay; f.stuck > trickle {
		f.barredUntil = max(f.barredUntil, now+settleTime)
	}

	least := max(leastPace*f.best, f.best-mostWaived*max(offers-f.best, 0))
	switch {
	case f.lasts.Load():
		f.steer(full(), pacedAnswers, least, standing-f.base)
		helps := f.judgePace(answers, least, standing, span)
		if !helps {
			f.barredUntil = now + floodTime
		}
		f.lasts.Store(helps && offers > f.best && now-f.metAt < calmTime && now-f.beganAt < floodTime)
	case standing-f.base <= onsetDelay || span > floodRounds*floodRound:
		f.queuedFor = max(f.queuedFor-span, 0)
	case now < f.barredUntil:
		f.queuedFor = 0
	case !full() || f.queuedFor < onsetTime || offers <= leastExcess*f.best:
		f.queuedFor = min(f.queuedFor+span, onsetTime)
	default:
		f.beganAt, f.creditedAt, f.metAt, f.credit, f.queuedFor = now, now-burstTime, now, 0, 0
		f.leastFor, f.firstQueue, f.rebased = 0, standing, false
		f.steer(true, answers, least, standing-f.base)
		f.lasts.Store(true)
	}
}

// judgePace follows each round's steering, and reports whether the pace is worth keeping.
func (f *flood) judgePace(answers, least float64, standing, span time.Duration) (helps bool) {
	if f.pace > least {
		f.leastFor = max(f.leastFor-span, 0)
		return true
	} else if f.leastFor += span; f.leastFor < trialTime {
		return true
	}
	if helps = standing <= f.firstQueue/2 && answers >= leastYield*least; helps {
		f.leastFor, f.base, f.rebased = 0, standing, true
	}
	return helps
}

func (f *flood) steer(full bool, answers, least float64, queue time.Duration) {
	drained := f.rounds[0].delay()-f.base <= floodDelay
	f.rebased = f.rebased && drained
	switch {
	case !full:
		f.rise = min(f.rise+leastRise, mostRise)
		f.pace *= 1 + f.rise
	case queue > floodDelay:
		cut := min(max(float64(queue-floodDelay)/float64(floodDrainTime), leastCut), mostCut)
		f.pace, f.rise = max(answers*(1-cut), least), 0
	case f.rebased:
		f.pace, f.rise = f.pace*(1+rebasedRise), 0
	case drained:
		f.pace, f.rise = f.pace*(1+leastRise), 0
	}
}
