package upkeep

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/storage/history"
)

// An erased user's values may be anywhere in a volume: dead in any history file, a part of any file's dictionary, under a
// deletion in any table. And nothing says where those lie that were overwritten long before. So a purge writes the
// whole volume again, and one serves for all the erasures since the last. journal/decisions/erasure.md has the alternatives.

// docs/operating/erasing.md promises a day, of which feeds may take two hours. An erasure that just misses a purge waits
// for the end of that one, for a pause, and then for a purge of each of the node's volumes.
const (
	// The pause is cut short to fit all that into purgeCycle.
	purgeCycle = 20 * time.Hour
	// The volumes share purgeRamp, in which their pace rises to full speed. So pacing delays them all by at most half of it.
	purgeRamp = 8 * time.Hour
	// Otherwise the pause is purgeRests times what the purge took, within bounds.
	purgeRests                       = 100
	leastPurgeRest, longestPurgeRest = 10 * time.Second, 10 * time.Hour
)

// A purge is one that is under way.
type purge struct {
	erasures uint64
	// left are the history files that it has yet to write again.
	left []history.Extent
	took time.Duration
}

func (k *Keeper) purge(ctx context.Context, v Volume, roomBytes func() int64) error {
	s, began := v.Schedule(), k.Now()
	if _, due := v.Debt().Due(); !due || began.Before(s.purgeAt) || v.Live().Damage() != nil {
		return nil
	}
	if s.purging == nil {
		s.purging = new(purge)
		s.purging.erasures, s.purging.left = v.BeginPurge()
	}
	defer k.Pace.Upkeep.Quicken(purgeRamp / time.Duration(k.volumes))()
	done, err := k.Rewrite(ctx, v, &s.purging.left, roomBytes)
	if done && err == nil {
		done, err = v.PurgeSetAside(ctx, roomBytes)
	}
	s.purging.took += k.Now().Sub(began)
	if s.purgeAt = k.Now().Add(leastPurgeRest); !done || err != nil {
		return err
	}
	spare := max(0, purgeCycle-time.Duration(k.volumes+1)*s.purging.took)
	s.purgeAt = s.purgeAt.Add(min(purgeRests*s.purging.took, longestPurgeRest, spare))
	v.Purged(s.purging.took)
	v.Debt().Pay(s.purging.erasures)
	s.purging = nil
	return v.Debt().Save()
}

// Rewrite does what is left of a purge, and reports whether that was all. It stops short if the disk lacks room.
func (k *Keeper) Rewrite(ctx context.Context, v Volume, left *[]history.Extent, roomBytes func() int64) (done bool, err error) {
	isLeft := func(e history.Extent) bool { return slices.Contains(*left, e) }
	bank := v.Live()
	_, err = k.collectSome(ctx, bank, new(bank.Inventory().victims(isLeft)), nil, 0, math.MaxInt64, roomBytes)
	if err != nil || slices.ContainsFunc(v.Live().Inventory().Files, isLeft) {
		return false, err
	}
	*left = nil
	t, err := v.Tables()
	if err != nil || max(min(t.Bytes, t.UnmergedBytes+mergedPieceBytes), v.LargestOutcomeFile()) > roomBytes() {
		return false, err
	}
	if err := v.RedactOutcomes(ctx); err != nil {
		return false, err
	}
	return true, v.Merge(ctx, 1+t.Bytes/mergedPieceBytes)
}
