package router

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/forward"
)

// clockEvery is how many outcomes share the cost of telling their router the time.
const clockEvery = 16

// Intercept is the first step with another router's Dispatch, and is called in
// the order of their arrival, from any goroutine. If it is a read that needs no
// waiting, not even for the disk, Intercept puts the outcome in memory that it
// reuses. The message's is then reused too. Otherwise it must go on to Receive.
func (r *Router) Intercept(shard topology.Shard, m *Dispatch, outcome *Outcome) (answered bool) {
	s, c := r.shards[shard], &m.Call
	own := c.Reply[:0]
	c.Brief = true
	if c.Reply = outcome.Result.Reply[:0]; !m.Incidental && s.slots.Has(c.Slot) && s.tryRead(c, &m.ServingTerm) {
		*outcome = Outcome{Number: m.Number, Result: c.Result}
		if outcome.Result.Strain = s.env.Strain(); m.Number%clockEvery == 0 {
			outcome.Clock = s.env.Now()
		}
		c.Reply = own
		m.release()
		return true
	}
	c.Result = call.Result{Reply: own}
	r.busy.add(c, partition.Hash(c.Partition), 1)
	return false
}

func (s *Shard) onDispatch(from topology.NodeID, m *Dispatch) {
	r := newRequest(&m.Call)
	r.Owner, r.From, r.Number = (*visitors)(s), from, m.Number
	replica, now := s.env.Replica(), s.recently()
	r.Deadline, r.Incidental = min(m.Deadline, now+call.Timeout), m.Incidental
	switch {
	case replica == nil || !s.slots.Has(r.Slot) || !replica.Holds(m.ServingTerm):
		r.Owner.Returned(r)
	case now >= m.Deadline:
		r.Refuse("the call reached the shard's replica too late")
	default:
		replica.Submit(m.ServingTerm, r, now)
	}
}

// visitors is a Shard as the owner of other routers' calls.
type visitors Shard

func (v *visitors) Finished(r *forward.Request) { v.reply(r, Outcome{Result: r.Result}) }
func (v *visitors) Returned(r *forward.Request) { v.reply(r, Outcome{Returned: true}) }

func (v *visitors) reply(r *forward.Request, m Outcome) {
	if m.Number, m.ForCell = r.Number, r.Kind.ForCell(); m.Number%clockEvery == 0 {
		m.Clock = v.env.Now()
	}
	m.Result.Strain = v.env.Strain()
	if v.outcome = m; len(m.Result.Reply) > firstPieceBytes {
		(*Shard)(v).keepRest(r, &v.outcome)
	}
	to := r.From
	c := v.forget(r)
	v.env.Send(to, &v.outcome)
	if v.outcome.Result.Reply = nil; c.Done != nil {
		c.Done(c)
	}
}

// A seeker is a router that has asked a follower who leads. It is told if that is elected before it would ask again.
type seeker struct {
	node    topology.NodeID
	askedAt time.Duration
}

func (s *Shard) onLocate(from topology.NodeID) {
	replica := s.env.Replica()
	if replica == nil {
		return
	}
	if a := replica.Announcement(); a != nil {
		s.env.Send(from, a)
		return
	}
	now := s.env.Now()
	s.forgetSeekers(now)
	s.seekers.Push(seeker{from, now})
}

func (s *Shard) forgetSeekers(now time.Duration) {
	for s.seekers.Len() > 0 && now-s.seekers.Front().askedAt > locateInterval {
		s.seekers.Pop()
	}
}

func (s *Shard) tellSeekers(a *cell.Announcement) {
	for s.forgetSeekers(s.env.Now()); s.seekers.Len() > 0; {
		s.env.Send(s.seekers.Pop().node, a)
	}
}

func (s *Shard) onInquiry(from topology.NodeID, m *Inquiry) {
	if m.Answer {
		for l := range s.route(m.ForCell).legs {
			if from == l.target.node {
				l.heardAt = s.env.Now()
			}
		}
	} else if replica := s.env.Replica(); replica != nil && replica.HasCalls() || len(s.uploads) > 0 {
		s.env.Send(from, &Inquiry{ForCell: m.ForCell, Answer: true})
	}
}
