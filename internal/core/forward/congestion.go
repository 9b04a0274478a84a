package forward

import (
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
)

// A request of medium size is not judged against its link, which all shards share, and a channel cannot tell one that
// is queued there from one that is lost. Once the queue is longer than a call may take, all that the link carries
// arrives too late. The calls for sends and feeds would keep it so, as they are made until they succeed. So a channel
// never repeats them, and they back off.

const (
	minPause, maxPause = 250 * time.Millisecond, 4 * time.Second
	// calmTime after a pause, without another slow request, ends a congestion.
	calmTime = 3 * call.Timeout
	// deferrableWait is how long a deferrable request waits for room. It needs the rest of its time to cross the link.
	deferrableWait = call.Timeout / 4
	// slowTime, beyond a round trip, shows that a link has little room left.
	slowTime = call.Timeout / 3
)

// deferrable reports whether a request is a write of medium size, for sends or feeds.
func (r *Request) deferrable() bool {
	return r.bytes >= call.BulkyBytes && !r.large() && r.Program.Mode == command.Relay && r.Kind.Changes()
}

// placeholderFor returns what is repeated for a deferrable request, so that the home can go on to those behind it.
// If the request has arrived, the home ignores that as a repeat. Otherwise it refuses it, as it has expired.
func (f *Forwarder) placeholderFor(r *Request, floor uint64) *call.ForwardRequest {
	m, empty := f.messageFor(r, floor, true), r.Request
	empty.Program = command.RelayProgram("")
	m.Request, m.Expiry.Time = &empty, r.enteredAt
	return m
}

// A congestion begins when a deferrable request is slow. While it lasts, no more of those are in flight than
// make up its size, and each that is slow is followed by a pause. That is short unless it has failed too.
// Then it doubles with each, and halves with each success.
//
// Both are in proportion to a request's size, so one that is too much for its link does little to smaller ones.
type congestion struct {
	pause time.Duration // zero if there is none
	// The last that was slow had so many bytes. One of that size waits for its pause, give or take half.
	bytes         int
	endedAt, wait time.Duration
}

func (c *congestion) scaled(d time.Duration, r *Request) time.Duration {
	return d * time.Duration(min(r.bytes, c.bytes)) / time.Duration(max(c.bytes, 1))
}

func (c *congestion) resumeAt(r *Request) time.Duration { return c.endedAt + c.scaled(c.wait, r) }

func (ch *channel) defers(r *Request, now time.Duration) bool {
	c := &ch.congestion
	if c.pause == 0 || !r.deferrable() {
		return false
	} else if now > c.endedAt+c.wait+calmTime {
		c.pause = 0
		return false
	}
	return now < c.resumeAt(r) || ch.deferrableBytes > 0 && ch.deferrableBytes+r.bytes > c.bytes
}

// note takes the end of a deferrable request.
func (c *congestion) note(r *Request, env Env) {
	now := env.Now()
	slow, failed := now-r.enteredAt > r.Trip+slowTime, !r.known || r.Outcome != call.Answered
	wait := minPause
	switch {
	case r.enteredAt < c.endedAt: // those that were sent together count once
		return
	case slow && failed:
		c.pause = min(max(2*c.pause, minPause), maxPause)
		wait = c.pause
	case slow:
		c.pause = max(c.pause-c.scaled(c.pause/2, r), minPause)
	case failed: // which says nothing of the link
		return
	default:
		if c.pause -= c.scaled(c.pause/2, r); c.pause < minPause/16 {
			c.pause = 0
		}
		return
	}
	c.bytes, c.endedAt, c.wait = r.bytes, now, wait/2+time.Duration(env.Random()%uint64(wait))
}
