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
const PartingTime = partingPolls * pollInterval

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
