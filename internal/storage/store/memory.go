package store

import (
	"bytes"
	"context"
	"sync"

	"github.com/tidwall/btree"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// memoryLimitBytes is small, so that tests exercise eviction too.
const memoryLimitBytes = 256 << 10

// NewMemory returns an empty store whose checkpoints go to memory. It starts no
// goroutine, and reads no clock.
func NewMemory() *Store { return NewMemoryWithCache(memoryLimitBytes) }

// NewMemoryWithCache is NewMemory with a limit on what counts as in memory.
func NewMemoryWithCache(limitBytes int64) *Store {
	tree := newTree(func(a, b pair) int { return bytes.Compare(a.key, b.key) })
	return newStore(&memoryBase{tree: tree}, limitBytes)
}

// Reopen returns what a store from NewMemory would hold after a crash: an
// independent copy of what its checkpoints wrote.
func (s *Store) Reopen() *Store {
	return newStore(s.base.(*memoryBase).copy(), s.budget.limitBytes)
}

type pair struct{ key, value []byte }

// A memoryBase is a base in a copy-on-write tree. A private copy of one also
// serves as its pinned view and as its batch.
type memoryBase struct {
	mu   sync.Mutex
	tree *btree.BTreeG[pair]
}

func (m *memoryBase) copy() *memoryBase {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &memoryBase{tree: m.tree.Copy()}
}

func (m *memoryBase) get(key []byte, found func(value []byte)) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p, ok := m.tree.Get(pair{key: key}); ok {
		found(p.value)
	}
	return nil
}

func (m *memoryBase) quick() bool { return true }

func (m *memoryBase) newSpell() func() { return func() {} }

func (m *memoryBase) size(within span) (bytes int64, err error) {
	it := memoryIterator{iter: m.copy().tree.Iter(), within: within}
	for ok := it.First(); ok; ok = it.Next() {
		bytes += int64(len(it.Key()) + len(it.iter.Item().value))
	}
	return bytes, nil
}

func (m *memoryBase) pin(span) (pinned, error) { return m.copy(), nil }

func (m *memoryBase) write(erase *span, fill func(batch) error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	next := &memoryBase{tree: m.tree.Copy()}
	if erase != nil {
		next.empty(*erase)
	}
	if err := fill(next); err != nil {
		return err
	}
	m.tree = next.tree
	return nil
}

func (m *memoryBase) merge(context.Context, span) error { return nil }

// Memory suffers no damage, and so needs no witness.
func (m *memoryBase) witness(topology.Slot, uint64) error     { return nil }
func (m *memoryBase) witnessed(topology.Slot) (uint64, error) { return 0, nil }

func (m *memoryBase) close() error { return nil }

func (m *memoryBase) Set(key, value []byte) error {
	m.tree.Set(pair{bytes.Clone(key), bytes.Clone(value)})
	return nil
}

func (m *memoryBase) Delete(key []byte) error {
	m.tree.Delete(pair{key: key})
	return nil
}

func (m *memoryBase) DeleteRange(start, end []byte) error {
	m.empty(span{start, end})
	return nil
}

func (m *memoryBase) empty(within span) {
	doomed := memoryIterator{iter: m.tree.Copy().Iter(), within: within}
	for ok := doomed.First(); ok; ok = doomed.Next() {
		m.tree.Delete(pair{key: doomed.Key()})
	}
}

func (m *memoryBase) iterate(within span) (iterator, error) {
	return &memoryIterator{iter: m.tree.Iter(), within: within}, nil
}

type memoryIterator struct {
	iter   btree.IterG[pair]
	within span
}

func (it *memoryIterator) First() bool { return it.iter.Seek(pair{key: it.within.start}) && it.valid() }
func (it *memoryIterator) Last() bool {
	return seekBefore(&it.iter, pair{key: it.within.end}) && it.valid()
}
func (it *memoryIterator) Next() bool                   { return it.iter.Next() && it.valid() }
func (it *memoryIterator) Prev() bool                   { return it.iter.Prev() && it.valid() }
func (it *memoryIterator) Key() []byte                  { return it.iter.Item().key }
func (it *memoryIterator) ValueAndErr() ([]byte, error) { return it.iter.Item().value, nil }
func (it *memoryIterator) Close() error                 { return nil }

func (it *memoryIterator) valid() bool {
	return bytes.Compare(it.Key(), it.within.start) >= 0 && bytes.Compare(it.Key(), it.within.end) < 0
}
