package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/history"
)

// Up to v0.3.0 a store was one Pebble for all shards, whose keys were a slot's, with no tier.
//
// It is moved aside, and then converted a shard at a time. Each is built in a scratch folder,
// renamed into place, and only then cut from the old store. So the disk needs room for one more
// shard, and after a crash each shard is whole in one place or the other.

const (
	legacySuffix  = ".old"
	scratchSuffix = ".scratch" // being built or being deleted, and so of no value after a crash

	conversionBytes = 32 << 20 // of effects for each checkpoint
	progressEvery   = 5 * time.Second
)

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
	l := &legacy{store: s, options: o, dir: s.dir + legacySuffix}
	if err := s.removeAll(s.dir + scratchSuffix); err != nil {
		return nil, err
	}
	if names, _ := s.fs.List(s.dir); slices.Contains(names, "LOCK") || slices.Contains(names, witnessFile) {
		if err := errors.Join(s.fs.Rename(s.dir, l.dir), syncParents(s.fs, s.dir)); err != nil {
			return nil, err
		}
	}
	if !s.exists(l.dir) {
		return nil, nil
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
	o.MemoryBytes = conversionBytes
	scratch, err := Open(s.dir+scratchSuffix, o)
	if err != nil {
		return err
	}
	scratch.Hurry()
	sh, _, err := scratch.Shard(slots)
	if err == nil {
		err = l.copy(sh)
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

func (l *legacy) copy(sh *Shard) (err error) {
	s, whole := l.store, spanOf(sh.bounds)
	var effects []byte
	var reportAt time.Time
	apply := func(upTo topology.Slot) {
		if now := s.now(); !now.Before(reportAt) {
			left, _ := l.db.EstimateDiskUsage(appendKey(nil, upTo, nil), appendKey(nil, topology.Slots, nil))
			s.logger.Info("converting the data of an earlier release", "slot", upTo, "left_mib", left>>20)
			reportAt = now.Add(progressEvery)
		}
		if err = cmp.Or(l.options.Opening.Err(), sh.Apply(l.options.Upgrade(effects))); err == nil && sh.DirtyBytes() > conversionBytes {
			err = sh.Freeze(nil).Write()
		}
		effects = effects[:0]
	}
	whole.start = append(whole.start, byte(Headers)) // after the stamp
	unread := l.scan(whole, func(key, value []byte) bool {
		effects = appendTransaction(effects, slotOfKey(key), func(buf []byte) []byte {
			return appendRecord(buf, opPut, Space(key[slotKeyBytes]), key[slotKeyBytes+1:], value)
		})
		if len(effects) > smallStepBytes {
			apply(slotOfKey(key))
		}
		return err == nil
	})
	if err == nil && unread == nil {
		apply(sh.bounds.End)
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
	if err := errors.Join(l.close(), s.fs.Rename(l.dir, s.dir+scratchSuffix), syncParents(s.fs, s.dir)); err != nil {
		return err
	}
	return s.removeAll(s.dir + scratchSuffix)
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
