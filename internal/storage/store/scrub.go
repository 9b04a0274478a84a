package store

import (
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
	left, volumes := &s.scrubLeft, s.opened()
	*left = min(*left, 0) + scrubBytes // a table is checked whole, and paid for afterwards
	s.scrubs++
	for i := range volumes {
		v := volumes[(s.scrubs+i)%len(volumes)]
		v.writing.Lock()
		sh, from := v.banks[v.saved.live], v.saved.scrub
		v.writing.Unlock()
		if *left <= 0 || v.onDisk.Load() == nil || s.now().Before(v.upkeep.scrubAt) || sh.Damage() != nil {
			continue
		}
		next := sh.scrub(from, left)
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
	if from.at.Address == 0 {
		next, err := sh.index().scrub(from.key, left)
		if sh.note(err) == nil && next != nil {
			return &scrubCursor{key: next}
		}
	}
	sweep := history.Sweep{Pacer: &sh.store.pacing.upkeep}
	values, outcomes := sh.holdFiles(), sh.holdOutcomes()
	defer values.Release()
	defer outcomes.Release()
	files := values.With(outcomes.Files())
	defer files.Release()
	for _, f := range files.Files() {
		at := f.Number.Start()
		if f.Number < from.at.File() {
			continue
		} else if f.Number == from.at.File() {
			at = from.at
		}
		offset, err := sweep.Check(f, at.Offset(), max(*left, 0))
		if sh.note(err) != nil {
			continue
		}
		if *left -= offset - at.Offset(); offset < f.Bytes {
			return &scrubCursor{at: pointer{Address: f.Number.Start().Address + uint64(offset)}}
		}
	}
	return nil
}
