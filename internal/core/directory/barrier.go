package directory

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// A Barrier asks a former primary to answer once the requests that it has got for other nodes' slots have ended.
// A client that has not awaited those may be sending later ones to the node that asks.
type Barrier struct {
	ID     uint64
	Answer bool
	// Redirecting is in an answer: see Clients.Drain.
	Redirecting bool
}

// Code implements wire.Value.
func (m *Barrier) Code(c *wire.Codec) {
	wire.Int(c, &m.ID)
	c.Bool(&m.Answer)
	c.Bool(&m.Redirecting)
}

// maxBarrierTime is for a node that is up, but cut off from this one. Its calls cannot get here either, and have expired by then.
const maxBarrierTime = 6 * time.Second

type barriers struct {
	own []*barrier
	// askers are waiting for the next drain, as one that is under way began too early for them.
	askers   []asker
	draining bool
}

type barrier struct {
	id           uint64
	awaited      []topology.NodeID
	askAt, endAt time.Duration
	redirecting  bool
	done         func(redirecting bool)
}

type asker struct {
	node topology.NodeID
	id   uint64
}

// AwaitFormers calls done once each node that had one of this node's shards before it has drained, or is down.
func (d *Directory) AwaitFormers(done func(redirecting bool)) {
	b := &barrier{id: d.Env.Random(), endAt: d.Env.Now() + maxBarrierTime, done: done}
	for shard, p := range d.table.primaries {
		former := p.Former
		if p.Node != d.Self.ID {
			if d.Leader(topology.Shard(shard)) != d.Self.ID {
				continue
			}
			former = p.Node // which may have given it up, with the news still on its way
		}
		if !slices.Contains(b.awaited, former) {
			b.awaited = append(b.awaited, former)
		}
	}
	d.layouts.barriers.own = append(d.layouts.barriers.own, b)
	d.tickBarriers(d.Env.Now())
}

func (d *Directory) tickBarriers(now time.Duration) {
	all := &d.layouts.barriers
	all.own = slices.DeleteFunc(all.own, func(b *barrier) bool {
		if b.awaited = slices.DeleteFunc(b.awaited, func(id topology.NodeID) bool { return !d.up(id) }); len(b.awaited) == 0 || now >= b.endAt {
			b.done(b.redirecting)
			return true
		}
		if now >= b.askAt {
			b.askAt = now + pingInterval
			for _, id := range b.awaited {
				d.Env.Send(id, &Barrier{ID: b.id})
			}
		}
		return false
	})
}

func (d *Directory) onBarrier(from topology.NodeID, m *Barrier) {
	all := &d.layouts.barriers
	if !m.Answer {
		all.askers = append(all.askers, asker{from, m.ID})
		d.drain()
	} else if i := slices.IndexFunc(all.own, func(b *barrier) bool { return b.id == m.ID }); i >= 0 {
		b := all.own[i]
		b.awaited = slices.DeleteFunc(b.awaited, func(id topology.NodeID) bool { return id == from })
		b.redirecting = b.redirecting || m.Redirecting
		d.tickBarriers(d.Env.Now())
	}
}

func (d *Directory) drain() {
	all, clients := &d.layouts.barriers, d.layouts.clients
	if all.draining || len(all.askers) == 0 {
		return
	}
	askers, redirecting := all.askers, false
	all.askers, all.draining = nil, true
	d.Env.Background(func() { redirecting = clients != nil && clients.Drain() }, func() {
		for _, a := range askers {
			d.Env.Send(a.node, &Barrier{ID: a.id, Answer: true, Redirecting: redirecting})
		}
		all.draining = false
		d.drain()
	})
}
