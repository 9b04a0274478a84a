// Package router takes calls from any node or gateway to the leader of their
// shard's cell in the same region, or in the nearest other region if that cell
// is down.
//
// It keeps one connection's calls on one partition in order across changes of
// leader, sends a write twice only if ONCE deduplicates it, and reports a call
// as refused only if every copy certainly was. A write that it gives up on never
// takes effect behind a later one of its connection: see reading and fences.
//
// A Router is a state machine without goroutines. Methods that may be called
// from other goroutines than its host's say so.
package router

import (
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/lane"
)

const overloaded = "overloaded: calls are arriving faster than the node can run them"

// Env is what a router needs from its host. Now and Cell are called from any
// goroutine.
type Env interface {
	Now() time.Duration
	Random() uint64
	// Send may lose messages, but neither repeats nor reorders them. It keeps none
	// that is for another process.
	Send(to topology.NodeID, shard topology.Shard, message wire.Value)
	// Cell returns this node's replica of a shard, or nil.
	Cell(shard topology.Shard) *cell.Cell
	// Placement returns the nodes that a cell is expected to be on.
	Placement(region topology.Region, shard topology.Shard) []topology.NodeID
}

// A Router routes one process's calls.
type Router struct {
	cluster *topology.Cluster
	self    topology.Node
	env     Env
	regions []topology.Region // nearest first

	routes []*route // by shard, then again for operators' orders; nil until used
	active []*route // those with calls
	// floors are, by shard, what other regions have shown this process's callers.
	// The local cell must not answer them from less.
	floors []atomic.Pointer[lane.Vector]
	busy   busyTable
	// patience is that of the calls that wait only for the host to get to them.
	patience call.Patience

	dispatch Dispatch // on its way to Send
	counters Counters
}

// New returns a router for a node, or for a gateway, whose ID no cell has.
func New(cluster *topology.Cluster, self topology.Node, env Env) *Router {
	return &Router{
		cluster: cluster, self: self, env: env, regions: cluster.ByDistance(self.Region),
		routes: make([]*route, 2*cluster.Shards), floors: make([]atomic.Pointer[lane.Vector], cluster.Shards),
	}
}

// TryRead answers a read from this node's replica, if that needs no waiting.
// Any goroutine may call it.
func (r *Router) TryRead(c *call.Call) bool {
	shard := r.cluster.ShardOf(c.Slot)
	if floor := r.floors[shard].Load(); floor != nil {
		c.After.Merge(floor)
	}
	return r.tryRead(shard, c, nil, cell.OnDisk)
}

func (r *Router) tryRead(shard topology.Shard, c *call.Call, servingTerm *cell.ServingTerm, reach cell.Reach) bool {
	replica := r.env.Cell(shard)
	if replica == nil || !c.Kind.Local() {
		return false
	}
	hash := partition.Hash(c.Partition)
	return !r.busy.has(c.Stream, hash) && replica.TryRead(c, hash, servingTerm, reach)
}

// A Flight is a call in a router's care.
type Flight struct {
	job      cell.Job
	deadline time.Duration
	route    *route
	number   uint64
	// strays are the cells with a copy of the call that may have taken effect, or may yet.
	strays    topology.RegionSet
	releaseAt time.Duration // see route.delayed
}

// Prepare does the part of submitting a call that need not be on the host's
// goroutine. Any goroutine may call it. Submit or Reject must follow.
func (r *Router) Prepare(c *call.Call) *Flight {
	f := &Flight{job: cell.Job{Call: c, Hash: partition.Hash(c.Partition)}, deadline: r.env.Now() + call.Timeout}
	r.busy.add(c.Stream, f.job.Hash, 1)
	if replica := r.env.Cell(r.cluster.ShardOf(c.Slot)); replica != nil {
		replica.Warm(&c.Request)
	}
	return f
}

// Submit starts a prepared call on its way.
func (r *Router) Submit(f *Flight) {
	rt := r.route(r.cluster.ShardOf(f.job.Slot), f.job.Kind.ForCell())
	f.route, f.job.Owner = rt, f
	rt.waiting = append(rt.waiting, f)
	if !rt.listed {
		rt.listed, r.active = true, append(r.active, rt)
	}
}

// Reject refuses a prepared call. Any goroutine may call it.
func (r *Router) Reject(f *Flight, cause string) { r.finish(f, f.job.Kind.Failure(false, cause)) }

func (r *Router) finish(f *Flight, result call.Result) {
	c := f.job.Call
	if c.Result = result; f.strays != 0 {
		c.Outcome = call.Unknown
		f.route.fences.raise(f)
	}
	r.busy.add(c.Stream, f.job.Hash, -1)
	r.count(f)
	c.Done(c)
}

func (r *Router) route(shard topology.Shard, orders bool) *route {
	i := int(shard)
	if orders {
		i += r.cluster.Shards
	}
	if r.routes[i] == nil {
		r.routes[i] = &route{
			Router: r, shard: shard, orders: orders, first: r.env.Random() >> 1,
			contacts: make([]contact, len(r.cluster.Regions)),
		}
	}
	return r.routes[i]
}

// Receive handles one of this package's messages, or a cell's announcement.
func (r *Router) Receive(from topology.NodeID, shard topology.Shard, message wire.Value) {
	switch m := message.(type) {
	case *Dispatch:
		r.onDispatch(from, shard, m)
	case *Locate:
		r.onLocate(from, shard)
	case *Inquiry:
		r.onInquiry(from, shard, m)
	case *Outcome:
		r.route(shard, m.ForCell).onOutcome(from, m)
	case *cell.Announcement:
		r.route(shard, false).onAnnouncement(from, m)
		if orders := r.routes[int(shard)+r.cluster.Shards]; orders != nil {
			orders.onAnnouncement(from, m)
		}
	}
}

// Advance sends the calls that can go, and acts on the passing of time.
// It reports whether it left some for another call.
func (r *Router) Advance() (more bool) {
	now, active := r.env.Now(), r.active[:0]
	for _, rt := range r.active {
		more = rt.advance(now) || more
		if rt.listed = len(rt.waiting)+len(rt.sent)+len(rt.delayed) > 0 || rt.floorUntil != 0; rt.listed {
			active = append(active, rt)
		}
	}
	r.active = active
	return more
}

// Reaches reports whether some cell is known to serve a shard. If none is, it
// asks around, so a later call may do better.
func (r *Router) Reaches(shard topology.Shard) bool {
	_, ok := r.route(shard, false).choose(r.env.Now())
	return ok
}

// busyTable counts the calls in progress by stream and partition, so that a read
// does not overtake them. Collisions only send a read the slow way.
type busyTable struct {
	streams [1 << 12]atomic.Int32 // spares connections that only read a cache miss
	pairs   [1 << 15]atomic.Int32
}

func (b *busyTable) counters(stream call.Stream, hash uint64) (ofStream, ofPair *atomic.Int32) {
	mixed := uint64(stream) * 0x9E3779B97F4A7C15 >> 32
	return &b.streams[mixed%uint64(len(b.streams))], &b.pairs[(mixed^hash>>8)%uint64(len(b.pairs))]
}

func (b *busyTable) add(stream call.Stream, hash uint64, delta int32) {
	ofStream, ofPair := b.counters(stream, hash)
	ofStream.Add(delta)
	ofPair.Add(delta)
}

func (b *busyTable) has(stream call.Stream, hash uint64) bool {
	ofStream, ofPair := b.counters(stream, hash)
	return ofStream.Load() != 0 && ofPair.Load() != 0
}

// Idle reports whether the router has no calls.
func (r *Router) Idle() bool { return len(r.active) == 0 }
