package store

import (
	"math"

	"github.com/homestead-db/homestead/internal/storage/upkeep"
)

// ScrubNow makes a whole pass over every shard, as one may come at any time. It lets a simulation choose that.
func (s *Store) ScrubNow() {
	for _, v := range s.kept() {
		s.keeper.ScrubFrom(v, upkeep.Cursor{}, new(int64(math.MaxInt64)))
	}
}
