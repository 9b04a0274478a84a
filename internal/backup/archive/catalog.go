package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
)

// A Span is the dates from one to another, with both.
type Span struct{ From, To stream.Date }

func (s Span) compare(other Span) int { return cmp.Compare(s.From, other.From) }

// A Catalog is all that an archive has.
type Catalog struct {
	// Shards has the finished generations of each, from the oldest.
	Shards   [][]*Generation
	founding int // of those
}

// Catalog loads every generation, damaged ones too.
func (a *Archive) Catalog(ctx context.Context) (Catalog, error) {
	return a.catalog(ctx, (*Generation).Load)
}

// catalog skims every generation, and passes on those that are finished.
func (a *Archive) catalog(ctx context.Context, then func(*Generation, context.Context) error) (Catalog, error) {
	ctx = surveying(ctx)
	shards, err := a.AllShards(ctx)
	c := Catalog{make([][]*Generation, len(shards)), a.Shards}
	if err != nil {
		return c, err
	}
	return c, inParallel(ctx, len(shards), func(ctx context.Context, shard int) error {
		all, err := a.skimmed(ctx, topology.Shard(shard))
		for _, g := range finished(all) {
			if err := then(g, ctx); err != nil {
				return err
			}
		}
		c.Shards[shard] = finished(all)
		return err
	})
}

// All returns the generations of every shard.
func (c Catalog) All() []*Generation { return slices.Concat(c.Shards...) }

func (c Catalog) needs() map[topology.Shard]stream.Date {
	all := moves{}
	for _, g := range c.All() {
		all.add(g.End.Moves.list())
	}
	return all.needs(c.founding)
}

func (c Catalog) of(shard topology.Shard) []*Generation {
	if int(shard) >= len(c.Shards) {
		return nil
	}
	return c.Shards[shard]
}

// Lacking lists the shards that have had slots, and have no finished copy.
func (c Catalog) Lacking() []topology.Shard {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.needs())), func(s topology.Shard) bool { return len(c.of(s)) > 0 })
}

// Damage names what the generations lack.
func (c Catalog) Damage() (damage error) {
	for _, g := range c.All() {
		damage = errors.Join(damage, g.Damage)
	}
	return damage
}

// skimmed returns all of a shard's generations, from the oldest.
func (a *Archive) skimmed(ctx context.Context, shard topology.Shard) ([]*Generation, error) {
	all, err := a.Generations(ctx, shard)
	if err == nil {
		err = inParallel(ctx, len(all), func(ctx context.Context, i int) error { return all[i].skim(ctx) })
	}
	if last := len(all) - 1; err == nil && last >= 0 && !all[last].Finished && a.version() < receiptsFormat {
		err = all[last].presumeFinished(ctx, all[:last])
	}
	if err != nil {
		return nil, err
	}
	return all, nil
}

func finished(all []*Generation) []*Generation {
	return slices.DeleteFunc(slices.Clone(all), func(g *Generation) bool { return !g.Finished })
}

// Spans returns the dates that every shard can be read as of, in order.
func (c Catalog) Spans() []Span {
	common := []Span{{0, Forever}}
	for shard, from := range c.needs() {
		var all, own, both []Span
		if from > 0 {
			all = []Span{{0, from - 1}}
		}
		for _, g := range c.of(shard) {
			all = append(all, g.spans()...)
		}
		for _, s := range slices.SortedFunc(slices.Values(all), Span.compare) {
			if n := len(own); n > 0 && s.From <= own[n-1].To {
				own[n-1].To = max(own[n-1].To, s.To)
			} else {
				own = append(own, s)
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

// Latest returns the last of those dates, or zero.
func (c Catalog) Latest() stream.Date {
	if spans := c.Spans(); len(spans) > 0 {
		return spans[len(spans)-1].To
	}
	return 0
}

// covering returns a shard's last generation that can be read as of a date, or nil.
func (a *Archive) covering(ctx context.Context, shard topology.Shard, date stream.Date) (*Generation, error) {
	all, err := a.Generations(ctx, shard)
	for i := len(all) - 1; i >= 0 && err == nil; i-- {
		if g := all[i]; g.From > date {
			continue
		} else if err = g.skim(ctx); err != nil || !g.hasCopy {
			continue
		} else if err = g.Load(ctx); err == nil && g.Covers(date) {
			return g, nil
		}
	}
	return nil, err
}

// furthest returns the finished generation that claims to end last, or nil. That is the
// newest, unless a second writer has gone on with an earlier one.
func furthest(all []*Generation) (best *Generation) {
	for _, g := range slices.Backward(finished(all)) {
		if best == nil && g.endUnknown {
			return g
		} else if best == nil || best.claimed.Date < g.claimed.Date {
			best = g
		}
	}
	return best
}

// last returns the generation that has a shard's last writes, or nil if it has none or they cannot be read.
func (a *Archive) last(ctx context.Context, shard topology.Shard) (*Generation, error) {
	all, err := a.skimmed(ctx, shard)
	g := furthest(all)
	if g == nil {
		return nil, err
	} else if err := g.Load(ctx); err != nil || g.short() || g.endUnknown || !g.Finished {
		return nil, err
	}
	return g, nil
}
