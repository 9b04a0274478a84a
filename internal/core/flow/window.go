// Package flow shares the links into a region among the cells that are catching up.
//
// A Window says how much may be on its way over a link, so that the link is full and
// its queue short. A Link divides one node's windows among its cells. The region's
// LinkCoordinator says which nodes may copy shards over which links.
//
// All of it is advice, which no promise depends on. Nothing here does I/O or reads a
// clock of its own.
package flow

import (
	"sync"
	"time"
)

const (
	// minBytes is the smallest window, and the smallest piece worth a message.
	minBytes = 4 << 10
	// stepBytes is added in each round, which evens out the windows that share a link.
	stepBytes = 2 << 10
	// queueAnswers in a row must be late to show a queue, as a busy machine makes some late too.
	queueAnswers = 16
	// basePeriod is how long a round trip counts toward the shortest, at least.
	basePeriod = 10 * time.Second
)

// A Window is a receiver's limit on the bytes that it has asked for and not yet got.
//
// Like LEDBAT, it takes a round trip's excess over the shortest for a queue, and
// keeps that queue at a target. So it gets what other traffic leaves of a link, and
// backs off long before anything is lost.
//
// It changes once a round. A round waits one trip for the last change to show, and
// then takes the quickest answer of the next.
type Window struct {
	target                 time.Duration
	initialBytes, maxBytes int

	mu sync.Mutex // as a node's cells run side by side
	estimate
}

// estimate is what a window has learnt, and forgets once it has been idle.
type estimate struct {
	bytes   int
	heardAt time.Duration
	trip    time.Duration // of the last answer
	queued  bool          // at some time, which ends the doubling
	spare   bool
	lateAt  time.Duration // when an answer last met a queue
	fullAt  time.Duration // when a whole round last did

	shortest  [2]time.Duration // in this period, and in the last
	periodEnd time.Duration

	changedAt, roundEnd time.Duration
	quickest            time.Duration // in this round
	answers             int
	filled              bool
}

// NewWindow returns a window that lets a queue of the target's length build up.
func NewWindow(target time.Duration, initialBytes, maxBytes int) Window {
	return Window{target: target, initialBytes: min(initialBytes, maxBytes), maxBytes: maxBytes}
}

func (w *Window) idle(now time.Duration) bool { return w.bytes == 0 || now-w.heardAt > basePeriod }

// Bytes returns the size of the window.
func (w *Window) Bytes(now time.Duration) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.size(now)
}

func (w *Window) size(now time.Duration) int {
	if w.idle(now) {
		return w.initialBytes
	}
	return w.bytes
}

// MaxBytes returns the size beyond which it does not grow.
func (w *Window) MaxBytes() int { return w.maxBytes }

// PieceBytes returns how much to send at a time: so little that it is no queue itself.
func (w *Window) PieceBytes(now time.Duration) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return max(minBytes, int(int64(w.size(now))*int64(w.target)/int64(w.base()+w.target)/4))
}

// Spare reports whether the link has room that the window's user cannot fill.
func (w *Window) Spare(now time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.spare && now-w.heardAt < time.Second
}

// Full reports whether the link has lately had a queue.
func (w *Window) Full(now time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.lateAt != 0 && now-w.lateAt < basePeriod
}

// unhindered reports whether no round has filled the link since some time, and the last answer took less than a trip.
func (w *Window) unhindered(since, trip time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.trip < trip && (w.fullAt == 0 || w.fullAt < since)
}

func (w *Window) base() time.Duration { return min(w.shortest[0], w.shortest[1]) }

// Observe notes an answer that was asked for at some time. Filled says that more
// would have been asked for, but for the window.
func (w *Window) Observe(askedAt time.Duration, filled bool, now time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	trip := max(now-askedAt, time.Microsecond)
	if w.idle(now) {
		w.estimate = estimate{bytes: w.initialBytes, shortest: [2]time.Duration{trip, trip}, periodEnd: now + basePeriod}
	}
	w.heardAt, w.trip, w.shortest[0] = now, trip, min(w.shortest[0], trip)
	if trip-w.base() > w.target {
		w.lateAt = now
	}
	switch {
	case askedAt < w.changedAt:
	case w.roundEnd == 0:
		w.roundEnd, w.quickest, w.filled, w.answers = now+max(w.base(), w.target), trip, filled, 1
	default:
		w.quickest, w.filled = min(w.quickest, trip), w.filled || filled
		queued := w.quickest-w.base() > w.target/2
		if w.answers++; now >= w.roundEnd && (!queued || w.answers >= queueAnswers) {
			w.endRound(queued, now)
		}
	}
}

func (w *Window) endRound(queued bool, now time.Duration) {
	base, bytes := w.base(), int64(w.bytes)
	w.queued, w.spare = w.queued || queued, !queued && (!w.filled || w.bytes == w.maxBytes)
	if queued {
		w.fullAt = now
	}
	switch {
	case queued && now >= w.periodEnd:
		// It empties its own queue, or that would pass for the length of the link.
		bytes = bytes * int64(base) / int64(w.quickest) * 7 / 8
	case !queued && !w.filled:
	case w.queued:
		// If the link is full, this is what makes a queue of the target's length.
		aim := bytes * int64(base+w.target) / int64(w.quickest)
		bytes = min(max(aim, bytes/2), bytes*5/4) + stepBytes
	default:
		bytes *= 2
	}
	if now >= w.periodEnd {
		w.shortest, w.periodEnd = [2]time.Duration{w.quickest, w.shortest[0]}, now+basePeriod
	}
	w.resize(int(bytes), now)
}

// Overdue notes that what was asked for at some time has not come.
func (w *Window) Overdue(askedAt, now time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.idle(now) && askedAt >= w.changedAt {
		w.queued = true
		w.resize(w.bytes/2, now)
	}
}

func (w *Window) resize(bytes int, now time.Duration) {
	w.bytes, w.changedAt, w.roundEnd = min(max(bytes, minBytes), w.maxBytes), now, 0
}
