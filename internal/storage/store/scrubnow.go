package store

import (
	"math"

	"github.com/homestead-db/homestead/internal/storage/upkeep"
)

// Scrub looks for damage in a little more of the store. One goroutine calls it every second, which need not be Reclaim's.
func (s *Store) Scrub() { s.keeper.Scrub(s.kept()) }

// ScrubNow makes a whole pass over every shard, as one may come at any time. It lets a simulation choose that.
func (s *Store) ScrubNow() {
	for _, v := range s.kept() {
		s.keeper.ScrubFrom(v, upkeep.Cursor{}, new(int64(math.MaxInt64)))
	}
}
