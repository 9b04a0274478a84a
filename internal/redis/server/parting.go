package server

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// A client whose connection ends amid a pipeline may send all of it again, with the writes that have run. One whose
// connection ends amid a transaction may go on without its WATCH. So a node closes a connection that has written only
// when it stops, and then outside any transaction and between two pipelines.
//
// The only sign of a pipeline's end is a silence, which a busy client never leaves. But it does wait for its replies,
// so the node withholds their last bytes until it has.

const (
	pollInterval = 25 * time.Millisecond
	// PartingTime is the longest that Shutdown needs.
	PartingTime = library.PartingTime
)

// A parting is a connection's way to being closed. The connection's lock guards it.
type parting struct {
	stage library.Stage
	// delivered is how much the client had taken at movedAt.
	delivered int64
	movedAt   time.Duration
	batchAt   time.Duration // see UnbatchedFor
	held      bool          // see parting_together.go
	heldAt    time.Duration
	// These say that its pipeline's end has been put off, and that it is held with such a request: see parting_loads.go.
	puttingOff, repeats bool
}

// part returns once all the connections have ended, or the context has.
func (s *Server) part(ctx context.Context, conns []*conn, began time.Duration) {
	conns = slices.Clone(conns)
	for told := false; ctx.Err() == nil; time.Sleep(pollInterval) {
		s.beat() // for the patrol, which may have ended
		if conns = slices.DeleteFunc(conns, func(c *conn) bool { return c.pollParting(began, poll.Now()) }); len(conns) == 0 {
			return
		}
		if !told && poll.Now()-began > library.StuckTime+time.Second {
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
	p, s := &c.parting, c.situation(began, now)
	switch p.stage = s.Stage(); {
	case p.stage == library.CutOff:
		c.abort()
	case p.stage == library.Closing && c.tx == nil, c.held():
		c.stopReading()
	default:
		c.dripWithheld(s)
	}
}

// dripWithheld sends those of the withheld bytes that need not or cannot wait any longer.
func (c *conn) dripWithheld(s library.Situation) {
	switch {
	case c.output.Places() > 0: // a later reply is to come
		c.output.Release(0, c.now)
	case s.SilentFor >= library.HaltTime/2:
		c.output.Release(1, c.now)
	}
}

func (c *conn) situation(began, now time.Duration) library.Situation {
	p, running := &c.parting, c.work != nil
	if delivered := c.socket.Delivered(); delivered != p.delivered {
		p.delivered, p.movedAt = delivered, now
	}
	if c.midRequest.Load() || c.input.SeatedInBulk(now) {
		p.batchAt = now
	}
	return library.Situation{
		Traits: c.allTraits(), Wrote: c.wrote.Load(), Running: running, Leaves: c.leavesByRedirect(),
		AtRest: !running && c.tx == nil && !c.midRequest.Load() && c.output.Places() == 0 &&
			c.output.Waiting() == 0 && c.socket.Unread() == 0 && c.socket.Undelivered() == 0,
		LastedFor: now - began, SilentFor: now - c.input.NewestAt, StuckFor: now - max(began, p.movedAt, c.input.NewestAt),
		UnbatchedFor: now - p.batchAt,
	}
}

// closesNow precedes new input. A busy client may never be found outside a transaction by a poll.
func (c *conn) closesNow() bool {
	return c.parting.stage == library.Closing && c.tx == nil && (c.has(library.ResendsOnlyUnanswered) || c.has(library.OpensLikeIoredis) || !c.wrote.Load())
}

// withholds reports whether the last bytes of replies must wait. A transaction is let through, as its connection must outlive it.
func (c *conn) withholds() bool {
	return (c.parting.stage == library.Withholding || c.parting.stage == library.Refusing) && c.tx == nil && !c.stopped.Load()
}

// awaitKeepers waits for the transactions for whose sake slot maps still name this node.
func (s *Server) awaitKeepers(ctx context.Context) {
	began, awaited := poll.Now(), make(map[*conn]*transaction)
	ended := func(c *conn) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		if awaited[c] = cmp.Or(awaited[c], c.tx); c.closed || c.tx != awaited[c] || c.routing == nil || !c.routing.keeps {
			return true
		}
		if c.situation(began, poll.Now()).Stage() == library.CutOff {
			c.abort()
		}
		_, shard := c.shardLayout(c.routing.kept)
		return shard.Primary.Node == s.options.Self.ID
	}
	for conns := s.connections(); ctx.Err() == nil && poll.Now()-began < library.ServingTime; time.Sleep(pollInterval) {
		if conns = slices.DeleteFunc(conns, ended); len(conns) == 0 {
			return
		}
	}
}
