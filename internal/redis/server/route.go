package server

import (
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/redis/route"
	"github.com/homestead-db/homestead/internal/redis/txn"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// This file joins a connection to package route.

func (s *Server) openRoutes() {
	o := &s.options
	s.routes = route.NewNode(route.Config{
		Self: o.Self.ID, Cluster: o.Cluster, Region: o.Backend, Limits: s.limits.Limits,
		Unlisted: func() bool { return s.slotMaps().OmitSelf },
		Keys: func(words, keys [][]byte) [][]byte {
			args := unwrapFunction(words)
			if spec := command.Lookup(args[0]); spec != nil && spec.CheckArity(len(args)) {
				return spec.Keys(args, keys)
			}
			return keys
		},
	})
}

// WithWatches implements directory.Clients.
func (s *Server) WithWatches(f func(watched func(topology.Slot) bool)) { s.routes.WithWatches(f) }

// HasWatchers implements directory.Clients.
func (s *Server) HasWatchers() bool { return s.routes.HasWatchers() }

// Advance implements directory.Clients.
func (s *Server) Advance(r topology.Redirect) { s.routes.Advance(r, poll.Now()) }

// Note implements directory.Clients.
func (s *Server) Note(r topology.Redirect) { s.routes.Note(r, poll.Now()) }

// Drain implements directory.Clients.
func (s *Server) Drain() topology.Drained {
	var drain route.Drain
	for _, c := range s.connections() {
		if c.routing != nil {
			drain.Add(c.routing, c.visit)
		}
	}
	for began := poll.Now(); ; time.Sleep(route.DrainInterval) {
		if report, over := s.routes.Poll(&drain, began, poll.Now()); over {
			return report
		}
	}
}

func (c *conn) visit(f func(route.Sight)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f(route.Sight{
		Closed: c.closed, Deaf: c.deaf.Load(), Running: c.running(), MayReadAhead: c.mayReadAhead(),
		Unread: c.socket.Unread(), Limits: c.parser.Limits,
		Calls: func(yield func(topology.Slot, *bool) bool) {
			for p := c.output.First(); p != nil && yield(topology.Slot(p.slot), &p.overtaken); {
				p = p.place.Next()
			}
		},
	})
}

// route returns the error for a request that is not to run here. It may wait.
func (c *conn) route(spec *command.Spec, args [][]byte) error {
	c.delayGreeting(spec, args)
	return c.routing.Route(spec, args, c.keysOf(spec, args))
}

// A host is a connection as packages route and txn see it.
type host struct{ *conn }

func (c host) Now() time.Duration                         { return c.now }
func (c host) Traits() library.Traits                     { return c.allTraits() }
func (c host) Transaction() *txn.Transaction              { return c.tx }
func (c host) Since() time.Duration                       { return c.since() }
func (c host) OpensInput() bool                           { return c.work.ran == 1 }
func (c host) Calls() int                                 { return c.output.Places() }
func (c host) HasCallOn(slot topology.Slot) bool          { return c.queue.holds(slot) }
func (c host) HungUp() bool                               { return c.socket.HungUp() }
func (c host) Await(limit time.Duration, met func() bool) { c.awaitAtMost(limit, met) }
func (c host) AwaitCalls()                                { c.awaitCalls() }
func (c host) Wake()                                      { c.task.Wake() }

func (c host) Behind() []byte {
	if c.work == nil {
		return nil
	}
	return c.work.batch.behind
}

func (c host) ReadAhead() {
	c.socket.Recheck()
	c.readAhead()
}

func (c host) AwaitReading(until time.Duration, met func() bool) {
	defer c.wakeAt(until).Stop()
	c.await(func() bool {
		if met() || c.now >= until {
			return true
		}
		c.readAhead()
		return c.output.Aborted()
	})
	c.work.batch.void.Fill() // even if it was met at once
}

func (c host) Notify(node topology.NodeID, entry topology.Redirect, limit time.Duration) bool {
	var told atomic.Bool
	c.server.options.Backend.Notify(node, entry, func() {
		told.Store(true)
		c.task.Wake()
	})
	c.awaitAtMost(limit, told.Load)
	return told.Load()
}

// waitingBytes counts the input behind the request in hand, and one for that.
func (c *conn) waitingBytes() int { return 1 + len(c.work.batch.behind) + c.input.Bytes() }

// awaitAtMost is await with a limit, for a condition that wakes nobody.
func (c *conn) awaitAtMost(limit time.Duration, met func() bool) {
	const pollInterval = 10 * time.Millisecond
	if met() {
		return
	}
	deadline, timer := c.now+limit, time.AfterFunc(pollInterval, c.task.Wake)
	defer timer.Stop()
	c.await(func() bool {
		timer.Reset(min(pollInterval, deadline-c.now))
		return met() || c.now >= deadline
	})
}
