package forward

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/inflight"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/wait"
)

const (
	// resendTime, beyond a round trip, is how long a request may go unanswered.
	resendTime = 200 * time.Millisecond
	// largeTrip is how long a large one may, and those that were sent behind it.
	largeTrip = 2 * lane.CarryTime
)

// A channel carries requests to one tenure of one lane.
//
// The lane itself says how each ends. An entry with its receipt means that it
// ran. A handoff of its partition, or the opening of another tenure, without a
// receipt before it, means that it never will, and may be sent elsewhere. So a
// write is neither lost nor run twice when its home moves, dies or is cut off.
type channel struct {
	id     uint64
	lane   lane.ID
	tenure lane.Position
	early  *early // nil once that has been applied

	sent     ring.Queue[*Request] // nil for those that have left
	sequence uint64               // of the last logged request
	unlogged int
	// unsettled counts, by partition, the requests that a handoff may recall. Those
	// that this cell ran at once, as it does most, are not among them.
	unsettled map[uint64]int
	// These are the numbers of requests whose results are known.
	ran       ring.Queue[result] // from this cell, in order of position
	ranUpTo   lane.Position      // of the last of those
	responded []uint64           // from another region

	window     inflight.Window[*Request]
	congestion congestion
	// deferrableBytes are in the window, and vacated is the event that some have left.
	deferrableBytes int
	vacated         wait.Event[*Request]

	expireAt    time.Duration // no deadline is earlier
	resendAt    time.Duration
	carriedAt   time.Duration // when the large requests that were sent should have been there and back
	firstAtTick uint64        // the number of the oldest request, at the last tick
}

// A result stands once the lane is applied up to its position.
type result struct {
	number   uint64
	position lane.Position
}

func (f *Forwarder) openChannel(id lane.ID, tenure lane.Position) {
	ch := &channel{id: f.env.Random(), lane: id, tenure: tenure, unsettled: make(map[uint64]int)}
	if old := f.channels[id]; old != nil {
		old.window.CallAll(&f.waiting)
		f.waiting.Wake(&old.vacated)
		ch.congestion = old.congestion // which may be what has ended the tenure
	}
	f.channels[id] = ch
}

// enter counts a request as sent.
func (ch *channel) enter(r *Request, moves uint32, logged, paced bool, now time.Duration) {
	r.passage = passage{channel: ch, number: ch.sent.Push(r), moves: moves, enteredAt: now, sentAt: now}
	if r.large() {
		ch.carriedAt = now + largeTrip
	}
	r.patientUntil = ch.carriedAt
	if r.prev != nil {
		r.queued, r.prev.followed = r.prev.queued || !r.prev.AnyCopy(), true
	}
	if logged {
		ch.sequence++
		r.sequence = ch.sequence
	} else {
		ch.unlogged++
	}
	if r.inWindow = paced; paced {
		ch.enterWindow(r)
	}
	ch.expireAt = min(ch.expireAt, r.Deadline)
}

func (f *Forwarder) leave(r *Request) {
	ch := r.channel
	*ch.sent.At(r.number) = nil
	for ch.sent.Len() > 0 && ch.oldest() == nil {
		ch.sent.Pop()
	}
	if !r.logged() {
		ch.unlogged--
	}
	if r.counted {
		if ch.unsettled[r.Hash]--; ch.unsettled[r.Hash] == 0 {
			delete(ch.unsettled, r.Hash)
		}
	}
	if r.inWindow {
		f.leaveWindow(r)
	}
	if r.next != nil {
		r.next.follow(r.priorTurn)
	}
	r.passage = passage{}
}

func (ch *channel) oldest() *Request { return *ch.sent.Front() }

// at returns the request with a number, unless it has left.
func (ch *channel) at(number uint64) *Request {
	if place := ch.sent.At(number); place != nil {
		return *place
	}
	return nil
}

func (f *Forwarder) find(id lane.ID, request call.ID) *Request {
	if int(id) >= len(f.channels) || f.channels[id].id != request.Channel {
		return nil
	}
	return f.channels[id].at(request.Number)
}

// send takes a request that has just entered its channel to the lane's owner.
func (f *Forwarder) send(r *Request, owner topology.Region, now time.Duration) {
	ch := r.channel
	if owner != f.region {
		if r.Kind.Changes() {
			f.counters.Writes++
		} else {
			f.counters.Reads++
		}
		f.leader.Send(owner, f.messageFor(r, ch.oldest().sequence, true))
	} else if ran := f.leader.Run(f.messageFor(r, 0, false), r.Hash, &f.header, now); ran {
		return // and it may have ended
	}
	r.counted = true
	ch.unsettled[r.Hash]++
}

// messageFor returns a request as it is sent, with word that none below floor is still wanted.
func (f *Forwarder) messageFor(r *Request, floor uint64, abroad bool) *call.ForwardRequest {
	ch := r.channel
	f.message = call.ForwardRequest{
		Lane: ch.lane, Tenure: ch.tenure, Moves: r.moves, ID: call.ID{Channel: ch.id, Number: r.number},
		Sequence: r.sequence, Floor: floor, Expiry: lane.Stamp{Time: r.Deadline}, Incidental: r.Incidental, Queued: r.queued, Request: &r.Request,
		ReplyApart: abroad && !r.Kind.Changes(),
	}
	return &f.message
}

func (f *Forwarder) tickChannel(ch *channel, now time.Duration) {
	if ch.sent.End() == ch.firstAtTick && ch.window.Idle() { // as most channels are
		return
	}
	f.concludeResponded(ch)
	if ch.sent.First() != ch.firstAtTick { // what is slow but moving has not been lost
		ch.resendAt = max(ch.resendAt, now+resendTime)
	}
	if now >= ch.expireAt {
		f.expire(ch, now)
	}
	ch.firstAtTick = ch.sent.First() // requests that expire are no sign of moving
	if f.leader == nil {
		return
	}
	state, oldestAge := f.leader.Lane(ch.lane), time.Duration(0)
	if ch.sent.Len() > 0 {
		oldestAge = now - ch.oldest().sentAt
	}
	ch.window.Tick(now, state.Trip, oldestAge, 0) // regions that lag are the home's concern
	timeout := state.Trip + resendTime
	overdue := oldestAge >= timeout && now >= max(ch.resendAt, ch.oldest().patientUntil)
	if overdue && (state.Open || state.Succeeded) && state.Owner != f.region {
		ch.resendAt = now + timeout
		f.resend(ch, state.Owner, now)
	}
}

func (f *Forwarder) expire(ch *channel, now time.Duration) {
	ch.expireAt = now + call.Timeout
	for _, r := range ch.sent.All() {
		switch {
		case r == nil:
		case now >= r.Deadline:
			f.fail(r, "the partition's home did not confirm in time")
		default:
			ch.expireAt = min(ch.expireAt, r.Deadline)
		}
	}
}

// resend repeats a channel's requests, as the oldest seems to have been lost.
func (f *Forwarder) resend(ch *channel, home topology.Region, now time.Duration) {
	f.logger.Debug("repeating forwarded calls that seem lost")
	var due []*Request
	for _, r := range ch.sent.All() {
		if r != nil && !r.known && !r.ran && r.term == f.term {
			due = append(due, r)
		}
	}
	for len(due) > 0 && due[len(due)-1].deferrable() { // a placeholder might overtake it, and is of use to no other
		due = due[:len(due)-1]
	}
	var floor uint64
	for _, r := range due {
		if floor == 0 {
			floor = r.sequence
		}
		if r.large() {
			ch.resendAt = now + largeTrip
		}
		if r.deferrable() {
			f.leader.Send(home, f.placeholderFor(r, floor))
		} else {
			f.leader.Send(home, f.messageFor(r, floor, true))
		}
	}
}
