package lsm

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"github.com/tidwall/btree"

	"github.com/homestead-db/homestead/internal/storage/delta"
	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/upkeep"
)

type pair struct {
	key, value []byte
	spoiled    bool
}

var errSpoiled = fmt.Errorf("%w: a pair is spoiled", history.ErrDamaged)

// A Tree is a base in a copy-on-write tree. A private copy of one also
// serves as its pinned view and as its batch.
type Tree struct {
	mu   sync.Mutex
	tree *btree.BTreeG[pair]
}

// NewTree returns an empty one.
func NewTree() *Tree {
	less := func(a, b pair) bool { return bytes.Compare(a.key, b.key) < 0 }
	return &Tree{tree: btree.NewBTreeGOptions(less, btree.Options{Degree: 16, NoLocks: true})}
}

// Copy implements Base.
func (m *Tree) Copy() *Tree {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &Tree{tree: m.tree.Copy()}
}

// Get implements Base.
func (m *Tree) Get(key []byte, found func(value []byte)) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p, ok := m.tree.Get(pair{key: key}); p.spoiled {
		return errSpoiled
	} else if ok {
		found(p.value)
	}
	return nil
}

// Backlog implements Base.
func (m *Tree) Backlog() upkeep.Tables { return upkeep.Tables{} }

// Urgency implements Base.
func (m *Tree) Urgency() float64 { return 0 }

// Size implements Base.
func (m *Tree) Size(within Span) (bytes int64, err error) {
	it := memoryIterator{iter: m.Copy().tree.Iter(), within: within}
	for ok := it.First(); ok; ok = it.Next() {
		bytes += int64(len(it.Key()) + len(it.iter.Item().value))
	}
	return bytes, nil
}

// Pin implements Base.
func (m *Tree) Pin() (Pinned, error) { return m.Copy(), nil }

// Write holds no lock while it fills, which may take a slot's. Writes come one at a time.
func (m *Tree) Write(erase *Erasure, fill func(Batch) error) error {
	next := m.Copy()
	if erase != nil {
		next.empty(erase.Span)
	}
	if err := fill(next); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tree = next.tree
	return nil
}

// Compact implements Base.
func (m *Tree) Compact(context.Context, Span) error { return nil }

// Scrub implements Base.
func (m *Tree) Scrub(from []byte, left *int64) (next []byte, err error) {
	it := memoryIterator{iter: m.Copy().tree.Iter(), within: Span{from, SpanOfBanks(0, 1).End}}
	for more := it.First(); more && next == nil; more = it.Next() {
		if *left <= 0 {
			next = it.Key()
		} else {
			value, unread := it.ValueAndErr()
			if unread != nil && err == nil {
				err = &Damage{error: unread, Bank: bankOf(it.Key())}
			}
			*left -= int64(len(it.Key()) + len(value))
		}
	}
	return next, err
}

// Has implements Base.
func (m *Tree) Has(string) bool { return true }

// Unused implements Base.
func (m *Tree) Unused() ([]string, error) { return nil, nil }

// Link leaves the tree out, as nobody could open it.
func (m *Tree) Link(string) error { return nil }

// Close implements Base.
func (m *Tree) Close() error { return nil }

// Set implements Batch.
func (m *Tree) Set(key, value []byte) error {
	m.tree.Set(pair{key: bytes.Clone(key), value: bytes.Clone(value)})
	return nil
}

// Merge implements Batch.
func (m *Tree) Merge(key, d []byte) error {
	p, _ := m.tree.Get(pair{key: key})
	m.tree.Set(pair{key: bytes.Clone(key), value: delta.ResolveOrMark(p.value, d), spoiled: p.spoiled})
	return nil
}

// Delete implements Batch.
func (m *Tree) Delete(key []byte) error {
	m.tree.Delete(pair{key: key})
	return nil
}

// DeleteRange implements Batch.
func (m *Tree) DeleteRange(start, end []byte) error {
	m.empty(Span{start, end})
	return nil
}

func (m *Tree) empty(within Span) {
	doomed := memoryIterator{iter: m.tree.Copy().Iter(), within: within}
	for ok := doomed.First(); ok; ok = doomed.Next() {
		m.tree.Delete(pair{key: doomed.Key()})
	}
}

// Iterate implements Pinned.
func (m *Tree) Iterate(within Span) (Iterator, error) {
	return &memoryIterator{iter: m.tree.Iter(), within: within}, nil
}

type memoryIterator struct {
	iter   btree.IterG[pair]
	within Span
	err    error
}

func (it *memoryIterator) First() bool  { return it.iter.Seek(pair{key: it.within.Start}) && it.valid() }
func (it *memoryIterator) Next() bool   { return it.iter.Next() && it.valid() }
func (it *memoryIterator) Hidden() int  { return 0 }
func (it *memoryIterator) Key() []byte  { return it.iter.Item().key }
func (it *memoryIterator) Error() error { return it.err }
func (it *memoryIterator) Close() error { return it.err }

func (it *memoryIterator) SeekGE(key []byte) bool { return it.iter.Seek(pair{key: key}) && it.valid() }

func (it *memoryIterator) ValueAndErr() ([]byte, error) {
	if it.iter.Item().spoiled {
		it.err = errSpoiled
	}
	return it.iter.Item().value, it.err
}

func (it *memoryIterator) valid() bool {
	return bytes.Compare(it.Key(), it.within.Start) >= 0 && bytes.Compare(it.Key(), it.within.End) < 0
}

// Len returns the number of pairs.
func (m *Tree) Len() int { return m.tree.Len() }

// At returns one of them, by its place in their order.
func (m *Tree) At(i int) (key, value []byte) {
	p, _ := m.tree.GetAt(i)
	return p.key, p.value
}

// Spoil makes reads of one fail as damaged.
func (m *Tree) Spoil(i int) {
	p, _ := m.tree.GetAt(i)
	p.spoiled = true
	m.tree.Set(p)
}
