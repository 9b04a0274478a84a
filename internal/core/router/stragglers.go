package router

import (
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/forward"
)

// A route cannot wait long for a former leader, as all its other calls wait too. But one that is still heard
// from may yet confirm a write that cannot be sent again. That is left with it until its deadline, along
// with the calls around it in its stream. Only that stream's later calls on the partition wait.

// A straggler is such a call.
type straggler struct {
	*forward.Request
	node topology.NodeID
}

// stragglers is a route as their owner.
type stragglers route

// unrepeatable returns the streams that have a write outstanding which cannot be sent again.
func (rt *route) unrepeatable() map[orderKey]bool {
	keys := make(map[orderKey]bool)
	for _, s := range rt.sent.All() {
		if r := s.request; r != nil && !s.returned && r.Kind.Changes() && len(r.Program.Once) == 0 {
			keys[s.key] = true
		}
	}
	return keys
}

func (rt *route) leaveBehind(r *forward.Request) {
	r.Owner = (*stragglers)(rt)
	rt.stragglers = append(rt.stragglers, straggler{r, rt.target.node})
	rt.fences.await(r, 1)
}

func (rt *route) forgetStraggler(r *forward.Request) {
	rt.stragglers = slices.DeleteFunc(rt.stragglers, func(s straggler) bool { return s.Request == r })
	rt.fences.await(r, -1)
}

// Finished implements forward.Owner.
func (s *stragglers) Finished(r *forward.Request) {
	rt := (*route)(s)
	rt.forgetStraggler(r)
	weighStrays(r, rt.self.Region)
	rt.finish(r)
}

// Returned implements forward.Owner. The call has lost its place in line.
func (s *stragglers) Returned(r *forward.Request) {
	r.Refuse("the shard's leader and the partition's home have both changed")
}

// onLateOutcome takes the outcome of a call that the route has turned away from.
func (rt *route) onLateOutcome(from topology.NodeID, m *Outcome) {
	i := slices.IndexFunc(rt.stragglers, func(s straggler) bool { return s.Number == m.Number && s.node == from })
	if i < 0 {
		return
	}
	switch r := rt.stragglers[i].Request; {
	case m.Returned:
		r.Owner.Returned(r)
	case m.Rest > 0:
		r.End(r.Kind.Failure(true, "the shard's leader changed before it had sent a large reply"))
	default:
		m.Result.Reply = append(r.Reply[:0], m.Result.Reply...)
		r.End(m.Result)
	}
}

func (rt *route) expireStragglers(overdue func(*forward.Request) bool) {
	for _, s := range slices.Clone(rt.stragglers) {
		if overdue(s.Request) {
			rt.forgetStraggler(s.Request)
			rt.fail(rt.disown(s.Request, target{region: rt.self.Region, node: s.node}), "the shard's former leader did not answer in time")
		}
	}
}
