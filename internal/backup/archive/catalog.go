package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
)

// abandonedAfter is the age at which an unfinished generation is taken to have lost its writer.
const abandonedAfter = stream.Date(24 * time.Hour)

// A Span is the dates from one to another, with both.
type Span struct{ From, To stream.Date }

// A Catalog has each shard's finished generations, from the oldest.
type Catalog [][]*Generation

// Catalog loads every generation. If its error is ErrDamaged, it still has all that could be loaded.
func (a *Archive) Catalog(ctx context.Context) (Catalog, error) {
	c, damage := make(Catalog, a.Shards), make([]error, a.Shards)
	err := inParallel(ctx, a.Shards, func(ctx context.Context, shard int) error {
		all, err := a.Generations(ctx, topology.Shard(shard))
		for _, g := range all {
			if err := g.Load(ctx); errors.Is(err, ErrDamaged) {
				damage[shard] = errors.Join(damage[shard], err)
			} else if err != nil {
				return err
			} else if g.Finished {
				c[shard] = append(c[shard], g)
			}
		}
		return err
	})
	return c, cmp.Or(err, errors.Join(damage...))
}

// Spans returns the dates that every shard can be read as of, in order.
func (c Catalog) Spans() []Span {
	common := []Span{{0, Forever}}
	for _, generations := range c {
		var own, both []Span
		for _, g := range generations {
			if n := len(own); n > 0 && g.From <= own[n-1].To {
				own[n-1].To = max(own[n-1].To, g.End.Date)
			} else {
				own = append(own, Span{g.From, g.End.Date})
			}
		}
		for _, a := range common {
			for _, b := range own {
				if s := (Span{max(a.From, b.From), min(a.To, b.To)}); s.From <= s.To {
					both = append(both, s)
				}
			}
		}
		common = both
	}
	return common
}

// covering returns a shard's last generation that can be read as of a date, or nil.
func (a *Archive) covering(ctx context.Context, shard topology.Shard, date stream.Date) (*Generation, error) {
	for notAfter := date; ; {
		g, err := a.Newest(ctx, shard, notAfter)
		if g == nil || g.Covers(date) {
			return g, err
		}
		notAfter = g.From - 1
	}
}

// furthest returns the generation of a shard that ends last, or nil. That is the newest, unless a
// second writer has gone on with the one before.
func (a *Archive) furthest(ctx context.Context, shard topology.Shard) (*Generation, error) {
	newest, err := a.Newest(ctx, shard, Forever)
	if newest == nil {
		return nil, err
	}
	before, err := a.Newest(ctx, shard, newest.From-1)
	if before != nil && before.End.Date > newest.End.Date {
		return before, nil
	} else if errors.Is(err, ErrDamaged) { // the newest does without it
		err = nil
	}
	return newest, err
}

// Prune deletes those of a shard's generations that no date from the cutoff on needs, but never
// the newest. It returns them. If dry is set, that is all that it does.
func (a *Archive) Prune(ctx context.Context, shard topology.Shard, cutoff stream.Date, dry bool) (pruned []*Generation, _ error) {
	newest, err := a.Newest(ctx, shard, Forever)
	if newest == nil {
		return nil, err
	}
	all, err := a.Generations(ctx, shard)
	if err != nil {
		return nil, err
	}
	next := newest // the first sound one after g
	for _, g := range slices.Backward(slices.DeleteFunc(all, func(g *Generation) bool { return g.From >= newest.From })) {
		switch err := g.Load(ctx); {
		case errors.Is(err, ErrDamaged): // its end is unknown, so it stays until the next has all the dates that are kept
			if next.From > cutoff {
				continue
			}
		case err != nil:
			return pruned, err
		case g.Finished:
			if next = g; g.End.Date >= cutoff {
				continue
			}
		case g.From >= min(cutoff, newest.End.Date-abandonedAfter):
			continue
		}
		if pruned = append(pruned, g); !dry {
			if err := g.Delete(ctx); err != nil {
				return pruned, err
			}
		}
	}
	return pruned, nil
}
