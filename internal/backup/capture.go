package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/pull"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

// Capture returns a running cluster as of one moment, which is after the cluster's Began. It has the named
// partitions, or else all. They are kept in a new folder inside scratch, under a key that is never stored, until remove is called.
func Capture(ctx context.Context, cluster *pull.Cluster, names [][]byte, scratch string, log io.Writer) (_ *archive.Moment, remove func() error, err error) {
	dir, err := os.MkdirTemp(scratch, "homestead-capture-")
	if err != nil {
		return nil, nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(dir))
		}
	}()
	a, err := archive.Create(ctx, bucket.Folder(dir), []byte(rand.Text()), cluster.Origin)
	if err != nil {
		return nil, nil, err
	}
	o := Options{Reader: "capture " + rand.Text(), Every: time.Duration(archive.Forever), Parallel: Parallel(0), Log: log, capturing: true}
	if len(names) > 0 {
		wanted, shape := map[string]bool{}, a.Topology()
		newest := shape.MapAfter(cluster.Splits, func(topology.Shard) bool { return true })
		for _, name := range names {
			for shard := newest.ShardOf(partition.Slot(name)); !slices.Contains(o.Shards, shard); shard = shape.ParentOf(shard) { // any may have it
				o.Shards = append(o.Shards, shard)
			}
			wanted[string(name)] = true
		}
		o.Wanted = func(name []byte) bool { return wanted[string(name)] }
	}
	date, err := Create(ctx, cluster, a, o)
	if err != nil {
		return nil, nil, err
	}
	m, err := a.At(ctx, date, names)
	if err != nil {
		return nil, nil, err
	}
	m.Scratch = scratch
	return m, func() error { return os.RemoveAll(dir) }, nil
}
