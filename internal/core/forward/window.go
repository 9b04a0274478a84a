package forward

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/wait"
)

const (
	// queueTime is how long entries may queue, beyond their round trip.
	queueTime = 60 * time.Millisecond
	// slackBytes may be in flight on top of that, which lets the rate grow. Once
	// the queue is that long there is no call for growth, and trickleBytes will do for fullTime.
	// Confirmations come in clumps, so a moment without a queue shows nothing.
	fullTime     = 2 * time.Second
	slackBytes   = 384 << 10
	trickleBytes = 16 << 10
	// LaggingDelay in several other regions means that they are not keeping up.
	LaggingDelay = 200 * time.Millisecond
	// confirmTime, beyond its round trip, must be left to a write that has waited for room.
	// Otherwise it is refused, which tells its client more than a timeout would.
	confirmTime = 500 * time.Millisecond
)

// A window paces the bytes that a region writes to a lane. How many calls are let in has been
// decided at their sockets, which know nothing of links, or of regions that lag.
//
// What is sent and unconfirmed may not exceed what was confirmed in the last round trip plus
// queueTime. Writes that do not fit wait, and their streams take turns. The sockets then see
// fewer answers, and let fewer calls in.
type window struct {
	inFlight  [classes]int
	limit     int
	confirmed int                      // ever
	history   ring.Queue[confirmation] // within the horizon, and one before
	lagging   bool
	fullUntil time.Duration

	lines [classes]wait.Event[*Request]
}

type confirmation struct {
	at        time.Duration
	confirmed int
}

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
	case bytes < 4<<10:
		return small
	case bytes < lane.LargeBytes:
		return medium
	}
	return large
}

func (w *window) hasRoom(c class) bool {
	bytes := 0
	for _, n := range w.inFlight[:c+1] {
		bytes += n
	}
	return bytes <= w.limit
}

func (w *window) enter(bytes int) { w.inFlight[classOf(bytes)] += bytes }

// leave frees a write's room. Only one that got through earns more.
func (w *window) leave(bytes int, confirmed bool) {
	if w.inFlight[classOf(bytes)] -= bytes; confirmed {
		w.confirmed += bytes
	}
}

// tick moves the window on. The partner's own queue is in its confirmations, but
// the other regions' is not: while they lag, the window is made to shrink.
func (w *window) tick(now, trip, oldestAge, lag time.Duration) {
	horizon := trip + queueTime
	if w.lagging = lag > LaggingDelay; w.lagging {
		horizon = trip
	}
	w.history.Push(confirmation{now, w.confirmed})
	for w.history.Len() > 1 && now-w.history.At(w.history.First()+1).at >= horizon {
		w.history.Pop()
	}
	if oldestAge > horizon {
		w.fullUntil = now + fullTime
	}
	switch earned := w.confirmed - w.history.Front().confirmed; {
	case w.lagging:
		w.limit = earned/2 + trickleBytes
	case now < w.fullUntil:
		w.limit = earned + trickleBytes
	default:
		w.limit = earned + slackBytes
	}
}

// awaitRoom holds a write that does not fit its channel's window, or whose turn it is not.
// If it has waited for too long, it is refused instead.
func (f *Forwarder) awaitRoom(r *Request, ch *channel, trip, now time.Duration) (held bool) {
	if until := r.Deadline - trip - confirmTime; now < until {
		r.lined = true
		f.hold(r, &ch.window.lines[classOf(r.bytes)], until)
		return true
	}
	if ch.window.lagging {
		f.fail(r, "overloaded: disks or other regions are behind with storing the shard's writes")
	} else {
		f.fail(r, "overloaded: more bytes are being written than the home and its partner are confirming")
	}
	return false
}

// callNext wakes a write that there is room for, and reports whether there was one.
func (f *Forwarder) callNext() bool {
	for _, ch := range f.channels {
		for c := large; c < classes; c-- { // the smaller would take the room of all
			if line := &ch.window.lines[c]; line.Awaited() && ch.window.hasRoom(c) {
				f.waiting.WakeFirst(line)
				return true
			}
		}
	}
	return false
}

// HasRoom reports whether a lane's window has room for a small write.
func (f *Forwarder) HasRoom(id lane.ID) bool { return f.channels[id].window.hasRoom(small) }

// Resting frees the room of a write that this cell's own sequencer is holding back.
func (f *Forwarder) Resting(id lane.ID, request call.ID) {
	if r := f.find(id, request); r != nil && r.inWindow {
		r.inWindow = false
		r.channel.window.leave(r.bytes, false)
	}
}
