package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/base/progress"
	"github.com/homestead-db/homestead/internal/base/topology"
)

// Verify reads some loaded generations to their ends, as a restore would. It goes on after damage, and reports all of it.
func Verify(ctx context.Context, a *archive.Archive, generations []*archive.Generation, parallel int, log io.Writer) error {
	var total int64
	var moments []*archive.Moment
	for _, g := range generations {
		moments = append(moments, a.EndOf(g))
		bytes, err := a.EndOf(g).Bytes(ctx, []topology.Shard{g.Shard})
		if total += bytes; err != nil {
			return err
		}
	}
	meter := progress.New(log, "verifying", progress.Bytes, total)
	defer meter.Stop()
	var mu sync.Mutex
	var damage []error
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(parallel, 1))
	for i, m := range moments {
		group.Go(func() error {
			m.Advanced = meter.Add
			g, err := generations[i], error(nil)
			if g.Covers(g.From) {
				err = m.Each(ctx, g.Shard, func(*archive.Partition) error { return nil })
			}
			if err == nil || errors.Is(err, archive.ErrDamaged) {
				err = errors.Join(g.Damage, err)
			}
			if errors.Is(err, archive.ErrGone) {
				return nil
			} else if !errors.Is(err, archive.ErrDamaged) {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			damage = append(damage, err)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	} else if len(damage) > 0 {
		return fmt.Errorf("%d of %d generations cannot be restored:\n%w", len(damage), len(generations), errors.Join(damage...))
	}
	meter.Done()
	return nil
}
