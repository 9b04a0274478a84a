package router

import (
	"sync/atomic"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/forward"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// A Shard routes the calls for one shard: this process's own, and those that other
// routers send to its replica.
type Shard struct {
	*Router
	shard topology.Shard
	slots topology.SlotRange
	env   Env

	calls, orders *route // of clients, and of operators; nil until used
	// floor is what other regions have shown this process's callers. The local cell
	// must not answer them from less.
	floor atomic.Pointer[lane.Vector]

	clock   turnClock
	seekers ring.Queue[seeker]
	uploads map[uploadKey]*upload

	expected [16]*forward.Request // on their way to Expect
	ahead    prefetch.Batch

	// These are on their way to Send.
	dispatch Dispatch
	outcome  Outcome
}

func (s *Shard) raiseToFloor(c *call.Call) {
	if floor := s.floor.Load(); floor != nil {
		c.After.Merge(floor)
		c.Target = s.shard.Target()
	}
}

// Unhindered reports whether a stream's read of a partition is owed nothing beyond what the local
// leader would show anyone: it is behind no call, and none has lately bypassed the local cell.
// Any goroutine may call it.
func (s *Shard) Unhindered(stream call.Stream, hash uint64) bool {
	return !s.busy.has(stream, hash) && s.floor.Load() == nil // a call raises the floor before it ends
}

func (s *Shard) tryRead(c *call.Call, servingTerm *cell.ServingTerm) bool {
	replica := s.env.Replica()
	if replica == nil || !c.Kind.Local() || c.Program.Mode == command.Ready { // which may have to wait
		return false
	}
	hash := partition.Hash(c.Partition)
	return !s.busy.has(c.Stream, hash) && replica.TryRead(c, hash, servingTerm)
}

func (s *Shard) route(orders bool) *route {
	place := &s.calls
	if orders {
		place = &s.orders
	}
	if *place == nil {
		rt := &route{Shard: s, forCell: orders, contacts: make([]contact, len(s.cluster.Regions))}
		rt.leg, *place = &leg{rt: rt, sent: ring.From[slot](s.env.Random() >> 1)}, rt
	}
	return *place
}

// Submit starts a prepared call on its way. Advance sends it.
func (s *Shard) Submit(r *forward.Request) {
	rt := s.route(r.Kind.ForCell())
	rt.expireAt = min(rt.expireAt, giveUpAt(r))
	rt.waiting.Push(r)
}

// Receive handles one of this package's messages, or a cell's announcement. It may reuse
// the message's memory.
func (s *Shard) Receive(from topology.NodeID, message wire.Value) {
	switch m := message.(type) {
	case *Dispatch:
		s.onDispatch(from, m)
	case *Locate:
		s.onLocate(from)
	case *Floor:
		s.onFloor(from, m)
	case *Inquiry:
		s.onInquiry(from, m)
	case *Outcome:
		if l, slot := s.route(m.ForCell).legOf(m.Number, from); l != nil && slot.download == nil {
			l.onOutcome(slot, m)
		}
		m.release()
	case *Pull:
		s.onPull(from, m)
	case *Piece:
		if l, slot := s.route(false).legOf(m.Number, from); l != nil {
			l.onPiece(slot, m)
		}
	case *cell.Announcement:
		s.route(false).onAnnouncement(from, m)
		if s.orders != nil {
			s.orders.onAnnouncement(from, m)
		}
		if from == s.self.ID {
			s.tellSeekers(m)
		}
	}
}

// Advance sends the calls that can go, and acts on the passing of time. It reports whether
// it left some for another call. Unless the shard is Idle, it wants one every 10 ms or so.
func (s *Shard) Advance() (more bool) {
	s.clock.usesLeft = 0
	if len(s.uploads) > 0 {
		s.expireUploads(s.env.Now())
	}
	for _, rt := range [...]*route{s.calls, s.orders} {
		if !rt.idle() {
			more = rt.advance(s.env.Now()) || more
		}
	}
	return more
}

// Idle reports whether the shard has nothing to send or to time.
func (s *Shard) Idle() bool { return s.calls.idle() && s.orders.idle() && len(s.uploads) == 0 }
