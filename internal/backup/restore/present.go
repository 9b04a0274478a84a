package restore

import (
	"context"
	"errors"
	"io"

	"github.com/homestead-db/homestead/internal/backup"
	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/pull"
)

// This file reads what a running cluster stores beside its keys.

const captureRate = 128 << 20

// eachPresent visits some partitions as they are now, or else all, with one visitor after another.
func eachPresent(ctx context.Context, cluster *pull.Cluster, names [][]byte, scratch string, log io.Writer, visitors ...func(*archive.Partition) error) error {
	present, remove, err := backup.Capture(ctx, cluster, names, scratch, log)
	if err != nil {
		return err
	}
	for _, visit := range visitors {
		for _, shard := range present.ShardsRead() {
			if err := present.Each(ctx, shard, visit); err != nil {
				return errors.Join(err, remove())
			}
		}
	}
	return remove()
}
