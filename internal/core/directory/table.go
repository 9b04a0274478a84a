package directory

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/split"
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
	changedAt map[topology.NodeID]time.Duration // when each node's health was noted, or its absence began
	digest    uint64                            // of all facts
	news      News                              // not yet passed on
	// absent is a copy of the health of those that are, for other goroutines.
	absent atomic.Pointer[map[topology.NodeID]Health]
}

// A Lead says who leads a cell.
type Lead struct {
	Shard   topology.Shard
	Serial  uint64
	Leader  topology.NodeID
	Members group.Members
	// Membership is what the cell has committed.
	Membership membership.Membership
	// Progress is that of a shard which a split has made.
	Progress split.Progress
}

// Code implements wire.Value.
func (l *Lead) Code(c *wire.Codec) {
	wire.Int(c, &l.Shard)
	wire.Int(c, &l.Serial)
	wire.Int(c, &l.Leader)
	l.Members.Code(c)
	if c.Since(regionsSince) {
		l.Membership.Code(c)
	}
	if c.Since(split.Since) {
		l.Progress.Code(c)
	}
}

// Health says whether a node answers.
type Health struct {
	Node   topology.NodeID
	Serial uint64
	Down   bool
	// Opening says that it answers, but has yet to open its replicas.
	Opening bool
}

// openingSince is the first format that has Health.Opening.
const openingSince wire.Version = 6

func (h Health) absent() bool { return h.Down || h.Opening }

// Code implements wire.Value.
func (h *Health) Code(c *wire.Codec) {
	wire.Int(c, &h.Node)
	wire.Int(c, &h.Serial)
	c.Bool(&h.Down)
	if c.Since(openingSince) {
		c.Bool(&h.Opening)
	}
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

func (h *Health) rank() rank {
	r := rankOf(h.Serial, h)
	if h.Opening { // which the oldest format leaves out
		r.hash++
	}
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
	if old := t.health[h.Node]; t.replaces(h.rank(), old.rank()) {
		t.health[h.Node], t.news.Health = h, append(t.news.Health, h)
		if !old.absent() || !h.absent() {
			t.changedAt[h.Node] = now
		}
		absent := make(map[topology.NodeID]Health)
		for id, known := range t.health {
			if known.absent() {
				absent[id] = known
			}
		}
		t.absent.Store(&absent)
	}
}

// absence returns the health of a node that is absent, or else nothing. Any goroutine may call it.
func (t *table) absence(id topology.NodeID) Health {
	if absent := t.absent.Load(); absent != nil {
		return (*absent)[id]
	}
	return Health{}
}

// declare outbids what the table says of a node, if that is wrong.
func (t *table) declare(h Health, now time.Duration) {
	if old := t.health[h.Node]; old.Down != h.Down || old.Opening != h.Opening {
		h.Serial = old.Serial + 1
		t.noteHealth(h, now)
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
