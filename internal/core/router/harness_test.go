package router

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/forward"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
)

const (
	tick = 10 * time.Millisecond
	trip = 60 * time.Millisecond
	// The router is on self, in region 0. So are first and second, abroad is in region 1, and overseas in region 2.
	self, first, second, abroad, overseas topology.NodeID = 1, 2, 3, 4, 8
)

// A rig is a router of one shard, and the world around it.
type rig struct {
	*testing.T
	shard   *Shard
	now     time.Duration
	strain  call.Strain
	draws   uint64
	replica *replica
	// leaders announce themselves at every tick.
	leaders    map[topology.NodeID]group.Term
	dispatched []dispatched
	outcomes   []Outcome
	pieces     []wire.Value // and pulls
}

type dispatched struct {
	to topology.NodeID
	Dispatch
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, now: time.Hour, leaders: make(map[topology.NodeID]group.Term)}
	cluster := &topology.Cluster{
		Regions: []string{"near", "far", "farthest"}, Shards: 1,
		RTT: [][]time.Duration{{0, trip, 2 * trip}, {trip, 0, trip}, {2 * trip, trip, 0}},
	}
	r.shard = New(cluster, topology.Node{ID: self}, budget.New(8<<20), 0, func(topology.Shard) Env { return r }).Shard(0)
	return r
}

func (r *rig) Now() time.Duration                          { return r.now }
func (r *rig) Strain() call.Strain                         { return r.strain }
func (r *rig) TurnEnd() time.Duration                      { return r.now + time.Millisecond }
func (r *rig) Random() uint64                              { r.draws++; return r.draws << 32 }
func (r *rig) Placement(topology.Region) []topology.NodeID { return nil }
func (r *rig) Stuck() bool                                 { return false }
func (r *rig) Done(c *call.Call)                           { c.Done(c) }

func (r *rig) Background(work, done func()) {
	work()
	done()
}

func (r *rig) Replica() Replica {
	if r.replica == nil {
		return nil
	}
	return r.replica
}

func (r *rig) Send(to topology.NodeID, message wire.Value) {
	switch m := message.(type) {
	case *Dispatch:
		r.dispatched = append(r.dispatched, dispatched{to, *m})
	case *Pull, *Piece:
		r.pieces = append(r.pieces, m)
	case *Outcome:
		r.outcomes = append(r.outcomes, *m)
	}
}

// lead makes a node the only one that announces itself.
func (r *rig) lead(node topology.NodeID, term group.Term) {
	clear(r.leaders)
	r.leaders[node] = term
	if node == self {
		r.replica = &replica{term: cell.ServingTerm{Term: term}}
	}
	r.pass(tick)
}

// skew is how far the leaders' clocks are ahead of the router's.
const skew = 24 * time.Hour

func (r *rig) pass(span time.Duration) {
	for end := r.now + span; r.now < end; {
		r.now += tick
		for node, term := range r.leaders {
			r.shard.Receive(node, &cell.Announcement{
				Region: topology.Region(node / abroad), ServingTerm: cell.ServingTerm{Term: term}, Serving: true, Clock: r.now + skew,
			})
		}
		r.shard.Advance()
	}
}

// A client's call is named by its only word.
type client struct {
	call.Call
	ended bool
}

func (r *rig) submit(kind call.Kind, name string, options ...func(*call.Call)) *client {
	c := new(client)
	c.Kind, c.Stream, c.Partition, c.Program.Commands = kind, 7, []byte("user"), [][][]byte{{[]byte(name)}}
	for _, option := range options {
		option(&c.Call)
	}
	c.Done = func(*call.Call) {
		if c.ended {
			r.Errorf("%s ended twice", name)
		}
		c.ended = true
	}
	r.shard.Submit(r.shard.Prepare(&c.Call))
	r.shard.Advance()
	return c
}

func once(c *call.Call)        { c.Program.Once = []byte("id") }
func otherStream(c *call.Call) { c.Stream++ }

// expectSent takes what has been dispatched, which must be the named calls to a node.
func (r *rig) expectSent(to topology.NodeID, names ...string) []dispatched {
	r.Helper()
	sent := r.dispatched
	r.dispatched = nil
	var got []string
	for _, d := range sent {
		if got = append(got, string(d.Call.Program.Commands[0][0])); d.to != to {
			r.Fatalf("a call went to node %d, want %d", d.to, to)
		}
	}
	if !slices.Equal(got, names) {
		r.Fatalf("sent %v, want %v", got, names)
	}
	return sent
}

func (r *rig) answer(d dispatched, result call.Result) {
	r.shard.Receive(d.to, &Outcome{Number: d.Number, Result: result})
	r.shard.Advance()
}

func (r *rig) expect(c *client, outcome call.Outcome) {
	r.Helper()
	if !c.ended || c.Outcome != outcome {
		r.Fatalf("ended is %v, with outcome %d (%s), want %d", c.ended, c.Outcome, c.Reply, outcome)
	}
}

// A replica answers every read on the spot, and keeps all that is submitted.
type replica struct {
	term     cell.ServingTerm
	requests []*forward.Request
}

func (*replica) TryRead(*call.Call, uint64, *cell.ServingTerm) bool { return true }

func (*replica) Announcement() *cell.Announcement   { return nil }
func (*replica) RaiseFloors(lane.Vector, bool) bool { return false }
func (c *replica) Expect([]*forward.Request)        {}
func (c *replica) HasCalls() bool                   { return len(c.requests) > 0 }
func (c *replica) Holds(term cell.ServingTerm) bool { return term == c.term }

func (c *replica) Submit(_ cell.ServingTerm, r *forward.Request, _ time.Duration) {
	c.requests = append(c.requests, r)
}
