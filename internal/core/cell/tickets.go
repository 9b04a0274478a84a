package cell

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/lane"
)

const (
	// readTimeout is how long a read waits for the local copy before it asks
	// the home.
	readTimeout = 250 * time.Millisecond
	// maxTickets bounds the calls in progress in one cell.
	maxTickets = 100_000
	// maxDetours bounds the reads that wait for one other region because the
	// local copy is behind.
	maxDetours = 2048
	// Held streams are tried again for retryTime at a time, with retryInterval in
	// between if none could go on. However many there are, heartbeats get a turn.
	retryInterval = 2 * time.Millisecond
	retryTime     = time.Millisecond
)

// A Job is a call as a router hands it to a cell.
type Job struct {
	*call.Call
	Hash     uint64 // of the partition
	Deadline time.Duration
	// Incidental says that the call has bypassed its own region's cell, and so is no
	// sign of where the user is.
	Incidental bool
	Owner      Owner
}

// An Owner is told once how its job ended. It must not call the cell.
type Owner interface {
	Finished(result call.Result)
	// Returned says that the cell did nothing with the job, and never will.
	Returned()
}

// Detach gives the job its own copy of the call, for an owner that stops waiting.
func (j *Job) Detach() { j.Call = &call.Call{Request: j.Request} }

// A ticket follows a job through the cell. It is held until it can be answered
// from the local copy or sent to its home, and is held again if the lane shows
// that the home will never run it.
type ticket struct {
	*Job
	// serving term is the only one that may send it. By the next, its connection may have
	// given up on it and gone on.
	servingTerm ServingTerm
	stream      *stream
	arrived     time.Duration
	roll        rollNumber // the first since then

	loading  bool // it is held until the disk reader is done
	attempts attempt
	gated    *channel  // at whose gate it last found no room
	diskRead *diskRead // what the disk reader made of a read, until that is acted on

	channel *channel // set while it is sent
	order   order
	sentAt  time.Duration
	charge  int // at the channel's gate
	// result is known, and stands once the lane is applied up to position.
	result     *receipt
	position   lane.Position
	turn       uint64
	answeredAt time.Duration
}

// logged reports whether the lane will record how a sent ticket ended.
func (t *ticket) logged() bool { return t.order.Sequence != 0 }

// A stream is one connection's tickets for one partition, in order. Those that
// are sent come before those that are held.
type stream struct {
	key     streamKey
	tickets []*ticket
	sent    int
	listed  bool   // in tickets.held
	turn    uint64 // the latest of the home's answers
}

type streamKey struct {
	stream call.Stream
	hash   uint64
}

// tickets are the calls in progress in a cell.
type tickets struct {
	count    int
	streams  map[streamKey]*stream
	held     []*stream
	retryAt  time.Duration
	channels []*channel // by lane
}

// Submit takes a job that was addressed to a serving term.
func (c *Cell) Submit(servingTerm ServingTerm, job *Job) {
	l := c.leader
	switch {
	case l == nil || l.servingTerm != servingTerm || !l.serving && !job.Kind.ForCell():
		job.Owner.Returned()
	case job.Kind.ForCell():
		l.command(job)
	case c.tickets.count >= maxTickets:
		job.Owner.Finished(job.Kind.Failure(false, "overloaded: too many calls are in progress"))
	default:
		key := streamKey{job.Stream, job.Hash}
		s := c.tickets.streams[key]
		if s == nil {
			s = &stream{key: key}
			c.tickets.streams[key] = s
		}
		s.tickets = append(s.tickets, &ticket{Job: job, servingTerm: servingTerm, stream: s, arrived: c.env.Now(), roll: l.roll.next()})
		c.tickets.count++
		if !s.listed {
			c.dispatch(s)
		}
	}
}

// dispatch moves a stream's held tickets on, in order, as far as they can go.
func (c *Cell) dispatch(s *stream) {
	for s.sent < len(s.tickets) {
		t := s.tickets[s.sent]
		if l := c.leader; l == nil || l.servingTerm != t.servingTerm {
			c.remove(t)
			t.Owner.Returned()
		} else if !l.advance(t) {
			c.hold(s)
			return
		}
	}
}

func (c *Cell) hold(s *stream) {
	if !s.listed {
		s.listed, c.tickets.held = true, append(c.tickets.held, s)
	}
}

// advance answers, refuses or sends the first held ticket of a stream. It
// reports false if the ticket has to wait.
func (l *leader) advance(t *ticket) bool {
	now, s := l.env.Now(), t.stream
	if ch := t.gated; ch != nil && ch == l.tickets.channels[ch.lane] && !ch.gate.admits(t) {
		return l.waitAtGate(t, now) // there may be many, so it is spared the rest
	}
	detour := false
	if t.Kind.Local() && s.sent == 0 && !t.loading {
		switch l.readLocally(t) {
		case answered:
			l.finish(t, t.Result)
			return true
		case cold:
			return l.readFromDisk(t)
		case behind:
			if l.refuseIfAhead(t) {
				return true
			} else if l.waiveToken(t) {
				return l.advance(t)
			}
			detour = true
		case unreadable:
			if t.Kind == call.Home || t.Kind == call.Survey { // the rest may find a sound copy at the home
				l.finish(t, t.Kind.Failure(false, dataDamaged))
				return true
			}
		case overdue:
		}
	}
	if now >= t.Deadline || l.replicator.Isolated() {
		l.finish(t, t.Kind.Failure(false, l.whyHeld(t, detour)))
		return true
	}
	awaitsToken := detour && t.Kind == call.BoundedRead && t.After != lane.Vector{}
	if t.loading || awaitsToken || t.Kind == call.Home || t.Kind == call.Survey {
		return false
	}

	// A read that goes to the home alone is not logged, as it can be asked again.
	// That would break the order if a write had followed it, so a write waits.
	logged := t.Kind.Changes() || s.sent > 0 && s.tickets[s.sent-1].logged()
	if logged && s.sent > 0 && !s.tickets[s.sent-1].logged() {
		return false
	}
	tx := &l.scratch.tx
	l.store().Begin(tx, t.Slot)
	t.attempts.limit(tx)
	header := l.header(tx, t.Partition, t.Hash)
	if l.endedCold(tx) {
		return l.loadFor(t, tx.Misses())
	}
	ch := l.tickets.channels[header.Lane]
	owner, serving := l.replicator.Owner(header.Lane)
	if detour {
		freshUntil := max(l.replicator.FreshUntil(header.Lane), l.since)
		recent := now-t.arrived < readTimeout && (now-freshUntil < readTimeout)
		if recent || ch.unlogged >= maxDetours {
			return false
		}
	}
	if !serving || !l.Leads() || s.sent > 0 && s.tickets[s.sent-1].channel != ch {
		return false
	}
	if owner == l.self.Region && (l.sequencer(header.Lane) == nil || !logged && !l.replicator.Leased(header.Lane)) {
		return false
	}
	if t.Kind.Changes() && !ch.gate.admits(t) {
		t.gated = ch
		return l.waitAtGate(t, now)
	}
	t.gated = nil
	if owner != l.self.Region {
		if verdict, cause := l.mayForward(t, owner); verdict == flow.NotYet {
			return false
		} else if verdict == flow.TooSlow {
			l.finish(t, t.Kind.Failure(false, cause))
			return true
		}
	}
	ch.enter(t, header.Moves, logged, now)
	if owner == l.self.Region {
		if result := l.sequencers[header.Lane].run(owner, &t.order, t, t.attempts, t.roll); result != dealtWith {
			ch.withdraw(t)
			return result == needsLoad && l.loadFor(t, tx.Misses())
		}
	} else {
		if t.Kind.Changes() {
			l.counters.ForwardedWrites++
		} else {
			l.counters.ForwardedReads++
		}
		l.forward(t, owner)
	}
	return true
}

func (l *leader) waitAtGate(t *ticket, now time.Duration) (refused bool) {
	if refused = t.gated.gate.RunsOut(now-t.arrived, now) || now >= t.Deadline; refused {
		l.finish(t, t.Kind.Failure(false, overloaded))
	}
	return refused
}

func (l *leader) whyHeld(t *ticket, behind bool) string {
	switch {
	case t.loading:
		return "the disk was not read in time"
	case l.replicator.Isolated():
		return "this region is cut off from the others"
	case !l.dated():
		return "the node cannot tell the time, as it hears no other whose clock agrees with its own"
	case behind || t.Kind.Local():
		return "this region's copy is not fresh enough, and the home cannot be asked"
	}
	return "the partition's home is unreachable or changing"
}

// finish ends a ticket with a result.
func (c *Cell) finish(t *ticket, result call.Result) {
	c.remove(t)
	t.Owner.Finished(result)
}

func (c *Cell) remove(t *ticket) {
	s := t.stream
	if t.channel != nil {
		t.channel.leave(t)
	}
	if i := slices.Index(s.tickets, t); i > 0 {
		s.tickets = slices.Delete(s.tickets, i, i+1)
	} else {
		s.tickets[0], s.tickets = nil, s.tickets[1:]
	}
	c.tickets.count--
	if len(s.tickets) == 0 {
		delete(c.tickets.streams, s.key)
	}
}

func (c *Cell) retryHeld(now time.Duration) {
	t := &c.tickets
	if len(t.held) == 0 || now < t.retryAt {
		return
	}
	waiting, tried := len(t.held), 0
	for ; tried < waiting && c.env.Now()-now < retryTime; tried++ {
		c.retryOldest()
	}
	if len(t.held) >= waiting || tried == waiting {
		t.retryAt = c.env.Now() + retryInterval
	}
}

// retryOldest dispatches the stream that has been held the longest.
func (c *Cell) retryOldest() {
	t := &c.tickets
	s := t.held[0]
	t.held[0], t.held, s.listed = nil, t.held[1:], false
	c.dispatch(s)
}

// RetryAt returns when Advance next has held tickets to try, or zero.
func (c *Cell) RetryAt() time.Duration {
	if len(c.tickets.held) == 0 || c.leader == nil {
		return 0
	}
	return max(c.tickets.retryAt, 1)
}

// returnTickets gives back what no home can have seen, or can see again. Logged
// tickets stay: even a follower learns from the lanes how they ended.
func (c *Cell) returnTickets() {
	for _, ch := range c.tickets.channels {
		c.recall(ch, func(t *ticket) bool { return !t.logged() })
	}
	for range len(c.tickets.held) {
		c.retryOldest()
	}
}

// abandonTickets ends all that were sent, as the entries that would tell how
// they ended are not going to be applied here.
func (c *Cell) abandonTickets() {
	for _, ch := range c.tickets.channels {
		for _, t := range slices.Clone(ch.sent) {
			if t != nil {
				c.finish(t, t.Kind.Failure(true, "the replica lost track of the call"))
			}
		}
	}
	c.tickets.channels = make([]*channel, len(c.lanes.Logs))
	for id := range c.tickets.channels {
		c.openChannel(lane.ID(id))
	}
}
