// Package router takes calls from any node or gateway to the leader of their
// shard's cell in the same region, or in the nearest other region if that cell
// is down.
//
// It keeps one connection's calls on one partition in order across changes of
// leader, sends a write twice only if ONCE deduplicates it, and reports a call
// as refused only if every copy certainly was. A write that it gives up on never
// takes effect behind a later one of its connection: see reading and fences.
//
// Any goroutine may call a Router. Each Shard of it is a state machine that belongs to
// the goroutine that runs the shard's cell, and shares nothing with the others.
package router

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/forward"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// Env is what one shard of a router needs from its host. Now, Strain and Replica are called
// from any goroutine.
type Env interface {
	Now() time.Duration
	// TurnEnd is when to leave work for a later call of Advance.
	TurnEnd() time.Duration
	Random() uint64
	Strain() call.Strain
	// Send may lose messages, but neither repeats nor reorders them. It keeps none
	// that is for another process.
	Send(to topology.NodeID, message wire.Value)
	// Replica returns this node's replica of the shard, or nil.
	Replica() Replica
	// Placement returns the nodes that a region's cell is expected to be on.
	Placement(region topology.Region) []topology.NodeID
	// Stuck reports whether the local cell is known to lack a quorum.
	Stuck() bool
	// Background runs work on another goroutine, and then done as a message would be.
	Background(work, done func())
	// Done has a call's Done told of its result.
	Done(c *call.Call)
}

// A Replica is what a router uses of a cell.Cell.
type Replica interface {
	TryRead(c *call.Call, hash uint64, servingTerm *cell.ServingTerm) bool
	Expect(requests []*forward.Request)
	Submit(servingTerm cell.ServingTerm, r *forward.Request, now time.Duration)
	Holds(servingTerm cell.ServingTerm) bool
	HasCalls() bool
	RaiseFloors(positions lane.Vector, heard bool) (raised bool)
	Announcement() *cell.Announcement
}

// A Router routes one process's calls.
type Router struct {
	cluster *topology.Cluster
	self    topology.Node
	regions []topology.Region // nearest first
	started time.Duration

	budget   *budget.Budget
	shards   []*Shard
	busy     busyTable
	counters Counters
}

// New returns a router for a node, or for a gateway, whose ID no cell has.
func New(cluster *topology.Cluster, self topology.Node, buffers *budget.Budget, now time.Duration, envOf func(topology.Shard) Env) *Router {
	r := &Router{cluster: cluster, self: self, budget: buffers, started: now, regions: cluster.ByDistance(self.Region)}
	for shard := range topology.Shard(cluster.MaxShards()) {
		r.shards = append(r.shards, &Shard{Router: r, shard: shard, slots: cluster.SlotsOf(shard), env: envOf(shard)})
	}
	return r
}

// Shard returns the part of the router that deals with a shard.
func (r *Router) Shard(shard topology.Shard) *Shard { return r.shards[shard] }

func (r *Router) shardOf(c *call.Call) *Shard { return r.shards[r.cluster.Route(c.Slot, c.Target)] }

// TryRead answers a read from this node's replica, if that needs no waiting.
func (r *Router) TryRead(c *call.Call) bool {
	if t := int(c.Target); t > len(r.shards) || t > 0 && !r.shards[t-1].slots.Has(c.Slot) { // it is another process's, which may know of more
		return false
	}
	s := r.shardOf(c)
	s.raiseToFloor(c)
	return s.tryRead(c, nil)
}

// Prepare does the part of submitting a call that need not be on its shard's
// goroutine. Shard.Submit or Reject must follow.
func (r *Router) Prepare(c *call.Call) *forward.Request {
	s, request := r.shardOf(c), newRequest(c)
	request.Deadline = s.env.Now() - c.Waited + call.CellTimeout
	r.busy.add(c, request.Hash, 1)
	return request
}

// Reject refuses a prepared call.
func (r *Router) Reject(request *forward.Request, cause string) {
	request.Result = request.Kind.Failure(false, cause)
	c := r.release(request, 0)
	c.Done(c)
}

// release is done with the record of one of this process's own calls.
func (r *Router) release(request *forward.Request, now time.Duration) *call.Call {
	r.counters.count(request.Call, now-(giveUpAt(request)-call.Timeout))
	return r.forget(request)
}

var requests = sync.Pool{New: func() any { return new(forward.Request) }}

func newRequest(c *call.Call) *forward.Request {
	request := prefetch.FromPool[forward.Request](&requests)
	request.Call, request.Hash = c, partition.Hash(c.Partition)
	return request
}

// forget is done with the record of any call.
func (r *Router) forget(request *forward.Request) *call.Call {
	c := request.Call
	r.busy.add(c, request.Hash, -1)
	*request = forward.Request{}
	requests.Put(request)
	return c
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

func (b *busyTable) add(c *call.Call, hash uint64, delta int32) {
	if !c.Ordered {
		ofStream, ofPair := b.counters(c.Stream, hash)
		ofStream.Add(delta)
		ofPair.Add(delta)
	}
}

func (b *busyTable) has(stream call.Stream, hash uint64) bool {
	ofStream, ofPair := b.counters(stream, hash)
	return ofStream.Load() != 0 && ofPair.Load() != 0
}
