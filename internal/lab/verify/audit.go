package verify

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/history"
)

const (
	// recoveryTimeout is how long a cluster may take to get over a fault.
	recoveryTimeout = 2 * time.Minute
	auditors        = 32
)

// audit reads the whole journal of every partition that was used: from its home,
// and then from each region's own copy.
func (r *recorder) audit(ctx context.Context) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	partitions := slices.Sorted(maps.Keys(r.guardCounts))
	var group sync.WaitGroup
	for first := range auditors {
		group.Go(func() {
			c := r.newClient(0, uint64(first))
			defer c.close()
			for i := first; i < len(partitions) && ctx.Err() == nil; i += auditors {
				if err := c.audit(ctx, partitions[i]); err != nil {
					stop(err)
				}
			}
		})
	}
	group.Wait()
	return context.Cause(ctx)
}

func (c *client) audit(ctx context.Context, partition string) error {
	auditAt := func(level history.Level, region func() string) error {
		q := request{Op: history.Op{Kind: history.Audit, Partition: partition, Level: level}}
		return await(ctx, recoveryTimeout, func() error {
			if e := c.endpointIn(region()); !c.send(ctx, e, q) {
				return fmt.Errorf("%s does not answer a %s read of {%s}", e.Name, level, partition)
			}
			return nil
		})
	}
	err := auditAt(history.Strong, c.anyRegion)
	for _, region := range c.regions {
		if err == nil {
			err = auditAt(history.Bounded, func() string { return region })
		}
	}
	return err
}

// CompareReplicas waits until every shard has all its replicas, with equal content.
// The target's endpoints must be all of the cluster's nodes, and nobody may write.
func CompareReplicas(ctx context.Context, target *Target) error {
	return await(ctx, recoveryTimeout, func() error { return compareReplicas(target) })
}

func compareReplicas(target *Target) error {
	holders := map[int]map[string][]string{} // by shard, then digest
	for _, e := range target.Endpoints {
		var replicas []struct {
			Shard  int
			Digest string
		}
		reply, err := target.call(e, "HS.ADMIN", "DIGEST")
		if err == nil {
			err = json.Unmarshal(reply.Bytes, &replicas)
		}
		if err != nil {
			return fmt.Errorf("%s gives no digests: %w", e.Name, err)
		}
		for _, r := range replicas {
			if holders[r.Shard] == nil {
				holders[r.Shard] = map[string][]string{}
			}
			holders[r.Shard][r.Digest] = append(holders[r.Shard][r.Digest], e.Name)
		}
	}
	if len(holders) == 0 {
		return errors.New("no node holds a replica")
	}
	want := topology.CellSize * len(target.regions())
	for shard := range len(holders) {
		nodes := slices.Concat(slices.Collect(maps.Values(holders[shard]))...)
		switch {
		case len(holders[shard]) > 1:
			return fmt.Errorf("the replicas of shard %d differ: %v", shard, holders[shard])
		case len(nodes) < want:
			return fmt.Errorf("shard %d has %d of its %d replicas: %v", shard, len(nodes), want, nodes)
		}
	}
	return nil
}
