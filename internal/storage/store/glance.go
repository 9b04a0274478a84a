package store

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// A Glance looks in memory for a partition's header and one of its keys, as of one moment. It does
// for a plain read what a transaction would.
type Glance struct {
	// Known says that memory had the last word on both. Either is then nil only if it does not exist.
	// They never change.
	Known         bool
	Header, Value []byte

	slot              *slot
	name, key         []byte
	nameHash, keyHash entry
	found             entry // the first in the index with the key's hash
	wanted            bool  // or else it only warms the processor's cache
	locked            bool  // by this glance, and not by an earlier one of the batch
}

// Glances are taken together.
//
// One follows four pointers, each to memory that is likely to be cold: the slot, its index, its list
// of chunks, the record. So each step is taken for all before the next, and their waits overlap. That
// holds their slots for a few microseconds. It waits for none, and so needs no order among them.
type Glances struct {
	All   []Glance
	Batch prefetch.Batch // for the next step
}

// Add notes a key that is in Records or History, if anywhere.
func (gs *Glances) Add(sh *Shard, number topology.Slot, name, key []byte, wanted bool) {
	s := sh.slot(number)
	prefetch.Value(&gs.Batch, s.top())
	gs.All = append(gs.All, Glance{})
	g := &gs.All[len(gs.All)-1]
	g.slot, g.name, g.key, g.wanted = s, name, key, wanted
	g.nameHash, g.keyHash = hashName(Headers, name), hashName(Records, key)
}

// Reset lets go of all that was added and found.
func (gs *Glances) Reset() {
	clear(gs.All)
	gs.All = gs.All[:0]
}

// Take fills in the glances. Those of one slot see it at the same moment, or not at all.
func (gs *Glances) Take() {
	all, batch := gs.All, &gs.Batch
	batch.Load()
	for i := range all {
		if g := &all[i]; !gs.hold(i) {
			g.slot = nil
		} else if c := &g.slot.cache; len(c.entries) > 0 {
			prefetch.Value(batch, &c.entries[c.home(g.keyHash)])
			prefetch.Value(batch, &c.entries[c.home(g.nameHash)])
		}
	}
	batch.Load()
	for i := range all {
		if g := &all[i]; g.slot != nil {
			c := &g.slot.cache
			if g.found = c.first(g.keyHash); g.found != 0 {
				prefetch.Value(batch, &c.chunks[g.found.chunk()])
			}
		}
	}
	batch.Load()
	for i := range all {
		if g := &all[i]; g.found != 0 {
			r := g.slot.cache.at(g.found)
			batch.Bytes(r[:min(len(r), prefetch.LineBytes)])
		}
	}
	batch.Load()
	for i := range all {
		if g := &all[i]; g.slot != nil && g.wanted {
			g.take()
			batch.Bytes(g.Value[:min(len(g.Value), glanceAheadBytes)])
		}
	}
	for i := range all {
		if g := &all[i]; g.locked {
			g.slot.mu.Unlock()
		}
	}
	batch.Load()
}

// glanceAheadBytes of a value are loaded before it is copied out. The processor sees to the rest.
const glanceAheadBytes = 1 << 10

// hold reports whether the batch has a glance's slot.
func (gs *Glances) hold(i int) bool {
	g := &gs.All[i]
	if g.locked = g.slot.mu.TryLock(); g.locked {
		if g.slot.unindexed {
			g.slot.index()
		}
		return true
	}
	for j := i - 1; j >= 0; j-- {
		if gs.All[j].slot == g.slot {
			return true
		}
	}
	return false
}

func (g *Glance) take() {
	s := g.slot
	header, headerKnown := s.settled(g.nameHash, Headers, g.name)
	value, known := s.settled(g.keyHash, Records, g.key)
	if value == nil {
		old, oldKnown := s.settled(g.keyHash, History, g.key)
		if !oldKnown && known {
			listed, _ := s.listed(g.key, true)
			oldKnown = listed == absent && s.cache.getHashed(g.keyHash, History, g.key, false) == nil
		}
		value, known = old, old != nil || known && oldKnown
	}
	g.Header, g.Value, g.Known = header, value, headerKnown && known
}

// settled returns a name's value, if the cache is enough to tell.
func (s *slot) settled(hash entry, space Space, key []byte) (value []byte, known bool) {
	r := s.cache.getHashed(hash, space, key, true)
	if r == nil {
		return nil, s.complete.has(space)
	}
	value, known = r.stored()
	return value, known || r.operation() == opDelete
}
