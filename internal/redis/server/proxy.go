package server

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/proxy"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/sys/fiber"
)

// maxPassedBytes is the size of the largest request that is passed on without a call.
const maxPassedBytes = 2 << 10

// maxLongBatches may have more than call.MaxLookups requests at once. One takes up to a megabyte that
// the budget does not count, for as long as any of its requests waits.
const maxLongBatches = 256

// longBatches are kept apart, so that no workspace's own batch grows.
var longBatches = sync.Pool{New: func() any { return &batch{long: true} }}

// borrowLongBatch replaces the workspace's batch, if a pipeline of passed-on reads seems to go on in the input.
func (c *conn) borrowLongBatch(input []byte) {
	const leastBytes = len("*2\r\n$3\r\nGET\r\n$1\r\nk\r\n")
	if !c.passesMany || len(input) <= call.MaxLookups*leastBytes {
		return
	}
	if c.server.longBatches.Add(1) > maxLongBatches {
		c.server.longBatches.Add(-1)
		return
	}
	c.work.batch = longBatches.Get().(*batch)
}

// endBatch forgets the workspace's batch, and gives it back if it was borrowed.
func (c *conn) endBatch() {
	w := c.work
	w.lookups.Reset()
	if w.batch.reset(); w.batch.long {
		longBatches.Put(w.batch)
		w.batch = &w.ownBatch
		c.server.longBatches.Add(-1)
	}
}

// passedReads are those of a batch that other nodes are asked to answer.
type passedReads struct {
	layout  *topology.Layout // nil if no more may be added
	batches []*proxy.Batch   // one for each node
	awaited atomic.Int32
	task    *fiber.Task
	offers  bool // so their end need not wake the task itself
}

// layoutForReads returns nil unless the connection's next reads may be passed on without calls.
func (c *conn) layoutForReads() *topology.Layout {
	if c.routing != nil || c.tx != nil || c.declined || c.leaveLobby != nil || c.server.budget.Exhausted() || c.expired() != nil {
		return nil
	}
	return c.server.options.Backend.Layout()
}

// leaderToAsk returns the other node that a slot's reads are passed on to, or zero.
func (c *conn) leaderToAsk(slot topology.Slot) topology.NodeID {
	if layout, o := c.work.batch.passed.layout, &c.server.options; layout != nil {
		if node := layout.Shards[o.Cluster.ShardOf(slot)].Leader.Node; node != o.Self.ID {
			return node
		}
	}
	return 0
}

// passesWhole reports whether a read of several keys can be passed on as a plain one is. Only a user who may read any key has that.
func (c *conn) passesWhole(spec *command.Spec, args [][]byte, slot topology.Slot) bool {
	if !spec.OnlyReads(len(args)) || c.user.Keys != nil || c.leaderToAsk(slot) == 0 {
		return false
	}
	keys := c.keysOf(spec, args)
	return partition.Has(partition.Of(keys[0]), keys[1:])
}

// askLeader adds a read to the batch for its shard's leader, if that is another node.
func (c *conn) askLeader(r *request) {
	p, o := &c.work.batch.passed, &c.server.options
	node := c.leaderToAsk(r.key.Slot)
	if node == 0 {
		return
	} else if r.size > maxPassedBytes || !o.Backend.Unhindered(c.stream(), &r.key) {
		// If this node takes the lead meanwhile, its record is newer than the replies behind it. A call voids those.
		r.spec, r.key.Plain = nil, false
		return
	}
	var b *proxy.Batch
	if i := slices.IndexFunc(p.batches, func(b *proxy.Batch) bool { return b.Node == node }); i >= 0 {
		b = p.batches[i]
	} else if b = reuse(&p.batches); b.Done == nil {
		b.Done = p.done
	}
	r.asked, r.index = b, len(b.All)
	b.Node, b.All = node, append(b.All, proxy.Read{Words: r.command, NoMove: r.key.NoMove, InSession: r.session != nil})
	if r.session != nil {
		b.All[r.index].Session, b.All[r.index].Target = r.key.Cursors.Session, r.key.Cursors.Target
	}
}

// passOn sends those batches, and waits for them, which takes at most proxy.Patience.
func (c *conn) passOn() {
	const unreadTime = 5 * time.Millisecond // for which new input may go undated
	p, began := &c.work.batch.passed, c.now
	if len(p.batches) == 0 {
		return
	}
	for c.startPassing(); p.awaited.Load() > 0; {
		if c.flush(); p.awaited.Load() > 0 { // a flush may use up the wake-up
			c.sleep()
		}
		if c.input.Deep || c.now-c.input.Arrived > unreadTime {
			c.readAhead()
		}
	}
	c.server.activity.ReadWait.Observe(c.now - began)
}

func (c *conn) startPassing() {
	p := &c.work.batch.passed
	p.task = c.task
	p.awaited.Store(int32(len(p.batches)))
	for _, b := range p.batches {
		b.Stream, b.RESP3 = c.stream(), c.resp3
		c.server.options.Backend.PassOn(b)
	}
}

func (p *passedReads) done() {
	switch task, offers := p.task, p.offers; {
	case p.awaited.Add(-1) > 0:
	case offers:
		task.OfferFirst()
	default:
		task.Resume()
	}
}

func (p *passedReads) reset() {
	for _, b := range p.batches {
		clear(b.All)
		b.All = b.All[:0]
	}
	p.batches, p.layout, p.task = p.batches[:0], nil, nil
}
