package directory

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/group"
)

// A table holds what changes too fast for a record: who leads each of the
// region's cells, which nodes are down, and which the slot maps name. No promise depends on it.
//
// A fact gives way to one with a higher serial, so tables agree whatever the
// order in which facts arrive. A node that sees a false one about itself
// outbids it.
type table struct {
	leads     []Lead    // by shard
	primaries []Primary // by shard
	kept      map[topology.NodeID]Kept
	health    map[topology.NodeID]Health
	changedAt map[topology.NodeID]time.Duration // when each node's health was noted
	digest    uint64                            // of all facts
	news      News                              // not yet passed on
	// down is a copy of who is, for other goroutines.
	down atomic.Pointer[map[topology.NodeID]bool]
}

// A Lead says who leads a cell.
type Lead struct {
	Shard   topology.Shard
	Serial  uint64
	Leader  topology.NodeID
	Members group.Members
}

// Code implements wire.Value.
func (l *Lead) Code(c *wire.Codec) {
	wire.Int(c, &l.Shard)
	wire.Int(c, &l.Serial)
	wire.Int(c, &l.Leader)
	l.Members.Code(c)
}

// Health says whether a node answers.
type Health struct {
	Node   topology.NodeID
	Serial uint64
	Down   bool
}

// Code implements wire.Value.
func (h *Health) Code(c *wire.Codec) {
	wire.Int(c, &h.Node)
	wire.Int(c, &h.Serial)
	c.Bool(&h.Down)
}

func newTable(shards int) table {
	return table{
		leads: make([]Lead, shards), primaries: make([]Primary, shards), kept: make(map[topology.NodeID]Kept),
		health: make(map[topology.NodeID]Health), changedAt: make(map[topology.NodeID]time.Duration),
	}
}

// rank orders the facts about one subject. The zero rank is no fact.
type rank struct {
	serial uint64
	// Of two leads that differ only in their members, the one with the later members wins.
	leader  topology.NodeID
	members group.Rank
	hash    uint64
}

func (r rank) before(s rank) bool {
	if order := cmp.Or(cmp.Compare(r.serial, s.serial), cmp.Compare(r.leader, s.leader)); order != 0 {
		return order < 0
	}
	return r.members.Before(s.members) || r.members == s.members && r.hash < s.hash
}

func (l *Lead) rank() rank {
	r := rankOf(l.Serial, l)
	r.leader, r.members = l.Leader, l.Members.Rank()
	return r
}

func rankOf(serial uint64, fact wire.Value) rank {
	if serial == 0 {
		return rank{}
	}
	return rank{serial: serial, hash: xxhash.Sum64(wire.Append(nil, fact))}
}

// replaces reports whether one fact replaces another, and if so counts it instead.
func (t *table) replaces(next, old rank) bool {
	if !old.before(next) {
		return false
	}
	t.digest ^= next.hash ^ old.hash
	return true
}

func (t *table) noteLead(l Lead) {
	if int(l.Shard) >= len(t.leads) {
		return
	}
	if old := &t.leads[l.Shard]; t.replaces(l.rank(), old.rank()) {
		*old, t.news.Leads = l, append(t.news.Leads, l)
	}
}

func (t *table) noteHealth(h Health, now time.Duration) {
	if old := t.health[h.Node]; t.replaces(rankOf(h.Serial, &h), rankOf(old.Serial, &old)) {
		t.health[h.Node], t.changedAt[h.Node], t.news.Health = h, now, append(t.news.Health, h)
		down := make(map[topology.NodeID]bool)
		for id, known := range t.health {
			if known.Down {
				down[id] = true
			}
		}
		t.down.Store(&down)
	}
}

// declare outbids what the table says of a node, if that is wrong.
func (t *table) declare(id topology.NodeID, down bool, now time.Duration) {
	if old := t.health[id]; old.Down != down {
		t.noteHealth(Health{Node: id, Serial: old.Serial + 1, Down: down}, now)
	}
}

func (t *table) everything() News {
	all := News{Leads: slices.DeleteFunc(slices.Clone(t.leads), func(l Lead) bool { return l.Serial == 0 })}
	for _, id := range slices.Sorted(maps.Keys(t.health)) {
		all.Health = append(all.Health, t.health[id])
	}
	all.Primaries = slices.DeleteFunc(slices.Clone(t.primaries), func(p Primary) bool { return p.Serial == 0 })
	for _, id := range slices.Sorted(maps.Keys(t.kept)) {
		all.Kept = append(all.Kept, t.kept[id])
	}
	return all
}
