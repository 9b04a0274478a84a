package server

import (
	"time"

	"github.com/homestead-db/homestead/internal/redis/admission"
	"github.com/homestead-db/homestead/internal/redis/closing"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/redis/route"
)

// A client whose replies are late sends its whole pipeline again, with the writes that have run. So every request is
// answered within 1.8 s of its arrival, however many are ahead of it. Its input is read as fast as the link delivers,
// which dates it. It then has roomTimeout to start, and is refused otherwise. A refusal takes no longer than parsing.
//
// A client that is known to wait is slowed instead: within a long pipeline, its time counts from the reply before.

// since returns when the time of the running requests began.
func (c *conn) since() time.Duration {
	switch b := &c.input; {
	case !c.has(library.Waits) || !b.SeatedInBulk(c.now):
		return b.Arrived
	case c.output.Places() > 0 || c.output.Waiting() > 0: // so the reply before has yet to leave
		return c.now
	default:
		return max(b.Arrived, c.output.SentAt())
	}
}

// expired returns the cause, if the running requests must not start.
func (c *conn) expired() []byte {
	switch cause := c.hindrance(); {
	case cause != nil:
		return cause
	case c.routing.Passed():
		return []byte(route.CauseSkipped)
	case c.input.Overflowed:
		return admission.CauseTooLarge
	case c.now-c.input.Arrived >= c.server.limits.roomTimeout && !c.has(library.Waits):
		if c.input.Live() {
			return admission.Backlog.Cause()
		}
		return admission.CauseTooLate
	case c.crowded && !c.hasRoom():
		return admission.CauseUnread
	}
	return nil
}

// awaitEarlierCalls precedes a request that runs alone. It returns the cause, if that must not start.
func (c *conn) awaitEarlierCalls() []byte {
	if c.expired() == nil {
		c.awaitCalls()
	}
	return c.expired()
}

// hindrance returns the cause, if no call of the connection's may start.
func (c *conn) hindrance() []byte {
	if c.now-c.lateness.askedAt >= beatInterval { // as one read may bring many slow requests
		c.noticeCut()
	}
	switch {
	case c.late():
		return c.lateCause()
	case c.routing != nil && c.routing.Abandoned():
		return []byte(route.CauseSkipped)
	case c.parting.Stage == closing.Refusing:
		return admission.CauseStopping
	}
	return nil
}

// mayRepeat reports whether a call that was crowded out has time for another round.
func (c *conn) mayRepeat(p *pending) bool {
	return c.has(library.BearsDelay) || c.waitedFor(p) < c.server.limits.roomTimeout
}

// waitedFor returns how much of its time a call has used.
func (c *conn) waitedFor(p *pending) time.Duration {
	switch {
	case c.has(library.BearsDelay), c.has(library.Waits) && p != c.output.First():
		return 0
	case c.has(library.Waits):
		return c.now - max(p.since, c.queue.poppedAt)
	}
	return c.now - p.since
}

// mayHoldUp reports whether input may be left in the socket. A client that is deaf may read nothing until it has
// sent everything, and would wait for ever.
func (c *conn) mayHoldUp() bool { return c.anonymous() || c.has(library.BearsDelay) && !c.deaf.Load() }

// wakeAt has the task woken at a time, unless the timer is stopped.
func (c *conn) wakeAt(at time.Duration) *time.Timer { return time.AfterFunc(at-c.now, c.task.Wake) }
