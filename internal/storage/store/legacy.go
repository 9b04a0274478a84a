package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/lsm"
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
	// readOnly says that its manifest has lost its end, so Pebble would delete the later tables.
	readOnly bool
	// gone are the slots, up to the last shard that was opened, of which it has nothing to keep.
	gone topology.SlotRange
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
	l := &legacy{store: s, options: o}
	var err error
	if l.dir, err = findLegacy(s.fs, s.dir); err != nil {
		return nil, err
	}
	if l.dir == besideFolder(s.dir, legacyFolder) {
		err = s.removeAll(besideFolder(s.dir, scratchFolder))
	}
	if err = errors.Join(err, s.removeAll(l.trash()), l.moveAside()); err != nil {
		return nil, err
	}
	if there, err := exists(s.fs, l.dir); !there {
		return nil, errors.Join(err, s.removeAll(l.scratch()))
	}
	if err = l.open(); errors.Is(err, ErrDamaged) { // a read may fail just once
		err = l.open()
	}
	if errors.Is(err, ErrDamaged) {
		s.logger.Error("an earlier release's store is too damaged to open; delete it once the node is ready", "folder", l.dir, "error", err)
		return l, nil
	}
	return l, err
}

// open first only reads.
func (l *legacy) open() (err error) {
	// It is only read and cut, for Pebble panics if a merge meets a damaged blob file.
	options := l.store.engine.(*lsm.PebbleEngine).Options(l.dir)
	options.Cache, options.FileCache = nil, nil // its own, which it may leak: see close
	options.ErrorIfNotExists, options.DisableAutomaticCompactions, options.DisableTableStats = true, true, true
	options.ReadOnly = true
	if l.db, err = pebble.Open(l.dir, options); err != nil {
		return lsm.MarkDamage(err)
	}
	awaited, err := awaitedShards(l.store.fs, l.store.dir, l.dir)
	if l.readOnly = slices.ContainsFunc(awaited, func(first topology.Slot) bool {
		_, unread := l.lastStamp(first)
		if !errors.Is(unread, ErrDamaged) {
			err = cmp.Or(err, unread)
		}
		return errors.Is(unread, errStampGone)
	}); l.readOnly || err != nil {
		return err
	}
	err, l.db, options.ReadOnly = l.close(), nil, false
	if err == nil {
		l.db, err = pebble.Open(l.dir, options)
	}
	return lsm.MarkDamage(err)
}

func (l *legacy) scratch() string { return l.store.fs.PathJoin(l.store.dir, scratchFolder) }

// trash is beside the old store, and so on its file system.
func (l *legacy) trash() string { return strings.TrimSuffix(l.dir, legacyFolder) + trashFolder }

func (s *Store) removeAll(dir string) error {
	if there, err := exists(s.fs, dir); !there {
		return err
	}
	return s.fs.RemoveAll(dir)
}

// takeOver returns the volume that a shard is to have, given the one that it has.
func (l *legacy) takeOver(v *volume) (_ *volume, err error) {
	if v.saved.count == 0 && !v.lost {
		last, err := l.lastStamp(v.bounds.First)
		if errors.Is(err, ErrDamaged) { // a read may fail just once
			last, err = l.lastStamp(v.bounds.First)
		}
		if v.lost = errors.Is(err, ErrDamaged); v.lost {
			l.store.logger.Error("a shard that an earlier release stored is too damaged to open", "first_slot", v.bounds.First, "error", err)
			return v, nil
		} else if err == nil && last.count == 0 {
			return v, l.cut(v.bounds)
		} else if err == nil && last.end != v.bounds.End {
			err = errors.New("it was written with another number of slots")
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
	if err := l.cut(v.bounds); err != nil {
		return nil, errors.Join(err, v.close())
	}
	return v, nil
}

// cut deletes a shard from the old store, and frees the room of such tables as have nothing else.
func (l *legacy) cut(slots topology.SlotRange) error {
	if l.readOnly {
		return nil
	}
	if l.gone.End != slots.First {
		l.gone.First = slots.First
	}
	l.gone.End = slots.End
	if whole := spanOf(slots); !l.lacks(whole) {
		if err := cmp.Or(l.db.DeleteRange(whole.Start, whole.End, pebble.NoSync), l.db.Flush()); err != nil {
			return err
		}
		free, err := clearOfBorders(l.db, spanOf(l.gone))
		if err == nil && bytes.Compare(free.Start, free.End) < 0 {
			err = l.db.Excise(context.Background(), pebble.KeyRange{Start: free.Start, End: free.End})
		}
		if err = lsm.UnlessDamage(err); err != nil { // damage costs only room
			return err
		}
	}
	return l.removeIfEmpty()
}

// clearOfBorders returns the part of a span that touches no table with keys outside it. Only
// that may be excised: see package lsm's ingest.go.
func clearOfBorders(db *pebble.DB, whole lsm.Span) (lsm.Span, error) {
	levels, err := db.SSTables()
	part := whole
	for _, table := range slices.Concat(levels...) {
		first, end := table.Smallest.UserKey, table.Largest.UserKey
		if !table.Largest.IsExclusiveSentinel() {
			end = append(bytes.Clone(end), 0)
		}
		if bytes.Compare(first, whole.Start) < 0 && bytes.Compare(end, part.Start) > 0 {
			part.Start = end
		}
		if bytes.Compare(end, whole.End) > 0 && bytes.Compare(first, part.End) < 0 {
			part.End = first
		}
	}
	return part, err
}

// lacks reports that a span is known to have no key.
func (l *legacy) lacks(within lsm.Span) bool {
	empty := true
	err := l.scan(within, func(_, _ []byte) bool {
		empty = false
		return false
	})
	return empty && err == nil
}

func legacyStampKey(first topology.Slot) []byte { return appendKey(nil, first, []byte{0}) }

func (l *legacy) lastStamp(first topology.Slot) (last legacyStamp, err error) {
	if l.db == nil {
		return last, ErrDamaged
	}
	key := legacyStampKey(first)
	var malformed error
	err = l.scan(lsm.Span{Start: key, End: append(key, 0)}, func(_, value []byte) bool {
		malformed = wire.Decode(bytes.Clone(value), &last)
		return false
	})
	fs := l.store.fs
	witnessed, unread := readWitness(fs, fs.PathJoin(l.dir, witnessFile, strconv.Itoa(int(first))))
	switch {
	case err != nil || unread != nil:
		return last, cmp.Or(err, unread)
	case malformed != nil || last.count < witnessed:
		return last, errStampGone
	}
	return last, nil
}

func (l *legacy) scan(within lsm.Span, visit func(key, value []byte) bool) (err error) {
	it, err := l.db.NewIter(&pebble.IterOptions{LowerBound: within.Start, UpperBound: within.End})
	if err != nil {
		return lsm.MarkDamage(err)
	}
	defer func() {
		// Pebble panics while reporting a blob file that is missing or has a bad footer.
		if complaint := recover(); complaint == "unknown metadata type: <nil>" {
			err = fmt.Errorf("%w: a blob file is missing or unreadable", ErrDamaged)
		} else if complaint != nil {
			panic(complaint)
		}
		err = lsm.MarkDamage(cmp.Or(err, it.Close()))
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
		if err = l.copy(sh, next); errors.Is(err, ErrDamaged) { // a read may fail just once
			sh.Erase()
			err = l.copy(sh, nil)
		}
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
func (l *legacy) copy(sh *Bank, from []byte) (err error) {
	s, rest := l.store, spanOf(sh.bounds)
	if rest.Start = append(rest.Start, byte(Headers)); len(from) > 0 { // after the stamp
		rest.Start = from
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
		apply(rest.End)
	}
	return cmp.Or(err, unread)
}

func (l *legacy) removeIfEmpty() error {
	s := l.store
	if !l.lacks(spanOf(topology.SlotRange{End: topology.Slots})) {
		return nil
	}
	if awaited, err := awaitedShards(s.fs, s.dir, l.dir); len(awaited) > 0 || err != nil {
		return err // the old store is the only sign that those once had data
	}
	s.legacy = nil
	s.logger.Info("converted the data of an earlier release")
	if err := errors.Join(l.close(), s.fs.Rename(l.dir, l.trash()), syncParents(s.fs, l.dir)); err != nil {
		return err
	}
	return errors.Join(s.removeAll(l.trash()), s.removeAll(l.scratch()))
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
