package store

import (
	"context"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

// Damage costs only the reads that meet it. The bank notes it, and goes on taking
// effects and checkpoints, which read nothing, until a sound copy takes its place.

// ErrDamaged is wrapped by every error that reports corrupt data on disk.
var ErrDamaged = errors.New("stored data is damaged")

// Damage returns the first damage that was met in the bank, if any. Any goroutine may call it.
func (sh *Shard) Damage() error {
	if err := sh.damage.Load(); err != nil {
		return *err
	}
	return nil
}

// Lost reports that the shard opened empty although it once had data, as its last
// checkpoint could not be read. What is left of that stays on disk until the next.
func (sh *Shard) Lost() bool { return sh.lost }

func (sh *Shard) note(err error) error {
	if errors.Is(err, ErrDamaged) {
		sh.damage.CompareAndSwap(nil, &err)
	}
	return err
}

// noteWithin tells the banks that overlap a span, which includes its end, of damage in it.
func (s *Store) noteWithin(damaged span, err error) {
	for _, sh := range s.opened() {
		if own := sh.span(); string(own.start) <= string(damaged.end) && string(damaged.start) < string(own.end) {
			_ = sh.note(err)
		}
	}
}

// A watchedBase tells a bank of the damage that its reads meet.
type watchedBase struct {
	base
	shard *Shard
}

func (w watchedBase) get(key []byte, found func([]byte)) error {
	return w.shard.note(w.base.get(key, found))
}

func (w watchedBase) size(within span) (int64, error) {
	bytes, err := w.base.size(within)
	return bytes, w.shard.note(err)
}

func (w watchedBase) merge(ctx context.Context, within span) error {
	return w.shard.note(w.base.merge(ctx, within))
}

func (w watchedBase) pin(within span) (pinned, error) {
	p, err := w.base.pin(within)
	if err != nil {
		return nil, w.shard.note(err)
	}
	return watchedPinned{p, w.shard}, nil
}

type watchedPinned struct {
	pinned
	shard *Shard
}

func (w watchedPinned) iterate(within span) (iterator, error) {
	it, err := w.pinned.iterate(within)
	if err != nil {
		return nil, w.shard.note(err)
	}
	return watchedIterator{it, w.shard}, nil
}

type watchedIterator struct {
	iterator
	shard *Shard
}

func (w watchedIterator) Close() error { return w.shard.note(w.iterator.Close()) }

// A store that cannot be opened at all is set aside under this name, and an empty one
// takes its place. While it is there, a shard without a checkpoint counts as lost.
const asideSuffix = ".damaged"

// SetAside makes way for an empty store in place of a closed one.
func SetAside(fs vfs.FS, dir string) error {
	_, err := fs.Stat(dir + asideSuffix)
	if err == nil { // that one has yet to be replaced, so it is the better
		err = fs.RemoveAll(dir)
	} else if err = fs.Rename(dir, dir+asideSuffix); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return errors.Join(err, atomicfile.SyncEntry(dir))
}

// HasAside reports whether a damaged store lies beside this one.
func (s *Store) HasAside() bool { return s.aside.Load() != nil }

// DropAside deletes it, which is for when every shard that it had is known to exist elsewhere.
func (s *Store) DropAside() error {
	if drop := s.aside.Swap(nil); drop != nil {
		return (*drop)()
	}
	return nil
}
