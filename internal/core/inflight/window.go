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
	inFlight Load
	lines    [classes]wait.Event[T]

	horizon   time.Duration            // a round trip, and the time that may be spent in queues
	confirmed int                      // ever, as far as it was in time
	history   ring.Queue[confirmation] // within the horizon, and one before
	earned    int
	lagging   bool
	// A class loses its slack only for a queue that is mostly of it and of smaller ones.
	slackless [classes]bool
	fullUntil [classes]time.Duration
}

type confirmation struct {
	at        time.Duration
	confirmed int
}

func (w *Window[T]) hasRoom(c class) bool {
	if w.slackless[c] {
		return w.inFlight.upTo(c) <= w.earned+trickleBytes
	}
	return w.inFlight.upTo(c) <= w.earned+slackBytes
}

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
	bulky := l[medium] + l[large]
	if took > w.horizon {
		bulky = int(float64(bulky) * float64(w.horizon) / float64(took))
	}
	w.confirmed += l[small] + bulky
}

// Tick moves the window on, given how long its oldest load has been in flight. The partner's own
// queue is in its confirmations, but the other regions' lag is not: the window shrinks while that lasts.
func (w *Window[T]) Tick(now, trip, oldestAge, lag time.Duration) {
	w.horizon, w.lagging = trip+queueTime, lag > LaggingDelay
	remembered := w.horizon
	if w.lagging {
		remembered = trip
	}
	w.history.Push(confirmation{now, w.confirmed})
	for w.history.Len() > 1 && now-w.history.At(w.history.First()+1).at >= remembered {
		w.history.Pop()
	}
	if w.earned = w.confirmed - w.history.Front().confirmed; w.lagging {
		w.earned /= 2
	}
	for c := range classes {
		if oldestAge > w.horizon && 2*w.inFlight.upTo(c) >= w.inFlight.upTo(large) {
			w.fullUntil[c] = now + fullTime
		}
		w.slackless[c] = w.lagging || now < w.fullUntil[c]
	}
}

// Cause says why a write has waited in vain.
func (w *Window[T]) Cause() string {
	if w.lagging {
		return "overloaded: disks or other regions are behind with storing the shard's writes"
	}
	return "overloaded: more bytes are being written than the home and its partner are confirming"
}
