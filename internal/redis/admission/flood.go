package admission

import (
	"sync/atomic"
	"time"
)

const (
	// A flood is judged after each floodRound, by the rates of the last floodRounds.
	floodRound, floodRounds = 100 * time.Millisecond, 4
	// It begins once leastExcess more calls have been offered than were ever lately answered, for twice as many rounds.
	leastExcess = 0.1
	// floodDelay is what answers are then to take beyond their round trip, on average.
	floodDelay = 20 * time.Millisecond
	// That may cost half of the excess in throughput, and at most mostLoss.
	mostLoss = 0.3
	// floodSlack takes the place of all seats that need not be earned, as they add to the queue.
	floodSlack = 8
	// These are the shares by which the best rate falls in a round without a flood, and a delay that cost too much in any.
	bestFading, delayFading = 0.002, 0.01
)

// A flood decides how long a window's queue may be.
//
// A long one rides out stalls and bursts, so it stays long for as long as it could carry what is offered. Once far
// more than that keeps coming, calls are refused whatever its length, and it only makes the rest slow. It also keeps
// the processors full, so that reads from memory wait too. So it is then shortened, for as long as answers keep
// their pace. That needs no estimate of what disks and machines add to each call.
type flood struct {
	lasts atomic.Bool
	cut   time.Duration // from queueTime
	// leastDelay is the aim in place of floodDelay, after a shorter one has cost too much.
	leastDelay time.Duration

	// These count calls in the open round, and then in those before.
	refused, answered [1 + floodRounds]int
	delays            time.Duration // of the open round's answers
	roundEnd          time.Duration
	best              float64 // of answers in floodRounds
	exceeded          int     // rounds in a row
}

func (f *flood) queueTime() time.Duration { return queueTime - f.cut }

func (f *flood) slack(seats int) int {
	if f.cut > 0 && f.lasts.Load() {
		return floodSlack
	}
	return seats
}

func (f *flood) noteAnswer(delay time.Duration) {
	f.answered[0]++
	f.delays += min(max(delay, 0), queueTime)
}

func (f *flood) advance(now time.Duration) {
	if now < f.roundEnd {
		return
	} else if now-f.roundEnd > floodRounds*floodRound { // so it has been idle, or has stood still
		clear(f.refused[:])
		clear(f.answered[:])
	}
	delay := f.delays / time.Duration(max(f.answered[0], 1))
	var refused, answered float64
	for i := floodRounds; i > 0; i-- {
		f.refused[i], f.answered[i] = f.refused[i-1], f.answered[i-1]
		refused, answered = refused+float64(f.refused[i]), answered+float64(f.answered[i])
	}
	f.refused[0], f.answered[0], f.delays, f.roundEnd = 0, 0, 0, now.Truncate(floodRound)+floodRound
	f.endRound(refused, answered, delay)
}

func (f *flood) endRound(refused, answered float64, delay time.Duration) {
	if !f.lasts.Load() {
		f.best *= 1 - bestFading
	}
	f.best, f.leastDelay = max(f.best, answered), time.Duration(float64(f.leastDelay)*(1-delayFading))
	excess := (refused+answered)/max(f.best, trickle) - 1
	if f.exceeded++; excess < leastExcess {
		f.exceeded = 0
	}
	queue, lasts := f.queueTime(), f.exceeded > 2*floodRounds
	switch f.lasts.Store(lasts); {
	case !lasts:
		queue += floodDelay
	case answered < f.best*(1-min(excess/2, mostLoss)): // so what is left of the delay is no queue
		f.leastDelay = delay + floodDelay/2
		queue = max(queue+floodDelay/2, f.leastDelay)
	default:
		queue += (max(floodDelay, f.leastDelay) - delay) / 5
	}
	f.cut = queueTime - min(max(queue, tickTime), queueTime)
}
