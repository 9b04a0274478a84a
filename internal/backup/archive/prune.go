package archive

import (
	"context"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
)

// abandonedAfter is the age at which an unfinished generation is taken to have lost its writer.
const abandonedAfter = stream.Date(24 * time.Hour)

// Prune deletes those of a shard's generations that no date from the cutoff on needs, but never
// the newest. It returns them. If dry is set, that is all that it does.
func (a *Archive) Prune(ctx context.Context, shard topology.Shard, cutoff stream.Date, dry bool) (pruned []*Generation, _ error) {
	all, err := a.prunable(ctx, shard, cutoff)
	var newest, next *Generation // next is the first sound one after g
	for _, g := range slices.Backward(all) {
		switch {
		case newest == nil:
			if g.Finished && g.Damage == nil {
				newest, next = g, g
			}
			continue
		case g.Damage != nil: // its end may be unknown, so it stays until the next has all the dates that are kept
			if next.From > cutoff || g.End.Date >= cutoff {
				continue
			}
		case g.Finished:
			if next = g; g.End.Date >= cutoff {
				continue
			}
		case g.From >= min(cutoff, newest.End.Date-abandonedAfter) && next.From > cutoff: // or else it would add no date that is kept
			continue
		}
		if pruned = append(pruned, g); !dry {
			if err := g.Delete(ctx); err != nil {
				return pruned, err
			}
		}
	}
	return pruned, err
}

// prunable skims the generations that begin by the cutoff, and the last ones back to one that is sound. No other bears on pruning.
func (a *Archive) prunable(ctx context.Context, shard topology.Shard, cutoff stream.Date) ([]*Generation, error) {
	if a.version() < receiptsFormat {
		return a.skimmed(ctx, shard)
	}
	all, err := a.Generations(ctx, shard)
	var skimmed []*Generation
	for i, sound := len(all)-1, false; i >= 0 && err == nil; i-- {
		if g := all[i]; !sound || g.From <= cutoff {
			err = g.skim(ctx)
			skimmed, sound = append(skimmed, g), sound || g.Finished && g.Damage == nil
		}
	}
	if slices.Reverse(skimmed); err != nil {
		return nil, err
	}
	return skimmed, nil
}

// LatestMoment is Catalog's Latest, for a fraction of the requests: it loads only the generations that have that date.
// It takes the word of those in format 6, as every node would otherwise read every shard's log.
func (a *Archive) LatestMoment(ctx context.Context) (stream.Date, error) {
	c, err := a.catalog(ctx, func(*Generation, context.Context) error { return nil })
	for err == nil {
		latest := c.Latest()
		covering := slices.DeleteFunc(c.All(), func(g *Generation) bool { return !g.Covers(latest) || g.Copy.Erasures == 0 })
		err = inParallel(ctx, len(covering), func(ctx context.Context, i int) error { return covering[i].Load(ctx) })
		if err == nil && !slices.ContainsFunc(covering, func(g *Generation) bool { return !g.Covers(latest) }) {
			return latest, nil
		}
	}
	return 0, err
}
