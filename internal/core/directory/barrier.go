package directory

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// A Barrier asks a node to answer once the requests that it has got for other nodes' slots have ended.
// A client that has not awaited those may be sending later ones to the node that asks.
type Barrier struct {
	ID     uint64
	Answer bool
	// Drained is an answer's report. A question has the states that it asks some redirects to take.
	topology.Drained
	// Notice says that a question only tells of the sender's own redirects, and is answered at once.
	Notice bool
}

// noticesSince is the first format that has Barrier.Notice.
const noticesSince wire.Version = 7

// Code implements wire.Value.
func (m *Barrier) Code(c *wire.Codec) {
	wire.Int(c, &m.ID)
	c.Bool(&m.Answer)
	c.Bool(&m.Redirecting)
	wire.Slice(c, &m.Redirects, maxRedirects, func(r *topology.Redirect, c *wire.Codec) {
		wire.Fixed(c, &r.ID)
		wire.Int(c, &r.Slot)
		wire.Fixed(c, &r.Digest)
		wire.Int(c, &r.State)
		c.Bool(&r.Holding)
	})
	if c.Since(noticesSince) {
		c.Bool(&m.Notice)
	}
}

// maxRedirects fit in a message. Each is answered within moments, unless its client ignores MOVED.
const maxRedirects = 1 << 14

func clip(redirects []topology.Redirect) []topology.Redirect {
	return redirects[:min(len(redirects), maxRedirects)]
}

// maxBarrierTime is for a node that is up, but cut off from this one. Its calls cannot get here either, and have expired by then.
const maxBarrierTime = 6 * time.Second

// drainInterval is how long a slow drain keeps the next from starting beside it.
const drainInterval = 500 * time.Millisecond

type barriers struct {
	own []*barrier
	// askers are waiting for the next drain, as one that is under way began too early for them.
	askers []asker
	// nextAt is when that begins at the latest, so that they have their answer within maxBarrierTime.
	nextAt time.Duration
}

type barrier struct {
	id           uint64
	awaited      []topology.NodeID
	askAt, endAt time.Duration
	requests     []topology.Redirect
	notice       bool
	report       topology.Drained
	done         func(topology.Drained)
}

type asker struct {
	node topology.NodeID
	id   uint64
}

// AwaitDrains calls done once each of the region's other nodes has advanced the requested redirects and drained, or is
// down. Any of them may have a client's earlier requests, as its map may be many moves old.
func (d *Directory) AwaitDrains(requests []topology.Redirect, done func(topology.Drained)) {
	d.beginBarrier(&barrier{requests: clip(requests), done: done}, 0)
}

// Notify calls done once a node has heard of one of this node's redirects, or is down. Zero stands for all the others.
func (d *Directory) Notify(node topology.NodeID, r topology.Redirect, done func()) {
	d.beginBarrier(&barrier{requests: []topology.Redirect{r}, notice: true, done: func(topology.Drained) { done() }}, node)
}

func (d *Directory) beginBarrier(b *barrier, only topology.NodeID) {
	b.id, b.endAt = d.Env.Random(), d.Env.Now()+maxBarrierTime
	for _, n := range d.local().Nodes {
		if n.ID != d.Self.ID && (only == 0 || n.ID == only) {
			b.awaited = append(b.awaited, n.ID)
		}
	}
	d.layouts.barriers.own = append(d.layouts.barriers.own, b)
	d.tickBarriers(d.Env.Now())
}

func (d *Directory) tickBarriers(now time.Duration) {
	all := &d.layouts.barriers
	all.own = slices.DeleteFunc(all.own, func(b *barrier) bool {
		if b.awaited = slices.DeleteFunc(b.awaited, func(id topology.NodeID) bool { return !d.up(id) }); len(b.awaited) == 0 || now >= b.endAt {
			b.done(b.report)
			return true
		}
		if now >= b.askAt {
			b.askAt = now + pingInterval
			for _, id := range b.awaited {
				d.Env.Send(id, &Barrier{ID: b.id, Drained: topology.Drained{Redirects: b.requests}, Notice: b.notice})
			}
		}
		return false
	})
}

func (d *Directory) onBarrier(from topology.NodeID, m *Barrier) {
	all := &d.layouts.barriers
	if m.Notice {
		if clients := d.layouts.clients; clients != nil {
			for _, r := range m.Redirects {
				clients.Note(r)
			}
		}
		d.Env.Send(from, &Barrier{ID: m.ID, Answer: true})
	} else if !m.Answer {
		if clients := d.layouts.clients; clients != nil {
			for _, r := range m.Redirects {
				clients.Advance(r)
			}
		}
		all.askers = append(all.askers, asker{from, m.ID})
		d.drain()
	} else if i := slices.IndexFunc(all.own, func(b *barrier) bool { return b.id == m.ID }); i >= 0 {
		b := all.own[i]
		b.awaited = slices.DeleteFunc(b.awaited, func(id topology.NodeID) bool { return id == from })
		b.report = topology.Drained{Redirects: append(b.report.Redirects, m.Redirects...), Redirecting: b.report.Redirecting || m.Redirecting}
		d.tickBarriers(d.Env.Now())
	}
}

func (d *Directory) drain() {
	all, clients := &d.layouts.barriers, d.layouts.clients
	if d.Env.Now() < all.nextAt || len(all.askers) == 0 {
		return
	}
	askers, report := all.askers, topology.Drained{}
	all.askers, all.nextAt = nil, d.Env.Now()+drainInterval
	d.Env.Background(func() {
		if clients != nil {
			report = clients.Drain()
			report.Redirects = clip(report.Redirects)
		}
	}, func() {
		for _, a := range askers {
			d.Env.Send(a.node, &Barrier{ID: a.id, Answer: true, Drained: report})
		}
		all.nextAt = 0
		d.drain()
	})
}
