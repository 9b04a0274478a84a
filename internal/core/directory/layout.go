package directory

import (
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// TurnTime is how much later than one node another may hear of a primary. A shard is Turning for that long.
const TurnTime = 200 * time.Millisecond

// orphanTime is how long after its node has failed a transaction may still come to its EXEC. Valkey Cluster takes as
// long to give up on a node. Without a limit, every new connection would be refused one.
const orphanTime = 15 * time.Second

// layouts works out the region's layout whenever the record, the table or the time has changed it.
type layouts struct {
	published      atomic.Pointer[topology.Layout]
	settledAt      []time.Duration // by shard
	orphanedUntil  []time.Duration // likewise
	anyOrphanUntil time.Duration
	listedUntil    map[topology.NodeID]time.Duration
	outages        map[topology.NodeID]uint64 // of each node with watchers
	clients        Clients                    // nil until the node has any
	barriers       barriers

	// The latest was made from these, and holds until reviewAt.
	record   *Record
	digest   uint64
	reviewAt time.Duration
}

// Layout returns the region's latest layout. Any goroutine may call it.
func (d *Directory) Layout() *topology.Layout { return d.layouts.published.Load() }

func (d *Directory) tickLayout(now time.Duration) {
	d.tickBarriers(now)
	d.tickWatches()
	l := &d.layouts
	current := func() bool {
		return l.record == d.local() && l.digest == d.table.digest && now < l.reviewAt
	}
	if current() && d.keptBy(d.Self.ID) == nil && d.hasWatchers() == d.table.kept[d.Self.ID].Watchers {
		return
	}
	review := func(watched func(topology.Slot) bool) {
		if d.takeAndYield(watched); !current() {
			d.publishLayout(now)
		}
	}
	if l.clients == nil {
		review(func(topology.Slot) bool { return false })
	} else {
		l.clients.WithWatches(review)
	}
}

func (d *Directory) publishLayout(now time.Duration) {
	l := &d.layouts
	l.record, l.digest, l.reviewAt = d.local(), d.table.digest, math.MaxInt64
	old := d.Layout()
	if old == nil {
		old, l.settledAt = &topology.Layout{Shards: make([]topology.ShardLayout, d.Cluster.MaxShards())}, make([]time.Duration, d.Cluster.MaxShards())
		l.orphanedUntil = make([]time.Duration, d.Cluster.MaxShards())
	}
	failed := d.failedWatchers()
	next, keepers := &topology.Layout{Serial: old.Serial + 1, Direct: d.direct()}, d.keepers()
	self := l.record.node(d.Self.ID)
	next.Running, next.Drained = d.running(now), (self == nil || !self.Active) && !l.record.Places(d.Self.ID)
	for _, n := range l.record.Nodes {
		if port := d.anyKeyPort(n.ID); port.Addr != "" {
			next.AnyKeyPorts = append(next.AnyKeyPorts, port)
		}
	}
	orphaned := old.Orphaned
	if slices.Contains(slices.Collect(maps.Values(failed)), true) {
		orphaned, l.anyOrphanUntil = next.Serial, now+orphanTime
	}
	if now < l.anyOrphanUntil {
		next.Orphaned, l.reviewAt = orphaned, min(l.reviewAt, l.anyOrphanUntil)
	}
	for i, was := range old.Shards {
		shard := topology.Shard(i)
		if holder := d.Cluster.ShardOf(d.Cluster.SlotsOf(shard).First); holder != shard { // it has no slots yet
			next.Shards = append(next.Shards, next.Shards[holder])
			l.settledAt[shard], l.orphanedUntil[shard] = l.settledAt[holder], l.orphanedUntil[holder]
			continue
		}
		leader, primary := d.Leader(shard), d.primary(shard)
		s := topology.ShardLayout{Leader: d.anyKeyPort(leader), Primary: d.clusterPort(primary), Kept: keepers[shard], Phase: topology.Settled, Turned: was.Turned, Gained: was.Gained}
		if s.Primary != was.Primary && primary == d.Self.ID {
			s.Gained = next.Serial
		}
		if s.Primary != was.Primary || !maps.Equal(s.Kept, was.Kept) {
			s.Turned, l.settledAt[shard] = next.Serial, now+TurnTime
		}
		if slices.ContainsFunc(append(slices.Collect(maps.Values(was.Kept)), was.Primary), func(e topology.Endpoint) bool { return failed[e.Node] }) {
			was.Orphaned, l.orphanedUntil[shard] = next.Serial, now+orphanTime
		}
		if now < l.orphanedUntil[shard] {
			s.Orphaned, l.reviewAt = was.Orphaned, min(l.reviewAt, l.orphanedUntil[shard])
		}
		if !d.up(leader) {
			s.Leader, s.Phase = d.anyKeyPort(primary), topology.Leaderless
		} else if primary != leader {
			s.Phase = topology.Turning
		}
		if now < l.settledAt[shard] {
			s.Phase, l.reviewAt = topology.Turning, min(l.reviewAt, l.settledAt[shard])
		}
		next.Shards = append(next.Shards, s)
	}
	if old.Serial == 0 || !next.Equal(old) {
		l.published.Store(next)
	}
}

// running returns those of the next layout.
func (d *Directory) running(now time.Duration) (ports []topology.Endpoint) {
	l, listedUntil := &d.layouts, make(map[topology.NodeID]time.Duration)
	for _, n := range l.record.Nodes {
		until := time.Duration(math.MaxInt64)
		if d.Down(n.ID) {
			until = min(l.listedUntil[n.ID], now+orphanTime)
		}
		if port := d.clusterPort(n.ID); port.Addr != "" && now < until {
			ports, listedUntil[n.ID], l.reviewAt = append(ports, port), until, min(l.reviewAt, until)
		}
	}
	l.listedUntil = listedUntil
	return ports
}

func (d *Directory) up(id topology.NodeID) bool { return d.local().node(id) != nil && !d.Down(id) }

// standIn returns a node that can pass on a shard's calls, or zero. All who have the same file, and know the same nodes
// to be down, pick the same. Nodes in the file come first: in a copy of a cluster, any other is the original's.
func (d *Directory) standIn(shard topology.Shard) topology.NodeID {
	if id := d.standInAmong(shard, func(id topology.NodeID) bool { return d.filed[id] && d.up(id) }); id != 0 {
		return id
	}
	return d.standInAmong(shard, d.up)
}

func (d *Directory) standInAmong(shard topology.Shard, fit func(topology.NodeID) bool) topology.NodeID {
	r := d.local()
	holders := r.Cell(shard).Holders()
	if i := slices.IndexFunc(holders, fit); i >= 0 {
		return holders[i]
	}
	for i := range r.Nodes {
		if n := &r.Nodes[(int(shard)+i)%len(r.Nodes)]; n.Active && fit(n.ID) {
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
