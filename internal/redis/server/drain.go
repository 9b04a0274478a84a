package server

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/sys/poll"
)

// A cluster client asks for a new slot map only when a request fails, and a node without data still answers them all.
// So a drained node ends each connection once, in place of a request, at the place where a stop would.

const drainInterval = 250 * time.Millisecond

func (s *Server) partWhenDrained() {
	for held := false; s.stopping.Err() == nil; time.Sleep(drainInterval) {
		holds := s.options.Backend.Holds()
		if held && !holds {
			conns := slices.DeleteFunc(s.connections(), func(c *conn) bool { return c.uses("go-redis", "node-redis", "Glide") })
			for began := poll.Now(); len(conns) > 0 && s.stopping.Err() == nil; time.Sleep(pollInterval) {
				conns = slices.DeleteFunc(conns, func(c *conn) bool { return c.pollDrain(began) })
			}
		}
		held = holds
	}
}

func (c *conn) pollDrain(began time.Duration) (done bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.situation(began, poll.Now())
	if c.parting.stage = s.stage(); c.parting.stage < closing && s.lastedFor < stuckTime && !c.closed {
		return false
	}
	c.parting.drained, c.parting.stage = c.parting.stage == closing, serving
	c.releaseWithheld(0)
	return true
}
