package store

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// Deleted data stays on disk until a collection or a merge meets it, and Pebble's own merges wait
// for further writes. On a disk that is nearly full there will be none.

const (
	// A base that has had no checkpoint for quietTime is merged if this share of it is deleted.
	quietTime        = time.Minute
	mergedDeadShare  = 0.2
	mergedPieceBytes = 64 << 20
	// Nothing counts what is overwritten, so after idleTime all that has piled up is taken for that.
	// A shard that is written to at all has checkpoints more often.
	idleTime = 20 * time.Minute
)

// upkeep is the state of a volume's work in the background.
type upkeep struct {
	collection *collection // under the volume's lock
	// unmerged is when the last checkpoint was written, unless all has been merged since.
	unmerged atomic.Pointer[time.Time]

	// Reclaim's own.
	collectAt time.Time
	thrifty   bool
	scrubAt   time.Time // when the next pass begins, if none is under way
}

func (u *upkeep) noteCheckpoint(now time.Time) { u.unmerged.Store(&now) }

// Footprint estimates the bytes that the store has on disk, and those of its largest
// shard. It may read the disk.
func (s *Store) Footprint() (total, largest int64) {
	for _, v := range s.opened() {
		for _, sh := range v.banks {
			bytes, _ := v.index().size(spanOfBanks(sh.bank, sh.bank)) // damage is for reads and merges to report
			bytes += sh.files.Load().Bytes() + sh.outcomes.Load().Bytes()
			total, largest = total+bytes, max(largest, bytes)
		}
	}
	return total, largest
}

// Reclaim frees what has been deleted, as far as that is due, in pieces that fit the room on the
// disk. It also looks for damage, and mends what it can. One goroutine calls it every second or so.
func (s *Store) Reclaim(ctx context.Context, roomBytes func() int64) error {
	for _, v := range s.opened() {
		for _, reclaim := range [...]func(context.Context, func() int64) error{v.salvage, v.collect, v.merge} {
			if err := reclaim(ctx, roomBytes); err != nil && !errors.Is(err, ErrDamaged) { // which the shard has noted
				return err
			}
		}
	}
	s.scrub()
	return nil
}

// merge rewrites the base, a range of slots at a time.
func (v *volume) merge(ctx context.Context, roomBytes func() int64) error {
	since, thrifty := v.upkeep.unmerged.Load(), v.store.pacing.thrifty.Load()
	if since == nil || !thrifty && v.store.now().Sub(*since) < quietTime {
		return nil
	}
	index := v.index()
	bytes, err := index.size(spanOfBanks(0, 1))
	work := index.backlog()
	deadBytes := work.deletedBytes
	if v.store.now().Sub(*since) >= idleTime {
		deadBytes += work.layeredBytes
	}
	worthwhile := thrifty || float64(deadBytes) > mergedDeadShare*float64(bytes)
	if err != nil || !worthwhile || min(bytes, work.unmergedBytes+mergedPieceBytes) > roomBytes() {
		return err
	}
	// Pebble starts no merge between opening and its first write.
	v.writing.Lock()
	err = v.commit(nil, func(batch, *stamp) error { return nil })
	v.writing.Unlock()
	v.store.pacing.garbage.Store(upkeepDoublings - checkpointDoublings)
	defer v.store.pacing.garbage.Store(0)
	slots := int64(v.bounds.End - v.bounds.First)
	step := topology.Slot(max(1, slots/(1+bytes/mergedPieceBytes)))
	for t := hotTier(0); t <= historyTier(1) && err == nil; t++ {
		for first := v.bounds.First; first < v.bounds.End && err == nil; first += step {
			err = index.merge(ctx, t.span(spanOf(topology.SlotRange{First: first, End: min(first+step, v.bounds.End)})))
		}
	}
	v.upkeep.unmerged.CompareAndSwap(since, nil)
	return err
}
