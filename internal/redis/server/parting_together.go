package server

import (
	"context"
	"time"

	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// When a pipeline of redis-py's asyncio cluster client meets a closed connection or port, the client closes all its
// other connections. Their tasks then send again what was under way, and go on with their transactions without a WATCH.
// Its blocking client cannot be told from it. So both are given one node for all slots, and that node keeps its ports and
// all their connections open until none of those has anything under way. It then closes them together.
//
// Meanwhile a connection that is between two pipelines is held: its next write waits. If the rest have not got that far
// by the end of a round, the write runs after all, and its connection is held again after it.
//
// Standalone loaders may never all get that far at once. So if maps name only cluster ports, the client port's
// connections are left to part one by one after a while.

const (
	// roundTime lets a connection that has just been sent a request prove to be silent.
	roundTime = library.HaltTime + 4*pollInterval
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

// closeTogether closes those connections. Any later one is closed at its first write.
func (s *Server) closeTogether(ctx context.Context, began time.Duration) {
	s.holdTogether(ctx, began)
	s.closeHeld()
	var wait time.Duration
	watching := false
	for _, c := range s.connections() {
		if c.mu.Lock(); c.held() {
			c.stopReading()
			wait = askingTime
		} else if c.routing != nil && c.tx != nil && !c.has(library.PinsTransactions) {
			watching = watching || len(c.tx.watches)+c.tx.capturing > 0
		}
		c.mu.Unlock()
	}
	if !watching && s.turns.watched.Swap(false) { // or the other nodes would refuse transactions once this one has gone
		wait = askingTime // in which they hear of that
	}
	time.Sleep(wait)
}

// holdTogether returns once all those connections may be closed.
func (s *Server) holdTogether(ctx context.Context, began time.Duration) {
	s.settlingSince = poll.Now()
	for s.settling.Store(true); ctx.Err() == nil && !s.pollAllHolding(began); {
		time.Sleep(pollInterval)
	}
}

func (s *Server) pollAllHolding(began time.Duration) (all bool) {
	if all = true; poll.Now()-s.settlingSince >= library.StuckTime && !s.greetedUnrouted.Load() {
		s.anyKeyPortParts.Store(true)
	}
	for _, c := range s.connections() {
		all = c.pollHolding(began, poll.Now()) && all
	}
	return all
}

// pollHolding is pollParting, but holds the connection in place of closing it. It reports whether that need not be waited for.
func (c *conn) pollHolding(began, now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := &c.parting
	if c.closed || !c.closesTogether() {
		// It may have yet to give its name, or have dropped it with RESET.
		c.hold()
		p.held = !c.wrote.Load() && c.tx == nil
		return true
	}
	s := c.situation(began, now)
	switch stage := s.Stage(); {
	case p.held && c.loads(now):
		return c.pollLoader(now)
	case p.held || stage == library.CutOff:
		return true
	case stage == library.Closing && c.tx == nil:
		c.hold()
		return false // its client has until the next poll to take the last reply
	case stage != library.Closing:
		p.stage = stage
	}
	c.dripWithheld(s)
	c.task.Wake() // in case it is blocked
	return false
}

func (c *conn) hold() {
	p := &c.parting
	p.held, p.heldAt, p.puttingOff, p.stage = true, poll.Now(), false, library.Serving
	c.output.Release(0, c.now)
}

func (c *conn) release() { c.parting.held, c.parting.stage = false, library.Withholding }

func (c *conn) closesTogether() bool {
	return c.has(library.ClosesTogether) && (c.routing != nil || !c.server.anyKeyPortParts.Load())
}

// noteLibrary follows a greeting.
func (c *conn) noteLibrary() {
	if c.has(library.ClosesTogether) && !c.server.options.Backend.Layout().Direct {
		c.server.greetedUnrouted.Store(true)
	}
}

func (c *conn) held() bool { return c.parting.held && c.closesTogether() }

// settles reports whether a stop is waiting for the connection to have nothing under way.
func (c *conn) settles() bool { return c.server.settling.Load() && c.closesTogether() }

// awaitRelease precedes a held connection's request, and reports whether that may run.
func (c *conn) awaitRelease(args [][]byte) bool {
	switch lower(args[0]) {
	case "auth", "hello", "client", "cluster", "command", "ping", "unwatch":
		return true
	}
	p, spec := &c.parting, command.Lookup(args[0])
	if p.repeats = c.wasPutOff(args); !p.repeats && spec != nil && spec.Flags&command.ReadOnly != 0 {
		return true
	}
	closed := c.awaitClosing(roundTime - (poll.Now()-c.server.settlingSince)%roundTime)
	if p.repeats = false; !closed {
		c.release()
	}
	return !closed
}

// awaitClosing reports whether the node closes its connections within some time, and then ends this one. A release ends the wait.
func (c *conn) awaitClosing(limit time.Duration) (closed bool) {
	closing, until, held := c.server.closing, c.now+limit, c.parting.held
	defer c.wakeAt(until).Stop()
	defer context.AfterFunc(closing, c.task.Wake)()
	c.await(func() bool {
		return closing.Err() != nil || c.stopped.Load() || c.now >= until || held && !c.parting.held
	})
	if closing.Err() != nil {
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
		c.hold()
	}
	c.awaitClosing(max(roundTime, c.server.limits.roomTimeout))
	return false
}
