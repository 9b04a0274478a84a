package forward

import (
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/inflight"
	"github.com/homestead-db/homestead/internal/core/wait"
)

// A write for a home in another region passes its channel's window, and streams take turns in
// that window's lines. One for this cell's own lane needs no link, and goes straight on.

// awaitRoom holds a write that its channel does not admit. If it has waited for too
// long, it is refused instead.
func (f *Forwarder) awaitRoom(r *Request, ch *channel, line *wait.Event[*Request], trip, now time.Duration) (held bool) {
	until := r.Deadline - trip - inflight.ConfirmTime
	if r.deferrable() {
		until = min(until, r.Arrived+deferrableWait)
	}
	if now < until {
		if at := ch.congestion.resumeAt(r); r.deferrable() && at > now {
			until = min(until, at)
		}
		r.lined = true
		f.hold(r, line, until)
		return true
	}
	f.giveUp(r, ch.window.Cause(), now)
	return false
}

// callNext wakes a write that there is room for, and reports whether there was one.
func (f *Forwarder) callNext() bool {
	for _, ch := range f.channels {
		if ch.window.CallNext(&f.waiting) {
			return true
		}
	}
	return false
}

func (ch *channel) enterWindow(r *Request) {
	if ch.window.Enter(inflight.LoadOf(r.bytes)); r.deferrable() {
		ch.deferrableBytes += r.bytes
	}
}

// leaveWindow frees a write's room. Only one that got through earns more.
func (f *Forwarder) leaveWindow(r *Request) {
	if ch := r.channel; r.deferrable() {
		ch.congestion.note(r, f.env)
		ch.deferrableBytes -= r.bytes
		f.waiting.Wake(&ch.vacated)
	}
	if w, load := &r.channel.window, inflight.LoadOf(r.bytes); r.known && r.Outcome == call.Answered {
		w.Confirm(load, f.env.Now()-r.enteredAt)
	} else {
		w.Drop(load)
	}
}
