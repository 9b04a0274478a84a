package store

import (
	"bytes"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/once"
)

// Most data is never read, and followers read none. So that damage is found while other replicas
// are still sound, each call of Reclaim checks a little more of one shard.

const (
	// scrubBytes a second go through a terabyte in twelve days.
	scrubBytes = 1 << 20
	// scrubEvery keeps a small store from being read without end.
	scrubEvery = 24 * time.Hour
)

// A scrubCursor says how far a pass has got. It goes through the base, and then through the files.
// Commits save it, so a node that is often restarted gets to the end too.
type scrubCursor struct {
	key []byte
	at  pointer // zero while it is in the base
}

func (s *scrubCursor) Code(c *wire.Codec) {
	c.Bytes(&s.key)
	wire.Int(c, &s.at.Address)
}

// within leaves out an offset in a file that a bank no longer has. After a restart, another file
// may get its number.
func (s scrubCursor) within(b *bankStamp) scrubCursor {
	n := s.at.File()
	if !slices.ContainsFunc(b.files, func(e history.Extent) bool { return e.Number == n }) &&
		!slices.ContainsFunc(b.outcomes, func(f once.File) bool { return f.Number == n }) {
		s.at = n.Start()
	}
	return s
}

// scrub has the shards take turns to go first, or a few large ones would always be due.
func (s *Store) scrub() {
	left, volumes := int64(scrubBytes), s.opened()
	s.scrubs++
	for i := range volumes {
		v := volumes[(s.scrubs+i)%len(volumes)]
		v.writing.Lock()
		sh, from := v.banks[v.saved.live], v.saved.scrub
		v.writing.Unlock()
		if left <= 0 || v.onDisk.Load() == nil || s.now().Before(v.upkeep.scrubAt) || sh.Damage() != nil {
			continue
		}
		var next *scrubCursor
		s.pacing.upkeep.Step(func() { next = sh.scrub(from, &left) })
		if next == nil {
			next, v.upkeep.scrubAt = new(scrubCursor), s.now().Add(scrubEvery)
		}
		v.writing.Lock()
		v.saved.scrub = *next
		v.writing.Unlock()
	}
}

// scrub reads about so many bytes as are left, and returns nil at the end of a pass.
func (sh *Shard) scrub(from scrubCursor, left *int64) *scrubCursor {
	pinned, err := sh.pin()
	if err != nil {
		return nil
	}
	defer pinned.close() //nolint:errcheck // which only repeats what the reads have noted
	if from.at.Address == 0 {
		next, err := scrubBase(pinned.base, from.key, left)
		if sh.note(err) == nil && next != nil {
			return &scrubCursor{key: next}
		}
	}
	sweep := history.Sweep{Pacer: unpaced{}}
	outcomes := sh.holdOutcomes()
	defer outcomes.Release()
	files := pinned.files.With(outcomes.Files())
	defer files.Release()
	for _, f := range files.Files() {
		at := f.Number.Start()
		if f.Number < from.at.File() {
			continue
		} else if f.Number == from.at.File() {
			at = from.at
		}
		offset, err := sweep.Check(f, at.Offset(), *left)
		if sh.note(err) != nil {
			continue
		}
		if *left -= offset - at.Offset(); offset < f.Bytes {
			return &scrubCursor{at: pointer{Address: f.Number.Start().Address + uint64(offset)}}
		}
	}
	return nil
}

func scrubBase(base pinned, from []byte, left *int64) (next []byte, err error) {
	if len(from) == 0 {
		from = nil // under the race detector, Pebble looks at the first byte of any bound
	}
	it, err := base.iterate(span{from, append(bytes.Clone(stampKey), 0)})
	if err != nil {
		return nil, err
	}
	for more := it.First(); more; more = it.Next() {
		if *left <= 0 {
			next = bytes.Clone(it.Key())
			break
		}
		value, _ := it.ValueAndErr() // Close reports it
		*left -= int64(len(it.Key()) + len(value))
	}
	return next, it.Close()
}
