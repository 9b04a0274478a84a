// Package inflight paces the bytes that are on their way to being confirmed in a lane.
//
// A lane's home has a window for all that it orders, which counts what each write turned out to
// add. A cell that forwards writes has one for its requests, which keeps the link to the home clear.
//
// What is unconfirmed may not exceed what was confirmed in the last round trip plus queueTime.
// Writes that do not fit wait in a line. Their sockets then see fewer answers, and let fewer in.
package inflight

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/wait"
)

const (
	// queueTime is how long bytes may queue, beyond their round trip.
	queueTime = 60 * time.Millisecond
	// smallQueueTime is the same for small writes at their home. A window cannot tell a queue from machines that stall, and
	// shrinks to a trickle if confirmations take longer. Few links are filled by those writes.
	smallQueueTime = 300 * time.Millisecond
	// slackBytes may be in flight on top of that, which lets the rate grow. Once
	// the queue is that long there is no call for growth, and trickleBytes will do for fullTime.
	// Confirmations come in clumps, so a moment without a queue shows nothing.
	fullTime     = 2 * time.Second
	slackBytes   = 384 << 10
	trickleBytes = 16 << 10
	// LaggingDelay in several other regions means that they are not keeping up.
	LaggingDelay = 200 * time.Millisecond
	// ConfirmTime must be left, beyond its round trip, to a write that has waited in a line.
	// Otherwise it is refused, which tells its client more than a timeout would.
	ConfirmTime = 500 * time.Millisecond
)

// A class is a range of sizes. A write never waits for room that those of a larger class have
// taken, so a flood of large values holds up no cart.
type class uint8

const (
	small class = iota
	medium
	large
	classes
)

func classOf(bytes int) class {
	switch {
	case bytes < call.BulkyBytes:
		return small
	case bytes < lane.LargeBytes:
		return medium
	}
	return large
}

// A Load is the bytes of some writes.
type Load [classes]int

// LoadOf returns the load of one write.
func LoadOf(bytes int) (l Load) {
	l[classOf(bytes)] = bytes
	return l
}

// Add adds another load.
func (l *Load) Add(more Load) {
	for c := range l {
		l[c] += more[c]
	}
}

func (l *Load) upTo(c class) (bytes int) {
	for _, n := range l[:c+1] {
		bytes += n
	}
	return bytes
}

// A Window has lines of Ts. Its zero value is ready, and must not be copied after use.
type Window[T any] struct {
	// AtHome says that it is a lane's own, and not a forwarding cell's.
	AtHome bool

	inFlight Load
	lines    [classes]wait.Event[T]

	horizon time.Duration // a round trip, and the time that may be spent in queues
	// Of all writes within the horizon, of the small ones within that, and of those within their own.
	all, small, smallLonger earnings
	lagging                 bool
	// A class loses its slack only for a queue that is mostly of it and of smaller ones.
	slackless [classes]bool
	fullUntil [classes]time.Duration
}

// earnings are the bytes that were confirmed lately, as far as they were in time.
type earnings struct {
	bytes, ever int
	history     ring.Queue[confirmation] // within the span, and one before
}

func (e *earnings) tick(now, span time.Duration) {
	e.history.Push(confirmation{now, e.ever})
	for e.history.Len() > 1 && now-e.history.At(e.history.First()+1).at >= span {
		e.history.Pop()
	}
	e.bytes = e.ever - e.history.Front().confirmed
}

// inTime returns the share of some bytes that a horizon allows for the time that they took.
func inTime(bytes int, took, horizon time.Duration) int {
	if took <= horizon {
		return bytes
	}
	return int(float64(bytes) * float64(horizon) / float64(took))
}

type confirmation struct {
	at        time.Duration
	confirmed int
}

func (w *Window[T]) hasRoom(c class) bool {
	// What small writes have earned by their longer horizon counts against none, or they would shut larger ones out.
	bytes := w.inFlight.upTo(c) - max(0, min(w.inFlight[small], w.smallLonger.bytes)-w.small.bytes)
	if w.slackless[c] {
		return bytes <= w.all.bytes+trickleBytes
	}
	return bytes <= w.all.bytes+slackBytes
}

// Earned returns the bytes that have been confirmed within the last round trip, and the time that may be spent in queues.
func (w *Window[T]) Earned() int { return w.all.bytes }

// Admits reports whether a write may go now. One that has stood in its line need not do so again.
func (w *Window[T]) Admits(bytes int, lined bool) bool {
	c := classOf(bytes)
	return w.hasRoom(c) && (lined || !w.lines[c].Awaited())
}

// Line returns the event that a write which is not admitted has to wait for.
func (w *Window[T]) Line(bytes int) *wait.Event[T] { return &w.lines[classOf(bytes)] }

// CallNext wakes one that there is room for, and reports whether there was any.
func (w *Window[T]) CallNext(waiting *wait.List[T]) bool {
	for c := large; c < classes; c-- { // the smaller would take the room of all
		if w.lines[c].Awaited() && w.hasRoom(c) {
			waiting.WakeFirst(&w.lines[c])
			return true
		}
	}
	return false
}

// CallAll empties the lines of a window that is done with.
func (w *Window[T]) CallAll(waiting *wait.List[T]) {
	for c := range w.lines {
		waiting.Wake(&w.lines[c])
	}
}

// Enter counts a load as sent. Confirm or Drop must follow.
func (w *Window[T]) Enter(l Load) { w.inFlight.Add(l) }

// Drop frees the room of a load that did not get through.
func (w *Window[T]) Drop(l Load) {
	for c := range l {
		w.inFlight[c] -= l[c]
	}
}

// Confirm frees the room of a load that got through in some time, and so has earned more.
//
// Bulky writes that took longer than the horizon earn only its share of that time. A whole
// window of them is confirmed at once, and would otherwise earn itself again however long it took.
func (w *Window[T]) Confirm(l Load, took time.Duration) {
	w.Drop(l)
	w.all.ever += l[small] + inTime(l[medium]+l[large], took, w.horizon)
	w.small.ever += l[small]
	w.smallLonger.ever += inTime(l[small], took, w.horizon-queueTime+smallQueueTime)
}

// Tick moves the window on, given how long its oldest load has been in flight. The partner's own
// queue is in its confirmations, but the other regions' lag is not: the window shrinks while that lasts.
func (w *Window[T]) Tick(now, trip, oldestAge, lag time.Duration) {
	w.horizon, w.lagging = trip+queueTime, lag > LaggingDelay
	span, longer := w.horizon, trip+smallQueueTime
	if w.lagging {
		span, longer = trip, trip
	} else if !w.AtHome {
		longer = span
	}
	w.all.tick(now, span)
	w.small.tick(now, span)
	if w.smallLonger.tick(now, longer); w.lagging {
		w.all.bytes /= 2
	}
	for c := range classes {
		if oldestAge > w.horizon && 2*w.inFlight.upTo(c) >= w.inFlight.upTo(large) {
			w.fullUntil[c] = now + fullTime
		}
		w.slackless[c] = w.lagging || now < w.fullUntil[c]
	}
}

// Idle reports that nothing is in flight, and that nothing is left of what was. The window then needs no Tick.
func (w *Window[T]) Idle() bool {
	oldest := w.all.history.Front()
	return w.inFlight == Load{} && w.slackless == [classes]bool{} && w.smallLonger.bytes == 0 && oldest != nil && oldest.confirmed == w.all.ever
}

// Cause says why a write has waited in vain.
func (w *Window[T]) Cause() string {
	if w.lagging {
		return call.RegionsBehind
	}
	return call.LaneFull
}
