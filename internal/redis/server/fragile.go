package server

import (
	"context"
	"time"
)

// When one of redis-py's connections ends, it may close all the others, and then go on with a transaction
// without its WATCH. So a node closes one only while no such transaction is open. Meanwhile it lets none
// begin, until the client has had time to notice.

// noticeTime is how long that takes.
const noticeTime = dismissalPolls * pollInterval

// countFragile keeps the server's count of the transactions that another connection's end could unguard.
func (c *conn) countFragile() {
	switch fragile := c.tx != nil && c.tx.obstacle == nil && c.uses(closeTogether...); {
	case fragile && !c.fragile:
		c.fragile = true
		c.server.fragile.Add(1)
	case !fragile && c.fragile:
		c.fragile = false
		c.server.fragile.Add(-1)
	}
}

// awaitFragile counts its caller as closing, waits up to so many polls for the open ones to end, and reports whether they did.
func (s *Server) awaitFragile(ctx context.Context, most int) bool {
	s.closing.Add(1)
	for polls := 0; s.fragile.Load() > 0; polls++ {
		if polls == most || ctx.Err() != nil {
			return false
		}
		time.Sleep(pollInterval)
	}
	return true
}

// mayCloseAlone reports whether the connection's end would leave others' transactions guarded. It may wait, but
// briefly, and in the time of the request in hand: if that runs after all, its client must not have given up.
func (c *conn) mayCloseAlone() (safe bool) {
	if !c.uses(closeTogether...) {
		return true
	}
	arrived := c.backlog.arrived
	c.block(func() { safe = c.server.awaitFragile(c.server.stopping, dismissalPolls) })
	c.backlog.arrived = arrived
	time.AfterFunc(noticeTime, func() { c.server.closing.Add(-1) })
	return safe
}

// beginWatching opens a transaction once no connection is being closed, and reports whether that time came.
// If the server stops first, it ends the connection instead: redis-py sends nothing else with a WATCH.
func (c *conn) beginWatching() bool {
	s, until := c.server, c.now+c.server.limits.roomTimeout
	begun := func() bool {
		c.transaction()
		if c.countFragile(); c.fragile && s.closing.Load() > 0 { // in this order, so that one sees the other
			c.tx = nil
			c.countFragile()
		}
		return c.tx != nil
	}
	c.awaitInTime(func() bool {
		if s.stopping.Err() != nil && c.uses(closeTogether...) {
			c.stopReading()
			return true
		}
		if begun() || c.stopped.Load() || c.now >= until {
			return true
		}
		time.AfterFunc(pollInterval, c.task.Wake)
		return false
	})
	return c.tx != nil
}
