package store

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// A PointLookup looks in memory for a partition's header and one of its keys, as of one moment. It does
// for a plain read what a transaction would.
type PointLookup struct {
	// Known says that memory had the last word on both. Either is then nil only if it does not exist.
	// They never change.
	Known         bool
	Header, Value []byte

	shard             *Bank
	number            topology.Slot
	slot              *slot // nil if it is in use
	name, key         []byte
	nameHash, keyHash entry
	wanted            bool // or else it only warms the processor's cache
	locked            bool // by this glance, and not by an earlier one of the batch
	unlisted          bool // the key is missing, unless its list has it
}

// Glances are taken together.
//
// One follows five pointers, each to memory that is likely to be cold: the slot's place, the slot, its index,
// its list of chunks, the record. So each step is taken for all before the next, and their waits overlap.
// That holds their slots for a few microseconds. It waits for none, and so needs no order among them.
type Glances struct {
	All    []PointLookup
	Batch  prefetch.Batch // for the next step
	trails []upcoming
}

// Add notes a key that is in Records or History, if anywhere.
func (gs *Glances) Add(sh *Bank, number topology.Slot, name, key []byte, wanted bool) {
	prefetch.Value(&gs.Batch, &sh.slots[number-sh.bounds.First])
	gs.All = append(gs.All, PointLookup{})
	g := &gs.All[len(gs.All)-1]
	g.shard, g.number, g.name, g.key, g.wanted = sh, number, name, key, wanted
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
		g := &all[i]
		g.slot = g.shard.slot(g.number)
		prefetch.Value(batch, g.slot.top())
	}
	batch.Load()
	for i := range all {
		if g := &all[i]; gs.hold(i) {
			gs.trails = append(gs.trails, upcoming{g.slot, g.keyHash}, upcoming{g.slot, g.nameHash})
		} else {
			g.slot = nil
		}
	}
	gs.follow()
	for i := range all {
		if g := &all[i]; g.slot != nil && g.wanted {
			g.take()
			if batch.Bytes(g.Value[:min(len(g.Value), glanceAheadBytes)]); g.unlisted {
				gs.trails = append(gs.trails, upcoming{g.slot, hashName(lists, groupOf(g.key))})
			}
		}
	}
	gs.follow()
	for i := range all {
		if g := &all[i]; g.unlisted {
			listed, _ := g.slot.listed(g.key, true)
			g.Known = listed == absent
		}
	}
	for i := range all {
		if g := &all[i]; g.locked {
			g.slot.mu.Unlock()
		}
	}
}

// follow loads the start of the record that each trail leads to, and forgets them.
func (gs *Glances) follow() {
	batch, found := &gs.Batch, gs.trails[:0]
	for _, t := range gs.trails {
		if c := &t.slot.cache; len(c.entries) > 0 {
			prefetch.Value(batch, &c.entries[c.home(t.hash)])
		}
	}
	batch.Load()
	for _, t := range gs.trails {
		if t.hash = t.slot.cache.first(t.hash); t.hash != 0 {
			found = append(found, t)
			prefetch.Value(batch, &t.slot.cache.chunks[t.hash.chunk()])
		}
	}
	batch.Load()
	for _, t := range found {
		r := t.slot.cache.at(t.hash)
		batch.Bytes(r[:min(len(r), prefetch.LineBytes)])
	}
	batch.Load()
	gs.trails = gs.trails[:0]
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

func (g *PointLookup) take() {
	s := g.slot
	header, headerKnown := s.settled(g.nameHash, Headers, g.name)
	value, known := s.settled(g.keyHash, Records, g.key)
	if value == nil {
		old, oldKnown := s.settled(g.keyHash, History, g.key) // which has no patches
		g.unlisted = headerKnown && known && !oldKnown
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
	return value, known && !Unfit(value) || r.operation() == opDelete
}
