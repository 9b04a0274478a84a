package directory

import (
	"maps"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// Some clients send each step of a transaction to whichever node their slot map names just then, so a map must not
// change under an open WATCH. Only the node that took it knows of it. So it is a shard's primary that gives the shard
// to its leader, and it keeps each watched slot until that is watched no more. Only one that is down is replaced unasked.

// Clients are those of this node's cluster port.
type Clients interface {
	// WithWatches calls a function, and lets no WATCH begin until that has returned.
	WithWatches(func(watched func(topology.Slot) bool))
	// HasWatchers reports whether any slot has ever been watched.
	HasWatchers() bool
	// Advance puts a redirect in a state, if it is this node's and may take that.
	Advance(topology.Redirect)
	// Note takes a copy of another node's redirect.
	Note(topology.Redirect)
	// Drain blocks until the requests that had arrived for other nodes' slots have ended.
	Drain() topology.Drained
}

// Serve makes the node's clients known.
func (d *Directory) Serve(clients Clients) { d.layouts.clients = clients }

// A Primary says which node the slot maps name for a shard.
type Primary struct {
	Shard  topology.Shard
	Serial uint64
	Node   topology.NodeID
}

// Code implements wire.Value.
func (p *Primary) Code(c *wire.Codec) {
	wire.Int(c, &p.Shard)
	wire.Int(c, &p.Serial)
	wire.Int(c, &p.Node)
}

// Kept says which slots a node has kept of the shards that it gave up. It must not be changed.
type Kept struct {
	Node   topology.NodeID
	Serial uint64
	// Health is the serial of the node's. Once that has been down, others have taken its slots.
	Health uint64
	Slots  []topology.Slot
	// Watchers says that its clients use WATCH, and so may lose one with it.
	Watchers bool
}

// Code implements wire.Value.
func (k *Kept) Code(c *wire.Codec) {
	wire.Int(c, &k.Node)
	wire.Int(c, &k.Serial)
	wire.Int(c, &k.Health)
	wire.Ints(c, &k.Slots, topology.Slots)
	c.Bool(&k.Watchers)
	c.Require(!slices.ContainsFunc(k.Slots, func(s topology.Slot) bool { return s >= topology.Slots }))
}

func (t *table) notePrimary(p Primary) {
	if int(p.Shard) >= len(t.primaries) {
		return
	}
	if old := &t.primaries[p.Shard]; t.replaces(rankOf(p.Serial, &p), rankOf(old.Serial, old)) {
		*old, t.news.Primaries = p, append(t.news.Primaries, p)
	}
}

func (t *table) noteKept(k Kept) {
	if old := t.kept[k.Node]; t.replaces(rankOf(k.Serial, &k), rankOf(old.Serial, &old)) {
		t.kept[k.Node], t.news.Kept = k, append(t.news.Kept, k)
	}
}

func (d *Directory) keptBy(id topology.NodeID) []topology.Slot {
	if k := d.table.kept[id]; len(k.Slots) > 0 && k.Health == d.table.health[id].Serial && d.up(id) {
		return k.Slots
	}
	return nil
}

// hasWatchers is for format 7, in which nodes tell of only some libraries' WATCHes. It goes with Kept.Watchers and Orphaned.
func (d *Directory) hasWatchers() bool {
	return d.Format.Version() < watchesByCellSince && d.layouts.clients != nil && d.layouts.clients.HasWatchers()
}

// failedWatchers returns the nodes with watchers that have been taken for down since the last call.
func (d *Directory) failedWatchers() map[topology.NodeID]bool {
	failed, outages := make(map[topology.NodeID]bool), make(map[topology.NodeID]uint64)
	for id, k := range d.table.kept {
		if k.Watchers {
			outages[id] = (d.table.health[id].Serial + 1) / 2
			before, known := d.layouts.outages[id]
			failed[id] = known && outages[id] > before
		}
	}
	d.layouts.outages = outages
	return failed
}

// keepers returns the node that has each kept slot, by shard.
func (d *Directory) keepers() map[topology.Shard]map[topology.Slot]topology.Endpoint {
	all := make(map[topology.Shard]map[topology.Slot]topology.Endpoint)
	for _, id := range slices.Sorted(maps.Keys(d.table.kept)) {
		for _, slot := range d.keptBy(id) {
			shard := d.Cluster.ShardOf(slot)
			if all[shard] == nil {
				all[shard] = make(map[topology.Slot]topology.Endpoint)
			}
			all[shard][slot] = d.clusterPort(id)
		}
	}
	return all
}

// primary returns the node that maps name for a shard: the one that has it, or else the one that is to take it.
func (d *Directory) primary(shard topology.Shard) topology.NodeID {
	if named := d.table.primaries[shard].Node; d.up(named) {
		return named
	} else if parent := d.Cluster.ParentOf(shard); named == 0 && parent != shard { // whose primary has the watches of a new shard's slots
		return d.primary(parent)
	}
	if leader := d.Leader(shard); d.up(leader) {
		return leader
	}
	return d.standIn(shard)
}

// takeAndYield takes the shards that fall to this node, gives up those that another leads, and lets go of slots that are no longer watched.
func (d *Directory) takeAndYield(watched func(topology.Slot) bool) {
	if !d.direct() {
		return
	}
	self, t := d.Self.ID, &d.table
	kept := slices.DeleteFunc(slices.Clone(d.keptBy(self)), func(s topology.Slot) bool { return !watched(s) })
	for shard := range topology.Shard(len(t.primaries)) {
		known, leader := t.primaries[shard], d.Leader(shard)
		slots, open := d.Cluster.Map().SlotsOf(shard)
		switch {
		case !open || leader == 0 || d.primary(shard) != self: // without a leader's name, it has yet to hear anything
		case known.Node != self:
			t.notePrimary(Primary{Shard: shard, Serial: known.Serial + 1, Node: self})
		case leader != self && d.up(leader):
			for ; slots.First < slots.End; slots.First++ {
				if watched(slots.First) {
					kept = append(kept, slots.First)
				}
			}
			t.notePrimary(Primary{Shard: shard, Serial: known.Serial + 1, Node: leader})
		}
	}
	slices.Sort(kept)
	if kept = slices.Compact(kept); !slices.Equal(kept, d.keptBy(self)) || d.hasWatchers() != t.kept[self].Watchers {
		t.noteKept(Kept{Node: self, Serial: t.kept[self].Serial + 1, Health: t.health[self].Serial, Slots: kept, Watchers: d.hasWatchers()})
	}
}
