package server

import (
	"context"
	"slices"
	"time"
)

// A server that stops closes each connection where a drained one would: outside any transaction, and
// between two pipelines. Elsewhere a client would drop its WATCH, or resend what has run.

// partingPolls is how long a connection gets to reach such a place.
const partingPolls = 2 * restlessPolls

// PartingTime is how long Shutdown may go on taking requests.
const PartingTime = (restlessPolls + partingPolls) * pollInterval

// countFragile keeps the server's count of the transactions that another connection's end could unguard.
func (c *conn) countFragile() {
	switch fragile := c.tx != nil && c.uses(closeTogether...); {
	case fragile && !c.fragile:
		c.fragile = true
		c.server.fragile.Add(1)
	case !fragile && c.fragile:
		c.fragile = false
		c.server.fragile.Add(-1)
	}
}

// awaitFragile waits a while for a moment without any, and reports whether one came.
func (s *Server) awaitFragile(ctx context.Context) bool {
	for polls := 0; s.fragile.Load() > 0; polls++ {
		if polls == restlessPolls || ctx.Err() != nil {
			return false
		}
		time.Sleep(pollInterval)
	}
	return true
}

// mayCloseAlone reports whether the connection's end would leave others' transactions guarded. It may wait.
func (c *conn) mayCloseAlone() (safe bool) {
	if !c.uses(closeTogether...) {
		return true
	}
	c.block(func() { safe = c.server.awaitFragile(c.server.stopping) })
	return safe
}

func (s *Server) part(ctx context.Context, conns []*conn) {
	conns = slices.Clone(conns)
	for polls := 0; polls < partingPolls && ctx.Err() == nil; polls++ {
		s.beat() // for the patrol, which has ended
		if conns = slices.DeleteFunc(conns, func(c *conn) bool { return c.pollParting(polls) }); len(conns) == 0 {
			return
		}
		time.Sleep(pollInterval)
	}
}

// pollParting follows so many earlier polls, and reports whether the connection has stopped.
func (c *conn) pollParting(polls int) (done bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	d, restless := &c.dismissal, polls >= restlessPolls
	switch {
	case c.closed || c.stopped.Load():
		return true
	case c.uses(multiplexers...) || c.fellSilent():
		d.due = true
	case restless && c.uses(pipelineResenders...):
		d.refusing = true // which brings its batch to an end
	case restless:
		d.due = true
	}
	if d.due && c.tx == nil {
		c.stopReading()
	}
	return c.stopped.Load()
}
