package host

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/router"
)

// maxWaitingCalls for one shard can be put off to later turns. Any more are handed to the
// router, which refuses them at their deadlines.
const maxWaitingCalls = 1 << 16

// A shard is all that a host has of one: its part of the router, and perhaps a replica.
//
// Shards run at the same time, so one that is running changes nothing but itself. The host
// fills its inbox before, and collects what it has left after.
type shard struct {
	host  *Host
	id    topology.Shard
	route *router.Shard
	cell  *cell.Cell // or nil

	// What it is to do.
	inbox, spare       []Event
	calls              ring.Queue[Event]
	ticked, proposeDue bool
	withWrites         bool // see cell.Propose
	turnEnd            time.Duration

	// What it has left.
	spool      spool
	ended      []*call.Call
	wantsSync  bool
	scouts     bool
	more       bool
	urgency    cell.Urgency
	hedgeAt    time.Duration
	idle       bool
	proposedAt time.Duration

	// unsynced are its AfterSync callbacks. A nil ends those of each run.
	unsynced ring.Queue[func()]
	synced   func() // onSynced, bound once

	stirred, watched, proposing, hedging bool // it is on these lists of its host's
}

// post leaves an event for the shard's next run.
func (s *shard) post(e Event) {
	if e.IsCall() {
		s.calls.Push(e)
	} else {
		s.inbox = append(s.inbox, e)
	}
	s.stir()
}

func (s *shard) stir() {
	if !s.stirred {
		s.stirred, s.host.stirred = true, append(s.host.stirred, s)
	}
}

func (s *shard) tick() {
	if s.ticked = true; s.cell != nil {
		s.cell.Tick()
	}
	s.stir()
}

// onSynced follows the sync that covers the oldest run to have wanted one.
func (s *shard) onSynced() {
	for done := s.unsynced.Pop(); done != nil; done = s.unsynced.Pop() {
		s.post(Task(done))
	}
}

// run does all that the shard has to, but calls only until the turn's end. It gets its share
// of the turn even if the others have used that up.
func (s *shard) run(turnEnd, share time.Duration) {
	env, inbox := s.host.env, s.inbox
	s.inbox, s.turnEnd = s.spare, max(turnEnd, env.Now()+share)
	for _, e := range inbox {
		s.handle(e)
	}
	clear(inbox)
	s.spare = inbox[:0]
	s.takeCalls()

	c := s.cell
	s.more = s.route.Advance()
	if c != nil {
		if s.proposeDue {
			c.Propose(s.withWrites)
		}
		s.more, s.urgency = c.Advance() || s.more, c.Urgency()
		s.hedgeAt = c.Group().HedgeAt()
	}
	if s.idle || s.ticked {
		s.idle = s.route.Idle() && (c == nil || c.Idle())
	}
	s.ticked, s.proposeDue = false, false
}

func (s *shard) takeCalls() {
	const callsPerReading = 8 // of the clock
	for n := 1; s.calls.Len() > 0; n++ {
		s.handle(s.calls.Pop())
		if n%callsPerReading == 0 && s.calls.Len() < maxWaitingCalls && s.host.env.Now() >= s.turnEnd {
			return
		}
	}
}

func (s *shard) handle(e Event) {
	switch {
	case e.request != nil:
		s.route.Submit(e.request)
	case e.task != nil:
		e.task()
	case isForRouter(e):
		s.route.Receive(e.from, e.message)
	default:
		s.cell.Receive(e.from, e.message)
	}
}

func isForRouter(e Event) bool {
	switch e.message.(type) {
	case *router.Dispatch, *router.Outcome, *router.Locate, *router.Floor, *router.Inquiry, *router.Pull, *router.Piece, *cell.Announcement:
		return true
	}
	return false
}

// resting reports whether the shard has nothing to time but heartbeats and beacons.
func (s *shard) resting(now time.Duration) bool { return s.idle && now-s.proposedAt > idleTickInterval }
