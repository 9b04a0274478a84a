package host

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/forward"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/health"
	"github.com/homestead-db/homestead/internal/core/router"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// maxWaitingCalls for one shard can be put off to later runs. Any more are handed to the
// router, which refuses them at their deadlines.
const maxWaitingCalls = 1 << 16

// An actor is a shard's part of the router, and perhaps a replica.
//
// It runs beside its host and other parts' actors, so it changes nothing but itself. Its part
// briefs it before a run, and joins what it has left after.
type actor struct {
	host  *Host
	part  *Part // which only Move changes
	id    topology.Shard
	route *router.Shard
	cell  *cell.Cell // or nil

	// What it is to do.
	orders       orders
	inbox, spare []Event
	calls        ring.Queue[Event]
	turnEnd      time.Duration

	// What it has left.
	left      report
	ended     []*call.Call
	wantsSync bool
	scouts    bool

	convoys map[convoy]time.Duration // and when each ends

	expected [16]*forward.Request // the next calls, while they are loaded ahead
	ahead    prefetch.Batch

	// unsynced are its AfterSync callbacks. A nil ends those of each run.
	unsynced ring.Queue[func()]
}

// Orders describe a run, and what an actor may know of its host during it.
type orders struct {
	tick, apply bool
	// yielding says that the run is only to apply, so that any mail for its part cuts it short.
	yielding bool
	// proposeFrom is the least urgency that is worth a proposal. See cell.Propose for withWrites.
	proposeFrom cell.Urgency
	withWrites  bool

	fitness health.Fitness
	grid    grid
}

// A report is what a host knows of an actor, as of the end of a run.
type report struct {
	worked                   bool // it had a call, or a message that is not routine
	proposed, proposedWrites bool
	heardFrom                topology.NodeID // a leader whose entries a write may be waiting for

	more, behind, idle  bool
	leads               bool
	urgency             cell.Urgency
	hedgeAt, commitTime time.Duration
	leaseEnd            time.Duration
	members             group.Members
	membership          membership.Membership
	progress            split.Progress
	learnerStalled      bool
	silentWitness       topology.NodeID
}

func (a *actor) take(e Event) {
	if e.IsCall() {
		a.calls.Push(e)
	} else {
		a.inbox = append(a.inbox, e)
	}
}

// releaseSynced follows the sync that covers the oldest run to have wanted one.
func (a *actor) releaseSynced() {
	for done := a.unsynced.Pop(); done != nil; done = a.unsynced.Pop() {
		done()
	}
}

// run does all that the actor has to, but calls and applying only until the turn's end.
func (a *actor) run(turnEnd time.Duration) {
	a.turnEnd, a.left = turnEnd, report{idle: a.left.idle}
	inbox, c, o, r := a.inbox, a.cell, &a.orders, &a.left
	a.inbox = a.spare
	for _, e := range inbox {
		a.handle(e)
	}
	clear(inbox)
	a.spare = inbox[:0]
	a.takeCalls()
	a.advance()

	if c != nil {
		if o.apply && c.Behind() {
			a.catchUp()
		}
		if o.tick {
			c.Tick()
			a.advance()
		}
		if c.Urgency() >= o.proposeFrom {
			r.proposed, r.proposedWrites = true, o.withWrites && c.HasWrites()
			c.Propose(o.withWrites)
			a.advance()
		}
		g := c.Group()
		r.behind, r.urgency, r.hedgeAt, r.commitTime = c.Behind(), c.Urgency(), g.HedgeAt(), g.CommitTime()
		r.leaseEnd, r.members = g.LeaseEnd(), g.Members()
		r.leads, r.membership, r.progress = g.Leader() == a.host.cfg.Self.ID, c.Lanes().Membership, c.Relay().Splits.Progress()
		r.learnerStalled, r.silentWitness = r.members.Learner != 0 && c.LearnerStalled(), g.SilentWitness()
	}
	if r.idle || o.tick {
		r.idle = a.route.Idle() && (c == nil || c.Idle())
	}
}

func (a *actor) advance() {
	if a.left.more = a.route.Advance(); a.cell != nil {
		a.left.more = a.cell.Advance() || a.left.more
	}
}

// catchUp applies at least one entry.
func (a *actor) catchUp() {
	for a.cell.ApplyNext(); a.cell.Behind() && a.hasTime(); {
		a.cell.ApplyNext()
	}
	a.advance()
}

func (a *actor) hasTime() bool {
	return a.host.env.Now() < a.turnEnd && (!a.orders.yielding || !a.part.summoned.Load())
}

// TurnEnd implements cell.Env and router.Env.
func (a *actor) TurnEnd() time.Duration { return a.turnEnd }

func (a *actor) takeCalls() {
	for a.calls.Len() > 0 {
		n, requests := min(a.calls.Len(), len(a.expected)), a.expected[:0]
		for i := range uint64(n) {
			if r := a.calls.At(a.calls.First() + i).request; r != nil {
				requests = append(requests, r)
			}
		}
		forward.Expect(&a.ahead, requests)
		clear(requests)
		for range n {
			a.handle(a.calls.Pop())
		}
		if n == len(a.expected) && a.calls.Len() < maxWaitingCalls && !a.hasTime() {
			return
		}
	}
}

func (a *actor) handle(e Event) {
	a.left.worked = a.left.worked || e.task == nil && !cell.Routine(e.message)
	switch {
	case e.request != nil:
		a.route.Submit(e.request)
	case e.task != nil:
		e.task()
	case isForRouter(e):
		a.route.Receive(e.from, e.message)
	default:
		if m, ok := e.message.(*group.Raft); ok && len(m.Entries) > 0 && !m.Leisurely {
			a.left.heardFrom = e.from
		}
		a.cell.Receive(e.from, e.message)
	}
}
