package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/node/status"
	"github.com/homestead-db/homestead/internal/storage/bucket"
	"github.com/homestead-db/homestead/internal/sys/tick"
)

// versioningInterval is how often a node asks its buckets whether they keep what it deletes.
const versioningInterval = time.Minute

// A keyedBucket has its key in the node's file.
type keyedBucket struct {
	key string
	bucket.Bucket
}

func bucketsOf(p *config.Process) (all []keyedBucket) {
	if p.HistoryBucket != nil {
		all = append(all, keyedBucket{"history_bucket", p.HistoryBucket})
	}
	if p.Backup != nil {
		all = append(all, keyedBucket{"backup.to", p.Backup.To})
	}
	return all
}

func checkMarkers(p *config.Process) (err error) {
	for _, b := range bucketsOf(p) {
		if unmarked := bucket.CheckMarker(b.Bucket); unmarked != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", b.key, unmarked))
		}
	}
	return err
}

// watchVersioning runs until ctx ends.
func (n *node) watchVersioning(ctx context.Context) {
	var last status.Buckets
	ask := func() {
		answers := askVersioning(ctx, n.config, last)
		last = answers
		n.versioning.Store(&answers)
	}
	ask()
	tick.Every(ctx, versioningInterval, ask)
}

// askVersioning keeps the last answer of a bucket that is down, which is reported in other ways.
func askVersioning(ctx context.Context, p *config.Process, last status.Buckets) (now status.Buckets) {
	for _, b := range bucketsOf(p) {
		versioned, err := bucket.Versioned(ctx, b.Bucket)
		hidden := errors.Is(err, bucket.ErrVersioningHidden)
		if err != nil && !hidden {
			versioned, hidden = slices.Contains(last.Versioned, b.key), slices.Contains(last.MaybeVersioned, b.key)
		}
		if versioned {
			now.Versioned = append(now.Versioned, b.key)
		} else if hidden {
			now.MaybeVersioned = append(now.MaybeVersioned, b.key)
		}
	}
	return now
}

// bucketStatus needs a store that responds.
func (n *node) bucketStatus() (s status.Buckets) {
	if asked := n.versioning.Load(); asked != nil {
		s = *asked
	}
	s.Failing, s.ClearObjects = n.store.Tier().Failing(), n.store.ClearObjects()
	return s
}
