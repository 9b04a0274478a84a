package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
)

// A pruner deletes what only old moments need, for all of one process's followers.
// It goes by the archive's own dates, so a machine's wrong clock deletes nothing.
type pruner struct {
	every, keep time.Duration
	// latest has a date that every shard has been found to reach, unless someone is looking for a later one.
	latest chan stream.Date
}

func newPruner(every, keep time.Duration) *pruner {
	p := &pruner{every, keep, make(chan stream.Date, 1)}
	p.latest <- 0
	return p
}

func (p *pruner) run(ctx context.Context, a *archive.Archive, shard topology.Shard, report func(error)) {
	for ; ctx.Err() == nil; sleep(ctx, min(p.every, time.Hour)) {
		if err := p.prune(ctx, a, shard); err != nil && ctx.Err() == nil {
			report(fmt.Errorf("pruning shard %d: %w", shard, err))
		}
	}
}

// prune spares the latest moment that all shards have, as another's backup may have stalled.
func (p *pruner) prune(ctx context.Context, a *archive.Archive, shard topology.Shard) (err error) {
	ctx = archive.WithoutJournals(ctx)
	newest, err := a.Newest(ctx, shard, archive.Forever)
	if newest == nil || err != nil {
		return err
	}
	cutoff := newest.End.Date - stream.Date(p.keep)
	if shard == 0 { // last, as it may take a while
		defer func() { err = errors.Join(err, a.PruneJournals(ctx, cutoff, newest.End.Date)) }()
	}
	if due, err := a.Prune(ctx, shard, cutoff, true); len(due) == 0 {
		return err
	}
	latest, err := p.latestMoment(ctx, a, cutoff)
	if err != nil {
		return err
	} else if latest > 0 {
		cutoff = min(cutoff, latest)
	}
	if cutoff, err = a.Spare(ctx, cutoff, false); err == nil {
		_, err = a.Prune(ctx, shard, cutoff, false)
	}
	return err
}

// latestMoment looks at every shard only if the last answer is not late enough.
func (p *pruner) latestMoment(ctx context.Context, a *archive.Archive, enough stream.Date) (latest stream.Date, err error) {
	select {
	case latest = <-p.latest:
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	if latest < enough {
		latest, err = a.LatestMoment(ctx)
	}
	p.latest <- latest
	return latest, err
}
