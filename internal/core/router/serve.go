package router

import (
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
)

// clockEvery is how many of the reads that are intercepted share the cost of telling
// their router the time.
const clockEvery = 16

// Intercept is the first step with another router's Dispatch, and is called in
// the order of their arrival, from any goroutine. If it is a read that needs no
// waiting, not even for the disk, Intercept puts the outcome in memory that it
// reuses. Otherwise the message must go on to Receive.
func (r *Router) Intercept(shard topology.Shard, m *Dispatch, outcome *Outcome) (answered bool) {
	c := &m.Call
	if c.Reply = outcome.Result.Reply[:0]; !m.Incidental && r.cluster.ShardOf(c.Slot) == shard && r.tryRead(shard, c, &m.ServingTerm, cell.InMemory) {
		*outcome = Outcome{Number: m.Number, Result: c.Result}
		if m.Number%clockEvery == 0 {
			outcome.Clock = r.env.Now()
		}
		return true
	}
	c.Reply, m.arrived = nil, r.env.Now()
	r.busy.add(c.Stream, partition.Hash(c.Partition), 1)
	return false
}

// guest is another router's call.
type guest struct {
	job    cell.Job
	router *Router
	from   topology.NodeID
	shard  topology.Shard
	number uint64
}

func (r *Router) onDispatch(from topology.NodeID, shard topology.Shard, m *Dispatch) {
	g := &guest{router: r, from: from, shard: shard, number: m.Number}
	g.job = cell.Job{
		Call: &m.Call, Hash: partition.Hash(m.Call.Partition), Owner: g,
		Deadline: min(m.Deadline, m.arrived+call.Timeout), Incidental: m.Incidental,
	}
	switch replica, now := r.env.Cell(shard), r.env.Now(); {
	case replica == nil || r.cluster.ShardOf(m.Call.Slot) != shard || !replica.Holds(m.ServingTerm):
		g.Returned()
	case r.patience.RunsOut(now-m.arrived, now):
		g.Finished(m.Call.Kind.Failure(false, overloaded))
	case now >= m.Deadline:
		g.Finished(m.Call.Kind.Failure(false, "the call reached the shard's replica too late"))
	default:
		replica.Submit(m.ServingTerm, &g.job)
	}
}

func (g *guest) Finished(result call.Result) { g.reply(&Outcome{Result: result}) }
func (g *guest) Returned()                   { g.reply(&Outcome{Returned: true}) }

func (g *guest) reply(m *Outcome) {
	m.Number, m.ForCell, m.Clock = g.number, g.job.Kind.ForCell(), g.router.env.Now()
	g.router.busy.add(g.job.Stream, g.job.Hash, -1)
	g.router.env.Send(g.from, g.shard, m)
}

func (r *Router) onLocate(from topology.NodeID, shard topology.Shard) {
	if replica := r.env.Cell(shard); replica != nil {
		if a := replica.Announcement(); a != nil {
			r.env.Send(from, shard, a)
		}
	}
}

func (r *Router) onInquiry(from topology.NodeID, shard topology.Shard, m *Inquiry) {
	if m.Answer {
		if rt := r.route(shard, m.ForCell); from == rt.target.node {
			rt.heardAt = r.env.Now()
		}
	} else if replica := r.env.Cell(shard); replica != nil && replica.HasCalls() {
		r.env.Send(from, shard, &Inquiry{ForCell: m.ForCell, Answer: true})
	}
}
