package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
)

// This file lets another process do one shard's part of a job, without looking at the other shards.

// An Excerpt is what it takes to read one shard of a moment that has all partitions.
type Excerpt struct {
	Origin  Origin
	Shard   topology.Shard
	Reading string
	Date    stream.Date
	Ends    bool
	// Holders are the shards that have slots.
	Holders []topology.Shard
}

// Excerpt returns that of a shard's Reading.
func (m *Moment) Excerpt(shard topology.Shard, reading string) Excerpt {
	return Excerpt{m.Origin, shard, reading, m.Date, m.ends, m.holders.Shards()}
}

// Excerpted returns the moment that Fixed would.
func (a *Archive) Excerpted(ctx context.Context, e Excerpt) (*Moment, error) {
	cluster := a.Topology()
	if !a.Same(&e.Origin) {
		return nil, Mismatch("another backup is at that URL")
	} else if !slices.Contains(e.Holders, e.Shard) || !cluster.CanHave(slices.Max(e.Holders)) {
		return nil, errors.New("the backup has no such shard")
	}
	holders := cluster.MapAfter(cluster.SplitOf(slices.Max(e.Holders)), func(s topology.Shard) bool { return slices.Contains(e.Holders, s) })
	return (&Moment{Archive: a, Date: e.Date, ends: e.Ends, holders: holders}).Fixed(ctx, e.Shard, e.Reading)
}

// Begun returns the generation that has some String, for a CopyWriter.
func (a *Archive) Begun(shard topology.Shard, folder string) (*Generation, error) {
	name, inShard := strings.CutPrefix(folder, shardFolder(shard))
	from, dated := dateIn(name)
	if !inShard || !dated || strings.Count(name, "/") != 1 {
		return nil, fmt.Errorf("%.64q names no generation of shard %d", folder, shard)
	}
	return &Generation{archive: a, Shard: shard, folder: folder, From: from}, nil
}

// RequireIndex fails unless a copy that another process has stored can be found from this one.
func (g *Generation) RequireIndex(ctx context.Context) error {
	if err := g.archive.load(ctx, g.folder+indexName, new(index)); err != nil {
		return fmt.Errorf("the node's copy is not there, as if its folder were not this one: %w", err)
	}
	return nil
}
