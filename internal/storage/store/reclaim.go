package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
)

// Deleted data stays on disk until a merge meets it, and merges wait for further
// writes. On a disk that is nearly full there will be none.

// Footprint estimates the bytes that the store has on disk, and those of its largest
// shard. It may read the disk.
func (s *Store) Footprint() (total, largest int64) {
	for _, sh := range s.opened() {
		bytes, _ := sh.base().size(spanOf(sh.bounds)) // damage is for reads and merges to report
		total, largest = total+bytes, max(largest, bytes)
	}
	return total, largest
}

// SetThrifty says whether room matters more than the disk's time. If so, merges rest little.
func (s *Store) SetThrifty(thrifty bool) { s.thrifty.Store(thrifty) }

// Reclaim merges each shard that has been written since it last did, starting with the
// most written. It passes over those that are larger than the room for their merge.
func (s *Store) Reclaim(ctx context.Context, roomBytes func() int64) error {
	shards, written := s.opened(), map[*Shard]int64{}
	for _, sh := range shards {
		written[sh] = sh.unreclaimed.Load()
	}
	slices.SortStableFunc(shards, func(a, b *Shard) int { return cmp.Compare(written[b], written[a]) })
	for _, sh := range shards {
		if written[sh] == 0 {
			break
		}
		bytes, err := sh.base().size(spanOf(sh.bounds))
		if err == nil && bytes <= roomBytes() {
			sh.unreclaimed.Store(0)
			err = sh.base().merge(ctx, spanOf(sh.bounds))
		}
		if err != nil && !errors.Is(err, ErrDamaged) { // which the shard has noted
			return err
		}
	}
	return nil
}

func (s *Store) opened() []*Shard {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.shards)
}
