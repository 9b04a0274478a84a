package server

import (
	"context"
	"time"

	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/redis/closing"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// errPutOff lacks the colon of tryAgain, so that the library repeats the request.
const errPutOff refusal = "TRYAGAIN the node is closing its connections"

const (
	// refreshTime delays such a client's new connections, and a map that it asks for after a failure. All its tasks
	// have then met their closed connections before any can write on another.
	refreshTime = 100 * time.Millisecond
	// askingTime is how long the ports then stay open, for a client whose other nodes have all been replaced.
	askingTime = time.Second
)

// delayGreeting is for a client that has been idle through a restart, and so uses closed connections beside new ones.
//
// A pipeline finds each command's node in turn, and connects meanwhile. If another thread then takes a new map, its first
// commands would meet the close here, and be sent again behind the rest. One whose greeting fails is begun again.
func (c *conn) delayGreeting(spec *command.Spec, args [][]byte) {
	if spec.Name != "client" || len(args) != 4 || !is(args[2], "lib-name") || !(library.Greeting{Library: string(args[3])}).Traits().Has(library.ClosesTogether) {
		return
	}
	c.awaitAtMost(refreshTime, func() bool { return c.server.closing.Err() != nil })
	if c.routing != nil && c.server.closing.Err() != nil { // its map names this node's other port, at which to get a new one
		c.abort()
	}
}

// delayMap precedes such a client's map. One that sends it away outlasts the 0.25 s for which a failed pipeline sleeps.
// That would otherwise begin a refresh of its own amid other tasks' transactions, on which asyncio's client deadlocks.
func (c *conn) delayMap() {
	never := func() bool { return false }
	if c.routing != nil {
		c.awaitAtMost(refreshTime, never)
	}
	if c.server.closing.Err() != nil && c.server.options.Backend.Layout().Direct {
		c.awaitAtMost(3*refreshTime, never)
	}
}

// closeTogether closes the connections of clients that need that. Any later one is closed at its first write.
func (s *Server) closeTogether(ctx context.Context, began time.Duration) {
	s.holdTogether(ctx, began)
	s.ending.Close()
	s.closeHeld()
	var wait time.Duration
	watching := false
	for _, c := range s.connections() {
		if c.mu.Lock(); c.held() {
			c.stopReading()
			wait = askingTime
		} else if c.routing != nil && c.tx != nil && !c.has(library.PinsTransactions) {
			watching = watching || c.tx.Watching()
		}
		c.mu.Unlock()
	}
	if !watching && s.routes.ForgetWatchers() { // or the other nodes would refuse transactions once this one has gone
		wait = askingTime // in which they hear of that
	}
	time.Sleep(wait)
}

// holdTogether returns once all those connections may be closed.
func (s *Server) holdTogether(ctx context.Context, began time.Duration) {
	for s.ending.Begin(poll.Now()); ctx.Err() == nil && !s.pollAllHolding(began); {
		time.Sleep(closing.PollInterval)
	}
}

func (s *Server) pollAllHolding(began time.Duration) (all bool) {
	s.ending.Review(poll.Now())
	all = true
	for _, c := range s.connections() {
		all = c.pollHolding(began, poll.Now()) && all
	}
	return all
}

// pollHolding is pollParting, but holds the connection in place of closing it. It reports whether that need not be waited for.
func (c *conn) pollHolding(began, now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if client := c.asClient(); c.closed || !c.server.ending.Together(client) {
		c.take(c.parting.PollApart(client, now))
		return true
	}
	steps, ready := c.parting.PollHolding(&c.server.ending, c.sight(now), began, now)
	c.take(steps)
	return ready
}

// noteLibrary follows a greeting.
func (c *conn) noteLibrary() {
	if c.has(library.ClosesTogether) && !c.server.options.Backend.Layout().Direct {
		c.server.ending.NoteUnrouted()
	}
}

func (c *conn) held() bool { return c.parting.Held && c.server.ending.Together(c.asClient()) }

// settles reports whether a stop is waiting for the connection to have nothing under way.
func (c *conn) settles() bool {
	return c.server.ending.Begun() && c.server.ending.Together(c.asClient())
}

// awaitRelease precedes a held connection's request, and reports whether that may run.
func (c *conn) awaitRelease(args [][]byte) bool {
	ending := &c.server.ending
	if !c.parting.Detains(ending, c.asClient(), args, c.waitingBytes() == 1, c.now) {
		return true
	}
	closed := c.awaitClosing(ending.RoundLeft(poll.Now()))
	c.parting.EndWait(closed)
	return !closed
}

// putsOff reports whether a request is to get errPutOff.
func (c *conn) putsOff(args [][]byte) bool {
	return c.parting.PutsOff(&c.server.ending, c.asClient(), args, c.waitingBytes() == 1, c.endsPipeline, c.now)
}

// endsPipeline waits a moment, and reports whether nothing has followed the request in hand.
func (c *conn) endsPipeline() bool {
	followed := func() bool { return c.waitingBytes() > 1 }
	if !followed() {
		c.awaitAtMost(c.input.NewestAt+c.server.limits.PassingTime-c.now, func() bool {
			c.readAhead()
			return followed()
		})
	}
	return !followed()
}

// awaitClosing reports whether the node closes its connections within some time, and then ends this one. A release ends the wait.
func (c *conn) awaitClosing(limit time.Duration) (closed bool) {
	closes, until, held := c.server.closing, c.now+limit, c.parting.Held
	defer c.wakeAt(until).Stop()
	defer context.AfterFunc(closes, c.task.Wake)()
	c.await(func() bool {
		return closes.Err() != nil || c.stopped.Load() || c.now >= until || held && !c.parting.Held
	})
	if closes.Err() != nil {
		c.stopReading()
	}
	return c.stopped.Load()
}

// beginWatching opens a transaction, and reports whether it did. One that a stop could unguard waits instead to be closed.
func (c *conn) beginWatching() bool {
	if !c.settles() {
		c.transaction()
		return true
	}
	if c.output.Places() == 0 { // as such a client sends nothing else with a WATCH
		c.take(c.parting.Hold(poll.Now()))
	}
	c.awaitClosing(max(closing.RoundTime, c.server.limits.roomTimeout))
	return false
}
