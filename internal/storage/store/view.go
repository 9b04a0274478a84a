package store

import (
	"bytes"

	"github.com/tidwall/btree"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/lsm"
)

// A view is a slot's content at one moment, in order. Reading it takes no lock.
//
// Its base must be pinned after its memtables were captured, and before the
// slot's next freeze. The base then holds either none of the frozen memtable
// or all of it, and nothing newer.
type view struct {
	slot           topology.Slot
	active, frozen memtable
	base           *pinnedBank // nil if the slot is vacant
	dead           int         // deleted keys that scans have passed over
	dropped        dropSet     // by the memtables, if scans may come upon those members
}

// capture starts a view of the slot, whose lock the caller holds. Its records are valid until it is released.
func (s *slot) capture() view {
	return view{slot: s.number, active: s.active.clone(), frozen: s.frozen.clone()}
}

// releaseView needs the lock too.
func (s *slot) releaseView(v *view) {
	s.releaseClone(&v.active)
	s.releaseClone(&v.frozen)
}

// bounds select the names of one space from lower up to, but not including,
// upper.
type bounds struct {
	lower, upper record
	// heads will do for the values of History, which spares reading them.
	heads bool
}

// newBounds takes a nil key as no bound.
func newBounds(memory *slab, space Space, from, to []byte) bounds {
	if to == nil {
		return bounds{lower: memory.bound(space, from), upper: memory.bound(space+1, nil)}
	}
	return bounds{lower: memory.bound(space, from), upper: memory.bound(space, to)}
}

func (b bounds) contains(r record) bool {
	return compareRecords(r, b.lower) >= 0 && compareRecords(r, b.upper) < 0
}

// A cursor returns one layer's records within some bounds, and then nil.
type cursor func() record

// scan visits the newest record of each name within bounds, deletions included,
// until visit returns false. The layer top, if given, is the newest of all.
// It stops at an error, so what it has visited by then has no name missing.
func (v *view) scan(b bounds, top cursor, memory *slab, visit func(record) bool) error {
	if compareRecords(b.lower, b.upper) >= 0 {
		return nil
	}
	layers := make([]cursor, 0, 4)
	if top != nil {
		layers = append(layers, top)
	}
	for _, m := range [...]*memtable{&v.active, &v.frozen} {
		if tree := m.sort(b.lower.space()); tree != nil {
			layers = append(layers, treeCursor(tree, b))
		}
	}
	if v.base == nil {
		merge(layers, v.dropped, visit)
		return nil
	}
	it, err := v.base.iterate(lsm.Span{Start: appendKey(nil, v.slot, b.lower.name()), End: appendKey(nil, v.slot, b.upper.name())})
	if err != nil {
		return err
	}
	merge(append(layers, baseCursor(it, b, memory)), v.dropped, func(r record) bool { return it.err == nil && visit(r) })
	v.dead += it.Hidden()
	return it.Close()
}

// merge visits the layers' names in order. The first layer to have one wins, and if that is an overlay
// the last is the base. One that is dropped stays an overlay, as the base may already be without it.
func merge(layers []cursor, dropped dropSet, visit func(record) bool) {
	heads := make([]record, len(layers), 4)
	for i, next := range layers {
		heads[i] = next()
	}
	for {
		var first record
		for _, head := range heads {
			if head != nil && (first == nil || compareRecords(head, first) < 0) {
				first = head
			}
		}
		if first.isOverlay() && !dropped.covers(first.name()) {
			base := heads[len(heads)-1]
			if base != nil && compareRecords(base, first) != 0 {
				base = nil
			}
			first = first.over(base)
		}
		if first == nil || !visit(first) {
			return
		}
		for i, head := range heads {
			if head != nil && bytes.Equal(head.name(), first.name()) {
				heads[i] = layers[i]()
			}
		}
	}
}

func treeCursor(tree *btree.BTreeG[record], b bounds) cursor {
	next := walk(tree, b.lower)
	return func() record {
		if r, ok := next(); ok && b.contains(r) {
			return r
		}
		return nil
	}
}

// walk returns a function that yields a tree's items from lower on.
func walk[T any](tree *btree.BTreeG[T], lower T) func() (T, bool) {
	it, started := tree.Iter(), false
	return func() (item T, ok bool) {
		if started {
			ok = it.Next()
		} else {
			ok, started = it.Seek(lower), true
		}
		return it.Item(), ok
	}
}

// baseCursor copies what it returns, since the iterator reuses its memory. An
// error ends it early, and is left in the iterator's err.
func baseCursor(it *bankIterator, b bounds, memory *slab) cursor {
	move, then := it.First, it.Next
	return func() record {
		if !move() {
			it.err = it.Error()
			return nil
		}
		move = then
		name := it.Key()[slotKeyBytes:]
		if b.heads {
			if _, of, ok := it.pointer(); ok {
				return memory.record(opPut, History, name[1:], []byte{of.Head})
			}
			return nil
		}
		value, err := it.ValueAndErr()
		if it.err = err; err != nil {
			return nil
		}
		return memory.record(opPut, Space(name[0]), name[1:], value)
	}
}
