package server

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/redis/closing"
	"github.com/homestead-db/homestead/internal/redis/txn"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// This file and parting_together.go show package closing what it needs of connections, and do what it says.

// PartingTime is the longest that Shutdown needs.
const PartingTime = closing.PartingTime

// part returns once all the connections have ended, or the context has.
func (s *Server) part(ctx context.Context, conns []*conn, began time.Duration) {
	conns = slices.Clone(conns)
	for told := false; ctx.Err() == nil; time.Sleep(closing.PollInterval) {
		s.beat() // for the patrol, which may have ended
		if conns = slices.DeleteFunc(conns, func(c *conn) bool { return c.pollParting(began, poll.Now()) }); len(conns) == 0 {
			return
		}
		if !told && poll.Now()-began > closing.StuckTime+time.Second {
			told = true
			s.options.Logger.Warn("waiting for clients that have written and never fall silent, as they may be amid a pipeline",
				"clients", len(conns), "first", conns[0].describe(), "at_most", PartingTime)
		}
	}
}

// pollParting takes a parting one step further, and reports whether the connection has ended.
func (c *conn) pollParting(began, now time.Duration) (ended bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		c.advanceParting(began, now)
	}
	return c.closed
}

func (c *conn) advanceParting(began, now time.Duration) {
	c.take(c.parting.Poll(&c.server.ending, c.sight(now), began, now))
}

func (c *conn) take(steps closing.Steps) {
	switch {
	case steps&closing.Abort != 0:
		c.abort()
	case steps&closing.End != 0:
		c.stopReading()
	case steps&closing.SendWithheld != 0:
		c.output.Release(0, c.now)
	case steps&closing.DripWithheld != 0:
		c.output.Release(1, c.now)
	}
	if steps&closing.Wake != 0 {
		c.task.Wake()
	}
}

func (c *conn) asClient() closing.Client {
	return closing.Client{Traits: c.allTraits(), Routed: c.routing != nil, Wrote: c.wrote.Load(), InTransaction: c.tx != nil, BusyBytes: c.input.BusyBytes}
}

func (c *conn) sight(now time.Duration) closing.Sight {
	running, hasCalls, midRequest := c.running(), c.output.Places() > 0, c.midRequest.Load()
	return closing.Sight{
		Client: c.asClient(), Leaves: c.routing != nil && c.routing.LeavesByRedirect(), Running: running, HasCalls: hasCalls,
		InBatch: midRequest || c.input.SeatedInBulk(now), Delivered: c.socket.Delivered(), InputAt: c.input.NewestAt,
		AtRest: !running && c.tx == nil && !midRequest && !hasCalls && c.output.Waiting() == 0 && c.socket.Unread() == 0 && c.socket.Undelivered() == 0,
	}
}

// awaitKeepers waits for the transactions for whose sake slot maps still name this node.
func (s *Server) awaitKeepers(ctx context.Context) {
	began, awaited := poll.Now(), make(map[*conn]*txn.Transaction)
	ended := func(c *conn) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		if awaited[c] = cmp.Or(awaited[c], c.tx); c.closed || c.tx != awaited[c] || c.routing == nil {
			return true
		}
		kept, keeps := c.routing.Kept()
		if !keeps {
			return true
		}
		if now := poll.Now(); c.parting.Observe(c.sight(now), began, now).Stage() == closing.CutOff {
			c.abort()
		}
		return s.options.Backend.Layout().Shards[s.options.Cluster.ShardOf(kept)].Primary.Node == s.options.Self.ID
	}
	for conns := s.connections(); ctx.Err() == nil && poll.Now()-began < closing.ServingTime; time.Sleep(closing.PollInterval) {
		if conns = slices.DeleteFunc(conns, ended); len(conns) == 0 {
			return
		}
	}
}
