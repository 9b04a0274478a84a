package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidwall/btree"

	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/upkeep"
)

// These are small, so that tests exercise eviction, compression and the turn of files too.
const (
	memoryLimitBytes = 256 << 10
	memoryFileBytes  = 16 << 10
)

// NewMemory returns an empty store whose history files are real but in memory, and which has
// a tree in place of Pebble. It starts no goroutine, and reads no clock.
func NewMemory() *Store { return NewMemoryWithCache(memoryLimitBytes) }

// NewMemoryWithCache is NewMemory with a limit on what counts as in memory.
func NewMemoryWithCache(limitBytes int64) *Store {
	return newMemory(memoryEngine{vfs.NewCrashableMem(), map[string]*memoryBase{}}, limitBytes)
}

func newMemory(e memoryEngine, limitBytes int64) *Store {
	o := Options{FS: e.fs, FileBytes: memoryFileBytes, Now: func() time.Time { return time.Time{} }}
	o.setDefaults()
	s := newStore("/", o, limitBytes)
	s.engine, s.pace.Instant = e, true
	return s
}

// Reopen returns what a store from NewMemory would hold after a loss of power: an
// independent copy of what its checkpoints wrote.
func (s *Store) Reopen() *Store {
	e, bases := s.engine.(memoryEngine), map[string]*memoryBase{}
	for dir, b := range e.bases {
		bases[dir] = b.copy()
	}
	return newMemory(memoryEngine{e.fs.CrashClone(vfs.CrashCloneCfg{}), bases}, s.budget.limitBytes)
}

// Spoil damages something that a store from NewMemory has on disk, if there is anything:
// a bit of a history file, or a pair in a base, which may be its stamp.
func (s *Store) Spoil(choice uint64) bool {
	bases := s.engine.(memoryEngine).bases
	dirs := slices.DeleteFunc(slices.Sorted(maps.Keys(bases)), func(dir string) bool {
		there, _ := exists(s.fs, dir) // memory does not fail
		return !there || bases[dir].tree.Len() == 0
	})
	if len(dirs) == 0 {
		return false
	}
	pick := func(n int) (i int) {
		i, choice = int(choice%uint64(n)), choice/uint64(n)
		return i
	}
	dir := dirs[pick(len(dirs))]
	tree := bases[dir].tree
	p, _ := tree.GetAt(pick(tree.Len()))
	if at, _, err := parsePointer(p.value); err == nil && len(p.key) > 1 && isHistory(p.key[1:]) && pick(4) > 0 {
		return spoilFile(s.fs, s.fs.PathJoin(dir, at.File().Name()), at.Offset()+int64(pick(int(at.Length))), 1<<pick(8)) == nil
	}
	p.spoiled = true
	tree.Set(p)
	return true
}

func spoilFile(fs vfs.FS, path string, offset int64, bits byte) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	var b [1]byte
	_, unread := file.ReadAt(b[:], offset)
	_, unwritten := file.WriteAt([]byte{b[0] ^ bits}, offset)
	return errors.Join(unread, unwritten, file.Sync(), file.Close())
}

// A memoryEngine has its bases by folder. A store makes one at a time.
type memoryEngine struct {
	fs    *vfs.MemFS
	bases map[string]*memoryBase
}

// open leaves a mark in the folder, by which it knows one that has been replaced.
func (e memoryEngine) open(dir string, vet func(base) error) (_ base, err error) {
	mark := e.fs.PathJoin(dir, "tree")
	if _, absent := e.fs.Stat(mark); absent != nil {
		e.bases[dir], err = newMemoryBase(), errors.Join(e.fs.MkdirAll(mark, folderMode), history.SyncDir(e.fs, dir))
	}
	return e.bases[dir], errors.Join(err, vet(e.bases[dir]))
}

func (memoryEngine) close() {}

type pair struct {
	key, value []byte
	spoiled    bool
}

var errSpoiled = fmt.Errorf("%w: a pair is spoiled", ErrDamaged)

// A memoryBase is a base in a copy-on-write tree. A private copy of one also
// serves as its pinned view and as its batch.
type memoryBase struct {
	mu   sync.Mutex
	tree *btree.BTreeG[pair]
}

func newMemoryBase() *memoryBase {
	return &memoryBase{tree: newTree(func(a, b pair) int { return bytes.Compare(a.key, b.key) })}
}

func (m *memoryBase) copy() *memoryBase {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &memoryBase{tree: m.tree.Copy()}
}

func (m *memoryBase) get(key []byte, found func(value []byte)) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p, ok := m.tree.Get(pair{key: key}); p.spoiled {
		return errSpoiled
	} else if ok {
		found(p.value)
	}
	return nil
}

func (m *memoryBase) backlog() upkeep.Tables { return upkeep.Tables{} }

func (m *memoryBase) urgency() float64 { return 0 }

func (m *memoryBase) size(within span) (bytes int64, err error) {
	it := memoryIterator{iter: m.copy().tree.Iter(), within: within}
	for ok := it.First(); ok; ok = it.Next() {
		bytes += int64(len(it.Key()) + len(it.iter.Item().value))
	}
	return bytes, nil
}

func (m *memoryBase) pin() (pinned, error) { return m.copy(), nil }

// write holds no lock while it fills, which may take a slot's. Writes come one at a time.
func (m *memoryBase) write(erase *erasure, fill func(batch) error) error {
	next := m.copy()
	if erase != nil {
		next.empty(erase.span)
	}
	if err := fill(next); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tree = next.tree
	return nil
}

func (m *memoryBase) merge(context.Context, span) error { return nil }

func (m *memoryBase) scrub(from []byte, left *int64) (next []byte, err error) {
	it := memoryIterator{iter: m.copy().tree.Iter(), within: span{from, spanOfBanks(0, 1).end}}
	for more := it.First(); more && next == nil; more = it.Next() {
		if *left <= 0 {
			next = it.Key()
		} else {
			value, unread := it.ValueAndErr()
			if unread != nil && err == nil {
				err = &tableDamage{error: unread, bank: bankOf(it.Key())}
			}
			*left -= int64(len(it.Key()) + len(value))
		}
	}
	return next, err
}

func (m *memoryBase) has(string) bool { return true }

// link leaves the tree out, as nobody could open it.
func (m *memoryBase) link(string) error { return nil }

func (m *memoryBase) close() error { return nil }

func (m *memoryBase) Set(key, value []byte) error {
	m.tree.Set(pair{key: bytes.Clone(key), value: bytes.Clone(value)})
	return nil
}

func (m *memoryBase) Merge(key, d []byte) error {
	p, _ := m.tree.Get(pair{key: key})
	m.tree.Set(pair{key: bytes.Clone(key), value: resolve(p.value, d), spoiled: p.spoiled})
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
	err    error
}

func (it *memoryIterator) First() bool  { return it.iter.Seek(pair{key: it.within.start}) && it.valid() }
func (it *memoryIterator) Next() bool   { return it.iter.Next() && it.valid() }
func (it *memoryIterator) hidden() int  { return 0 }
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
	return bytes.Compare(it.Key(), it.within.start) >= 0 && bytes.Compare(it.Key(), it.within.end) < 0
}
