package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/offload"
	"github.com/homestead-db/homestead/internal/storage/store"
	"github.com/homestead-db/homestead/internal/sys/tick"
)

const (
	// fileMovers go between the disk and the bucket side by side, as one connection to S3 carries under 100 MB/s.
	fileMovers = 4
	// A sweep of the bucket comes every sweepInterval, or after dueSweepInterval if it is known to have work.
	sweepInterval, dueSweepInterval = time.Minute, 5 * time.Second
)

// openBucket gives the store its region's bucket for history, if there is one.
func (n *node) openBucket() {
	cluster := n.config.Cluster
	if n.config.HistoryBucket == nil {
		return
	}
	n.founding.Store(uint64(n.folder.Founding))
	n.store.Offload(store.Offloading{
		Config: offload.Config{
			Bucket: n.config.HistoryBucket, Folder: n.historyFolder, Node: n.self.Name,
			Owner: sync.OnceValue(n.bucketOwner), BranchAt: n.branchAt, Serves: n.servesBranch, Claim: n.bucketClaim(),
		},
		AtHome: func(tx *store.Tx, slot topology.Slot, key []byte) bool {
			name, _ := layout.Owner(slot, store.History, key)
			header := partition.First(cluster, name, partition.Hash(name))
			if stored, found := tx.Get(store.Headers, name); found {
				header, _ = partition.DecodeHeader(stored) // a mistake costs only time
			}
			return n.host.Directory().Membership().HomeOf(header.Lane.Native(), cluster) == n.self.Region
		},
	})
}

// historyFolder is named after the founding, as a cluster that is restored from copies of this one's folders
// has the same id and nodes. Each would delete the other's objects.
func (n *node) historyFolder() string {
	cluster := n.config.Cluster
	return fmt.Sprintf("history-%s/%v/%s/", cluster.ID, founding.ID(n.founding.Load()), cluster.Regions[n.self.Region])
}

// tendBucket moves files to and from it, and sweeps it, until ctx ends.
func (n *node) tendBucket(ctx context.Context, running *sync.WaitGroup) {
	tier := n.store.Tier()
	if tier == nil {
		return
	}
	for range fileMovers {
		running.Go(func() { tick.Every(ctx, tendInterval, func() { n.moveFiles(ctx, tier) }) })
	}
	running.Go(func() { n.tendClaim(ctx, tier) })
	var sweptAt time.Time
	running.Go(func() {
		tick.Every(ctx, dueSweepInterval, func() {
			if !n.opening.done.Load() || n.founding.Load() == 0 || !tier.SweepDue() && time.Since(sweptAt) < sweepInterval {
				return
			}
			nodes := n.nodesOnceReady()
			if err := tier.Sweep(n.store.TieredBanks(), nodes); err != nil && !errors.Is(err, store.ErrDamaged) {
				n.logger.Warn("cannot sweep the bucket for history", "error", err)
			} else if err == nil && nodes != nil {
				n.listSpared(tier.Spared())
			}
			sweptAt = time.Now()
		})
	})
}

func (n *node) moveFiles(ctx context.Context, tier *offload.Tier) {
	if !n.opening.done.Load() {
		return
	}
	tier.Owner() // which is saved before a restart could hide that the folder is a copy
	for more := true; more && ctx.Err() == nil; {
		more = false
		for _, bank := range n.store.TieredBanks() {
			u := n.disk.Usage() // a fetch must not be what stops writes, so it leaves them a twentieth
			moved, err := tier.Move(bank, (u.FreeBytes-u.ReserveBytes()-u.StoredBytes/20)/(2*fileMovers))
			if more = more || moved; err != nil && !errors.Is(err, store.ErrDamaged) && ctx.Err() == nil {
				world{n}.Fail(fmt.Errorf("moving history to or from the bucket: %w", err))
			}
		}
	}
}

// nodesOnceReady names those of the region, or none while this one is not ready.
func (n *node) nodesOnceReady() (names []string) {
	if len(n.status().Waiting) == 0 {
		for _, member := range n.host.Directory().Record(n.self.Region).Nodes {
			names = append(names, member.Name)
		}
	}
	return names
}
