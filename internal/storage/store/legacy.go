package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/pace"
)

// Up to v0.3.0 a store was one Pebble for all shards, whose keys were a slot's, with no tier.
//
// It is moved to a folder inside its own, which may be a volume or a link, and then converted a
// shard at a time. Each is built in a scratch store, renamed into place, and only then cut from
// the old one. So the disk needs room for one more shard, and after a crash each shard is whole
// in one place or the other. The scratch store's checkpoints say where to go on.

const (
	legacyFolder  = "old"
	scratchFolder = "scratch"
	trashFolder   = "trash" // being deleted, and so of no value after a crash

	// resumeAt begins the meta of a shard that is partly converted. The next key follows.
	resumeAt = "\x00converted up to "

	progressEvery = 5 * time.Second
)

// conversionBytes of effects go into each checkpoint. Tests lower it.
var conversionBytes int64 = 32 << 20

// A legacy is what is left of such a store.
type legacy struct {
	store   *Store
	options Options
	dir     string
	db      *pebble.DB // nil if it is too damaged to open
}

type legacyStamp struct {
	end   topology.Slot
	count uint64
	meta  []byte
}

func (s *legacyStamp) Code(c *wire.Codec) {
	c.Stamp()
	wire.Int(c, &s.end)
	wire.Int(c, &s.count)
	c.Bytes(&s.meta)
}

// openLegacy returns nil if there is none.
func openLegacy(s *Store, o Options) (*legacy, error) {
	l := &legacy{store: s, options: o, dir: s.fs.PathJoin(s.dir, legacyFolder)}
	if beside := s.dir + "." + legacyFolder; s.exists(beside) { // where v0.4.0 put it
		l.dir = beside
	}
	if err := errors.Join(s.removeAll(s.dir+"."+scratchFolder), s.removeAll(l.trash()), l.moveAside()); err != nil {
		return nil, err
	}
	if !s.exists(l.dir) {
		return nil, s.removeAll(l.scratch())
	}
	// It is only read and cut, for Pebble panics if a merge meets a damaged blob file.
	options := s.engine.(*pebbleEngine).options(l.dir)
	options.Cache, options.FileCache = nil, nil // its own, which it may leak: see close
	options.ErrorIfNotExists, options.DisableAutomaticCompactions, options.DisableTableStats = true, true, true
	var err error
	if l.db, err = pebble.Open(l.dir, options); errors.Is(markDamage(err), ErrDamaged) {
		s.logger.Error("an earlier release's store is too damaged to open; delete it once the node is ready", "folder", l.dir, "error", err)
		return l, nil
	}
	return l, err
}

func (l *legacy) scratch() string { return l.store.fs.PathJoin(l.store.dir, scratchFolder) }

// trash is beside the old store, and so on its file system.
func (l *legacy) trash() string { return strings.TrimSuffix(l.dir, legacyFolder) + trashFolder }

// legacyFiles matches all that such a store has in its folder, which may hold other things too.
var legacyFiles = regexp.MustCompile(`^(\d+\.(sst|blob|log)|(MANIFEST|OPTIONS)-\d+|marker\..*|.*\.dbtmp|CURRENT|LOCK|staging|witness)$`)

// legacyIn lists those of a folder.
func legacyIn(fs vfs.FS, dir string) []string {
	names, _ := fs.List(dir) // opening the store reports a folder that cannot be read
	return slices.DeleteFunc(names, func(name string) bool { return !legacyFiles.MatchString(name) })
}

// moveAside goes on from wherever a crash left it, as nothing is opened until it has ended.
func (l *legacy) moveAside() error {
	fs, from := l.store.fs, l.store.dir
	names := legacyIn(fs, from)
	if len(names) == 0 {
		return nil
	}
	err := errors.Join(fs.MkdirAll(l.dir, folderMode), syncParents(fs, l.dir))
	for _, name := range names {
		if err == nil {
			err = fs.Rename(fs.PathJoin(from, name), fs.PathJoin(l.dir, name))
		}
	}
	return cmp.Or(err, history.SyncDir(fs, l.dir), history.SyncDir(fs, from))
}

// RoomToConvert returns the free space that the store in dir needs before it is first opened: none,
// unless a release that has to be converted wrote it. It changes nothing, so that release may be running.
func RoomToConvert(fs vfs.FS, dir string, shards []topology.SlotRange) (bytes int64) {
	if len(legacyIn(fs, dir)) == 0 {
		return 0
	}
	quiet := pebbleLogger{slog.New(slog.DiscardHandler), func(error) {}}
	db, err := pebble.Open(dir, &pebble.Options{FS: unlockedFS{fs}, ReadOnly: true, Logger: quiet, DisableTableStats: true, DisableConsistencyCheck: true})
	if err != nil {
		return conversionBytes // damaged shards are copied from peers instead
	}
	defer func() { _ = db.Close() }() // nothing was written
	for _, slots := range shards {
		whole := spanOf(slots)
		size, _ := db.EstimateDiskUsage(whole.start, whole.end)
		bytes = max(bytes, int64(size))
	}
	return bytes + bytes/4 + conversionBytes // orders come out a tenth smaller, and tiny keys larger
}

type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (s *Store) removeAll(dir string) error {
	if !s.exists(dir) {
		return nil
	}
	return s.fs.RemoveAll(dir)
}

// takeOver returns the volume that a shard is to have, given the one that it has.
func (l *legacy) takeOver(v *volume) (_ *volume, err error) {
	if v.saved.count == 0 && !v.lost {
		last, err := l.lastStamp(v.bounds)
		if v.lost = errors.Is(err, ErrDamaged); v.lost {
			l.store.logger.Error("a shard that an earlier release stored is too damaged to open", "first_slot", v.bounds.First, "error", err)
			return v, nil
		} else if err == nil && last.count == 0 {
			return v, l.removeIfEmpty()
		}
		if err = errors.Join(err, v.close()); err != nil {
			return nil, err
		}
		if err = l.convert(v.bounds, last.meta); err != nil {
			return nil, err
		}
		if v, err = l.store.openVolume(v.bounds); err != nil {
			return nil, err
		}
	}
	if l.db == nil || v.saved.count == 0 || v.saved.banks[v.saved.live].forfeit {
		return v, nil // what is sound of the old data stays until a start finds it replaced
	}
	whole := spanOf(v.bounds)
	if err := l.db.Excise(context.Background(), pebble.KeyRange{Start: whole.start, End: whole.end}); err != nil {
		return nil, errors.Join(err, v.close())
	}
	return v, l.removeIfEmpty()
}

func (l *legacy) lastStamp(slots topology.SlotRange) (last legacyStamp, err error) {
	if l.db == nil {
		return last, ErrDamaged
	}
	key := appendKey(nil, slots.First, []byte{0})
	var malformed error
	err = l.scan(span{key, append(key, 0)}, func(_, value []byte) bool {
		malformed = wire.Decode(bytes.Clone(value), &last)
		return false
	})
	fs := l.store.fs
	witnessed, unread := readWitness(fs, fs.PathJoin(l.dir, witnessFile, strconv.Itoa(int(slots.First))))
	switch {
	case err != nil || unread != nil:
		return last, cmp.Or(err, unread)
	case malformed != nil || last.count < witnessed:
		return last, fmt.Errorf("%w: its last checkpoint is gone", ErrDamaged)
	case last.count > 0 && last.end != slots.End:
		return last, errors.New("it was written with another number of slots")
	}
	return last, nil
}

func (l *legacy) scan(within span, visit func(key, value []byte) bool) (err error) {
	it, err := l.db.NewIter(&pebble.IterOptions{LowerBound: within.start, UpperBound: within.end})
	if err != nil {
		return markDamage(err)
	}
	defer func() {
		// Pebble panics while reporting a blob file that is missing or has a bad footer.
		if complaint := recover(); complaint == "unknown metadata type: <nil>" {
			err = fmt.Errorf("%w: a blob file is missing or unreadable", ErrDamaged)
		} else if complaint != nil {
			panic(complaint)
		}
		err = markDamage(cmp.Or(err, it.Close()))
	}()
	for more := it.First(); more; {
		var value []byte
		value, err = it.ValueAndErr()
		more = err == nil && visit(it.Key(), value) && it.Next()
	}
	return err
}

// convert builds a shard's volume. If the old data is damaged, the volume is forfeit.
func (l *legacy) convert(slots topology.SlotRange, meta []byte) error {
	s, o := l.store, l.options
	o.MemoryBytes = 32 << 20
	scratch, err := Open(l.scratch(), o)
	if err != nil {
		return err
	}
	scratch.Hurry()
	sh, reached, err := scratch.Shard(slots)
	next, resumes := bytes.CutPrefix(reached, []byte(resumeAt))
	if err == nil && (sh.Lost() || sh.Damage() != nil) {
		return errors.Join(scratch.Close(), l.convertAfresh(slots, meta))
	} else if err == nil && (resumes || sh.saved.count == 0) { // or else only the renaming is left
		err = l.copy(sh, next)
	}
	if errors.Is(err, ErrDamaged) {
		s.logger.Error("a shard that an earlier release stored is damaged", "first_slot", slots.First, "error", err)
		sh.Erase()
		sh.Forfeit()
		err = nil
	}
	if err == nil {
		err = sh.Freeze(meta).Write()
	}
	if err = errors.Join(err, scratch.Close()); err != nil {
		return err
	}
	if err = s.removeAll(s.volumeDir(slots)); err == nil { // which has had no commit
		err = s.fs.Rename(scratch.volumeDir(slots), s.volumeDir(slots))
	}
	if err == nil {
		err = errors.Join(history.SyncDir(s.fs, scratch.dir), history.SyncDir(s.fs, s.dir))
	}
	return cmp.Or(err, s.removeAll(scratch.dir))
}

func (l *legacy) convertAfresh(slots topology.SlotRange, meta []byte) error {
	if err := l.store.removeAll(l.scratch()); err != nil {
		return err
	}
	return l.convert(slots, meta)
}

// copy converts a shard's keys from one on, or all of them.
func (l *legacy) copy(sh *Shard, from []byte) (err error) {
	s, rest := l.store, spanOf(sh.bounds)
	if rest.start = append(rest.start, byte(Headers)); len(from) > 0 { // after the stamp
		rest.start = from
	}
	var effects []byte
	var reportAt time.Time
	apply := func(next []byte) {
		left, _ := l.db.EstimateDiskUsage(next, appendKey(nil, topology.Slots, nil))
		if l.options.Converting(int64(left)); !s.now().Before(reportAt) {
			s.logger.Info("converting the data of an earlier release", "slot", slotOfKey(next), "left_mib", left>>20)
			reportAt = s.now().Add(progressEvery)
		}
		if err = cmp.Or(l.options.Opening.Err(), sh.Apply(l.options.Upgrade(effects))); err == nil && sh.DirtyBytes() > conversionBytes {
			err = sh.Freeze(append([]byte(resumeAt), next...)).Write()
		}
		effects = effects[:0]
	}
	unread := l.scan(rest, func(key, value []byte) bool {
		if int64(len(effects)) > min(pace.StepBytes, conversionBytes) {
			apply(key)
		}
		effects = appendTransaction(effects, slotOfKey(key), func(buf []byte) []byte {
			return appendRecord(buf, opPut, Space(key[slotKeyBytes]), key[slotKeyBytes+1:], value)
		})
		return err == nil
	})
	if err == nil && unread == nil {
		apply(rest.end)
	}
	return cmp.Or(err, unread)
}

func (l *legacy) removeIfEmpty() error {
	empty := true
	err := l.scan(spanOf(topology.SlotRange{End: topology.Slots}), func(_, _ []byte) bool {
		empty = false
		return false
	})
	if !empty || err != nil || l.awaitsLostShard() {
		return nil //nolint:nilerr // the shard that has the damage reports it
	}
	s := l.store
	s.legacy = nil
	s.logger.Info("converted the data of an earlier release")
	if err := errors.Join(l.close(), s.fs.Rename(l.dir, l.trash()), syncParents(s.fs, l.dir)); err != nil {
		return err
	}
	return errors.Join(s.removeAll(l.trash()), s.removeAll(l.scratch()))
}

// awaitsLostShard reports that the old store is the only sign that some shard once had data.
func (l *legacy) awaitsLostShard() bool {
	s := l.store
	names, _ := s.fs.List(s.fs.PathJoin(l.dir, witnessFile))
	return slices.ContainsFunc(names, func(name string) bool {
		first, err := strconv.Atoi(name)
		return err == nil && !s.exists(s.volumeDir(topology.SlotRange{First: topology.Slot(first)}))
	})
}

func (l *legacy) close() (err error) {
	if l == nil || l.db == nil {
		return nil
	}
	// Pebble leaks its reference to a blob file that it failed to open, and panics on finding that here.
	defer func() {
		if complaint := recover(); complaint != nil {
			err = fmt.Errorf("store: close: %v", complaint)
		}
	}()
	return l.db.Close()
}
