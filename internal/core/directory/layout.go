package directory

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

const (
	// turnDelay is how long slot maps go on naming a node that has lost a lead. The transactions that are open
	// there get this long to end: some clients would send the rest of one to whichever node their map names.
	turnDelay = 700 * time.Millisecond
	// turnSpread is how much later than one node another may hear of a lead.
	turnSpread = 200 * time.Millisecond
	// TurnTime is how long a shard is Turning after its lead has moved.
	TurnTime = turnDelay + turnSpread
	// turnMemory is how long clients may take to follow a turn.
	turnMemory = time.Minute
)

// layouts works out the region's layout whenever the record, the table or the time has changed it.
type layouts struct {
	published atomic.Pointer[topology.Layout]
	primaries []primary // by shard

	// The latest was made from these, and holds until reviewAt.
	record   *Record
	digest   uint64
	reviewAt time.Duration
}

// A primary is the node that slot maps name for a shard.
type primary struct {
	node topology.NodeID
	// yieldAt, unless 0, is when it gives way to the leader.
	yieldAt   time.Duration
	settledAt time.Duration
	turned    uint64 // see topology.ShardLayout
}

// Layout returns the region's latest layout. Any goroutine may call it.
func (d *Directory) Layout() *topology.Layout { return d.layouts.published.Load() }

func (d *Directory) tickLayout(now time.Duration) {
	l := &d.layouts
	if l.record == d.local() && l.digest == d.table.digest && now < l.reviewAt {
		return
	}
	l.record, l.digest, l.reviewAt = d.local(), d.table.digest, math.MaxInt64
	old := cmp.Or(d.Layout(), new(topology.Layout))
	if l.primaries == nil {
		l.primaries = make([]primary, d.Cluster.Shards)
	}
	next := &topology.Layout{Serial: old.Serial + 1, Direct: d.direct(), Shards: make([]topology.ShardLayout, len(l.primaries))}
	for shard := range l.primaries {
		p := &l.primaries[shard]
		next.Shards[shard] = d.layOut(topology.Shard(shard), p, next.Serial, now)
		if p.yieldAt != 0 {
			l.reviewAt = min(l.reviewAt, p.yieldAt)
		} else if now < p.settledAt {
			l.reviewAt = min(l.reviewAt, p.settledAt)
		} else if p.turned != 0 {
			l.reviewAt = min(l.reviewAt, p.settledAt+turnMemory)
		}
	}
	if next.Direct != old.Direct || !slices.Equal(next.Shards, old.Shards) {
		l.published.Store(next)
	}
}

func (d *Directory) layOut(shard topology.Shard, p *primary, serial uint64, now time.Duration) topology.ShardLayout {
	leader, phase := d.Leader(shard), topology.Settled
	switch {
	case !d.up(leader):
		if !d.up(p.node) {
			p.node = d.standIn(shard)
		}
		named := p.node
		if leader == 0 { // so this process has yet to hear anything, and others' maps do not name its guess
			p.node = 0
		}
		*p = primary{node: p.node}
		return topology.ShardLayout{Leader: d.anyKeyPort(named), Primary: d.clusterPort(named), Phase: topology.Leaderless}
	case p.node == leader:
		p.yieldAt = 0
	case !d.up(p.node) || p.yieldAt != 0 && now >= p.yieldAt:
		p.node, p.yieldAt, p.settledAt = leader, 0, now+turnSpread
	case p.yieldAt == 0:
		p.yieldAt, p.turned = now+turnDelay, serial
	}
	if p.yieldAt != 0 || now < p.settledAt {
		phase = topology.Turning
	} else if now >= p.settledAt+turnMemory {
		p.turned = 0
	}
	return topology.ShardLayout{Leader: d.anyKeyPort(leader), Primary: d.clusterPort(p.node), Phase: phase, Turned: p.turned}
}

func (d *Directory) up(id topology.NodeID) bool { return d.local().node(id) != nil && !d.Down(id) }

// standIn returns a node that can pass on a shard's calls, or zero. All who know the same nodes to be down pick the same.
func (d *Directory) standIn(shard topology.Shard) topology.NodeID {
	r := d.local()
	holders := r.Cells[shard].Holders()
	if i := slices.IndexFunc(holders, d.up); i >= 0 {
		return holders[i]
	}
	for i := range r.Nodes {
		if n := &r.Nodes[(int(shard)+i)%len(r.Nodes)]; n.Active && !d.Down(n.ID) {
			return n.ID
		}
	}
	return 0
}

func (d *Directory) anyKeyPort(id topology.NodeID) topology.Endpoint {
	n, _ := d.Lookup(id)
	return topology.Endpoint{Node: id, Addr: n.ClientAddr}
}

func (d *Directory) clusterPort(id topology.NodeID) topology.Endpoint {
	n, _ := d.Lookup(id)
	return topology.Endpoint{Node: id, Addr: n.ClusterAddr}
}

// direct reports whether each node that may lead has announced a cluster port, which this process's file does not deny.
func (d *Directory) direct() bool {
	r := d.local()
	return !slices.ContainsFunc(r.Nodes, func(n Node) bool {
		return (n.ClusterAddr == "" || d.clusterPort(n.ID).Addr == "") && (n.Active || r.Places(n.ID))
	})
}

// announcement returns this node as a record in the cluster's format can describe it.
func (d *Directory) announcement() topology.Node {
	self := d.Self
	if d.Format.Version() < clusterPortsSince {
		self.ClusterAddr = ""
	}
	return self
}
