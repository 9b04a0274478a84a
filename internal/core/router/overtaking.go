package router

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/forward"
	"github.com/homestead-db/homestead/internal/data/command"
)

// A former leader takes a round trip between regions to say how its writes ended, and a route waits for that
// before it turns. Meanwhile a read goes ahead to the new leader, unless an earlier call of its stream on its
// partition is waiting. Later ones wait for that read, so it can always be put back in line.

// overtaking is a route's state for that.
type overtaking struct {
	// passed are the calls that wait for the route to turn. They are ahead of the waiting ones.
	passed []*forward.Request
	// blocked has their streams, and those with a call at the former leader. It is nil until a read may overtake.
	blocked map[orderKey]bool
	reads   ring.Queue[overtaker]
}

type overtaker struct {
	request *forward.Request // nil once it has ended
	node    topology.NodeID
	sentAt  time.Duration
}

// overtakers is a route as their owner.
type overtakers route

// overtake sends the reads that need not wait, and reports whether it ran out of time.
func (rt *route) overtake(to target, now time.Duration) (more bool) {
	o := &rt.overtaking
	if to.region != rt.self.Region || rt.bypassing() || to.node == rt.target.node {
		return false
	}
	if o.blocked == nil {
		rt.beginOvertaking(now)
	}
	for end := rt.env.TurnEnd(); ; now = rt.recently() {
		if rt.fences.lifted(now) {
			rt.putBack(rt.fences.release())
		}
		if rt.waiting.Len() == 0 || more {
			return rt.waiting.Len() > 0
		}
		switch r := rt.waiting.Pop(); {
		case !o.blocked[keyOf(r)] && rt.fences.hold(r, to.region, now):
		case o.blocked[keyOf(r)] || !mayOvertake(r, now):
			o.blocked[keyOf(r)], o.passed = true, append(o.passed, r)
		default:
			r.Owner, r.Number = (*overtakers)(rt), o.reads.Push(overtaker{r, to.node, now})
			rt.fences.await(r, 1)
			rt.transmit(r, to, now)
		}
		more = now >= end
	}
}

func mayOvertake(r *forward.Request, now time.Duration) bool {
	return (r.Kind == call.Read || r.Kind == call.BoundedRead) && r.Program.Mode != command.Ready && now+quietTime < r.Deadline
}

// beginOvertaking also takes back each read that the former leader has returned, if it was sent there alone.
func (rt *route) beginOvertaking(now time.Duration) {
	blocked, calls := make(map[orderKey]bool), make(map[orderKey]int)
	for _, s := range rt.sent.All() {
		calls[s.key]++
	}
	rt.putBack(rt.fences.release())
	for _, s := range rt.sent.All() {
		if r := s.request; s.returned && calls[s.key] == 1 && mayOvertake(r, now) {
			rt.vacate(r)
			rt.waiting.PushFront(r)
		} else if r != nil {
			blocked[s.key] = true
		}
	}
	rt.overtaking.blocked = blocked
}

// endOvertaking puts the calls that were passed back in line.
func (rt *route) endOvertaking() {
	rt.putBack(rt.overtaking.passed)
	rt.overtaking.passed, rt.overtaking.blocked = nil, nil
}

func (rt *route) forgetOvertaker(r *forward.Request) {
	reads := &rt.overtaking.reads
	reads.At(r.Number).request = nil
	for reads.Len() > 0 && reads.Front().request == nil {
		reads.Pop()
	}
	rt.fences.await(r, -1)
}

// Finished implements forward.Owner.
func (o *overtakers) Finished(r *forward.Request) {
	rt := (*route)(o)
	rt.forgetOvertaker(r)
	rt.finish(r)
}

// Returned implements forward.Owner. The read goes on as if it had never left.
func (o *overtakers) Returned(r *forward.Request) {
	rt := (*route)(o)
	rt.forgetOvertaker(r)
	rt.putBack(rt.fences.release())
	r.Owner, rt.expireAt = rt, min(rt.expireAt, giveUpAt(r))
	if rt.waiting.PushFront(r); rt.overtaking.blocked != nil {
		rt.overtaking.blocked[keyOf(r)] = true
	}
}

func (o *overtaker) onOutcome(from topology.NodeID, m *Outcome) {
	switch r := o.request; {
	case r == nil || from != o.node:
	case m.Returned || m.Rest > 0:
		r.Owner.Returned(r)
	default:
		m.Result.Reply = append(r.Reply[:0], m.Result.Reply...)
		r.End(m.Result)
	}
}

// recallOvertakers takes back the reads that have not been answered soon.
func (rt *route) recallOvertakers(now time.Duration) {
	for reads := &rt.overtaking.reads; reads.Len() > 0 && now-reads.Front().sentAt > quietTime; {
		o := reads.Front()
		r := rt.disown(o.request, target{region: rt.self.Region, node: o.node})
		r.Owner.Returned(r)
	}
}
