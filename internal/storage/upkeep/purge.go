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
// whole volume again, and one serves for all the erasures since the last. journal/erasure.md has the alternatives.

// After a purge the next waits for purgeRests times as long, within bounds. That keeps to the day that
// docs/erasing.md promises for as long as all of a node's volumes take under six hours, and feeds under two.
const (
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
	done, err := k.Rewrite(ctx, v, &s.purging.left, roomBytes)
	if done && err == nil {
		done, err = v.PurgeSetAside(ctx, roomBytes)
	}
	s.purging.took += k.Now().Sub(began)
	if s.purgeAt = k.Now().Add(leastPurgeRest); !done || err != nil {
		return err
	}
	s.purgeAt = s.purgeAt.Add(min(purgeRests*s.purging.took, longestPurgeRest))
	v.Debt().Pay(s.purging.erasures)
	v.Purged(s.purging.took)
	s.purging = nil
	return v.Debt().Save()
}

// Rewrite does what is left of a purge, and reports whether that was all. It stops short if the disk lacks room.
func (k *Keeper) Rewrite(ctx context.Context, v Volume, left *[]history.Extent, roomBytes func() int64) (done bool, err error) {
	isLeft := func(e history.Extent) bool { return slices.Contains(*left, e) }
	bank := v.Live()
	_, err = k.collectSome(ctx, bank, new(bank.Inventory().victims(isLeft)), math.MaxInt64, roomBytes)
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
