package upkeep

import (
	"context"
	"time"
)

// Pebble's own merges wait for further writes. On a disk that is nearly full there will be none.

const (
	// QuietTime without a checkpoint has a volume's tables merged, if mergedDeadShare of them is deleted.
	QuietTime        = time.Minute
	mergedDeadShare  = 0.2
	mergedPieceBytes = 64 << 20
	// Nothing counts what is overwritten, so after idleTime all that has piled up is taken for that.
	// A shard that is written to at all has checkpoints more often.
	idleTime = 20 * time.Minute
)

func (k *Keeper) merge(ctx context.Context, v Volume, roomBytes func() int64) error {
	since, thrifty := v.Schedule().unmerged.Load(), k.Pace.Thrifty.Load()
	// Collections do count the pointers that were overwritten, so for those a pause will do.
	replaced := v.Schedule().replaced
	counted := since != nil && replaced > 0 && v.Saved() && float64(replaced) > mergedDeadShare*float64(v.Live().Inventory().entries())
	if since == nil || !thrifty && !counted && k.Now().Sub(*since) < QuietTime {
		return nil
	}
	t, err := v.Tables()
	deadBytes := t.DeletedBytes
	if counted || k.Now().Sub(*since) >= idleTime {
		deadBytes += t.LayeredBytes
	}
	worthwhile := thrifty || float64(deadBytes) > mergedDeadShare*float64(t.Bytes)
	if err != nil || !worthwhile || min(t.Bytes, t.UnmergedBytes+mergedPieceBytes) > roomBytes() {
		return err
	}
	defer v.Schedule().unmerged.CompareAndSwap(since, nil)
	v.Schedule().replaced = 0
	return v.Merge(ctx, 1+t.Bytes/mergedPieceBytes)
}

// A probe costs about as much CPU as merging so many bytes.
const probeBytes = 100

// mergeLayers is for a replica whose requests often miss its memory. Each lookup searches every checkpoint that has yet
// to be merged, so those are merged early once that has cost as much as an extra merge does. Followers never are.
func (k *Keeper) mergeLayers(ctx context.Context, v Volume, roomBytes func() int64) error {
	const leastBytes, mostBytes = 8 << 20, 128 << 20 // that it rewrites beside the layers, with its fixed costs
	t, err := v.Tables()
	extra := min(max(t.Bytes-t.LayeredBytes, leastBytes), mostBytes)
	if err != nil || t.Probes*probeBytes < extra || 2*(t.LayeredBytes+extra) > roomBytes() || v.Live().Damage() != nil {
		return err
	}
	return v.MergeLayers(ctx)
}
