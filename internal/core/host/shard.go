package host

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/router"
)

// A shard is all that a host has of one: an actor, and the host's dealings with it.
//
// While the actor is away on another goroutine, the host touches only the fields here. Mail
// gathers for the next run, and the last report stands in for the actor's state.
type shard struct {
	actor
	report report

	mail               []Event
	tickDue, beatDue   bool
	putOff             bool // the last run left its applying for later
	proposedAt, leftAt time.Duration
	// costs are how long its runs take, by their kind.
	costs [runKinds]time.Duration

	work, returned, synced func() // bound once

	// runnable lasts from when it has work until its run has been joined. So an actor that stirs
	// itself only reads it.
	runnable, away                      bool
	watched, proposing, hedging, behind bool // it is on these lists of its host's
}

// A runKind tells apart the runs that take very different times.
type runKind uint8

const (
	forMessages runKind = iota
	forCalls
	forApplying // and nothing else, so that any mail cuts it short
	runKinds
)

func (s *shard) init(h *Host, id topology.Shard) {
	s.host, s.id, s.route, s.report.idle = h, id, h.router.Shard(id), true
	s.left = s.report
	s.work, s.returned = s.runAway, func() { h.welcome(s) }
	release := Task(s.releaseSynced)
	s.synced = func() { s.post(release) }
}

// post leaves an event for the shard's next run.
func (s *shard) post(e Event) {
	s.mail = append(s.mail, e)
	s.summon()
}

// summon asks for a run, as soon as can be.
func (s *shard) summon() {
	if s.stir(); s.away && s.orders.kind == forApplying {
		s.turnEnd.Store(0)
	}
}

func (s *shard) stir() {
	if !s.runnable {
		s.runnable, s.host.runnable = true, append(s.host.runnable, s)
	}
}

// brief gives the actor its mail and its orders.
func (s *shard) brief(o orders) {
	for _, e := range s.mail {
		s.take(e)
	}
	clear(s.mail)
	if s.mail = s.mail[:0]; s.beatDue {
		o.proposeFrom, o.withWrites = cell.Leisurely, true
	}
	if o.kind != forApplying && (s.calls.Len() > 0 || s.report.more) {
		o.kind = forCalls
	}
	// Applying gives way to mail, but not twice in a row.
	o.tick, o.apply = s.tickDue, o.kind == forApplying || s.putOff
	s.orders, s.tickDue, s.beatDue, s.putOff = o, false, false, s.report.behind && !o.apply
	s.turnEnd.Store(int64(never))
}

func (s *shard) hasWork() bool {
	return s.report.more || s.tickDue || s.beatDue || len(s.mail)+len(s.inbox)+s.calls.Len() > 0
}

// noteCost learns from the last run. One that ran out of time would have liked a whole turn.
func (s *shard) noteCost() {
	cost, took := &s.costs[s.orders.kind], s.report.took
	if s.report.behind && s.orders.kind == forApplying {
		took = turnTime
	}
	*cost += (min(took, turnTime) - *cost) / 4
}

// resting reports whether the shard has nothing to time but heartbeats and beacons.
func (s *shard) resting(now time.Duration) bool {
	return s.report.idle && now-s.proposedAt > idleTickInterval
}

func isForRouter(e Event) bool {
	switch e.message.(type) {
	case *router.Dispatch, *router.Outcome, *router.Locate, *router.Floor, *router.Inquiry, *router.Pull, *router.Piece, *cell.Announcement:
		return true
	}
	return false
}
