package store

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/lsm"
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
	return newMemory(memoryEngine{vfs.NewCrashableMem(), map[string]*lsm.Tree{}}, limitBytes)
}

func newMemory(e memoryEngine, limitBytes int64) *Store {
	o := Options{FS: e.fs, FileBytes: memoryFileBytes, Repeatable: true, Now: func() time.Time { return time.Time{} }}
	o.setDefaults()
	s := newStore("/", o, limitBytes)
	s.engine, s.pace.Instant = e, true
	return s
}

// SetSalts is for a simulation, as history files travel as they are stored. It comes before any shard is opened.
func (s *Store) SetSalts(draw func() uint32) { s.salts = draw }

// Reopen returns what a store from NewMemory would hold after a loss of power: an
// independent copy of what its checkpoints wrote.
func (s *Store) Reopen() *Store {
	e, bases := s.engine.(memoryEngine), map[string]*lsm.Tree{}
	for dir, b := range e.bases {
		bases[dir] = b.Copy()
	}
	again := newMemory(memoryEngine{e.fs.CrashClone(vfs.CrashCloneCfg{}), bases}, s.budget.limitBytes)
	if s.tier != nil {
		again.Offload(Offloading{s.tier.Config, s.atHome})
	}
	return again
}

// Spoil damages something that a store from NewMemory has on disk, if there is anything:
// a bit of a history file, or a pair in a base, which may be its stamp.
func (s *Store) Spoil(choice uint64) bool {
	bases := s.engine.(memoryEngine).bases
	dirs := slices.DeleteFunc(slices.Sorted(maps.Keys(bases)), func(dir string) bool {
		there, _ := exists(s.fs, dir) // memory does not fail
		return !there || bases[dir].Len() == 0
	})
	if len(dirs) == 0 {
		return false
	}
	pick := func(n int) (i int) {
		i, choice = int(choice%uint64(n)), choice/uint64(n)
		return i
	}
	dir := dirs[pick(len(dirs))]
	tree := bases[dir]
	i := pick(tree.Len())
	key, value := tree.At(i)
	if at, _, err := parsePointer(value); err == nil && len(key) > 1 && isHistory(key[1:]) && pick(4) > 0 {
		path := s.fs.PathJoin(dir, at.File().Name())
		onDisk, _ := exists(s.fs, path)
		return onDisk && spoilFile(s.fs, path, at.Offset()+int64(pick(int(at.Length))), 1<<pick(8)) == nil
	}
	tree.Spoil(i)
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
	bases map[string]*lsm.Tree
}

// Open leaves a mark in the folder, by which it knows one that has been replaced.
func (e memoryEngine) Open(dir string, vet func(lsm.Base) error) (_ lsm.Base, err error) {
	mark := e.fs.PathJoin(dir, "tree")
	if _, absent := e.fs.Stat(mark); absent != nil {
		e.bases[dir], err = lsm.NewTree(), errors.Join(e.fs.MkdirAll(mark, folderMode), history.SyncDir(e.fs, dir))
	}
	return e.bases[dir], errors.Join(err, vet(e.bases[dir]))
}

func (memoryEngine) Close() {}
