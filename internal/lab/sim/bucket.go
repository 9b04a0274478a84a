package sim

import (
	"errors"
	"math"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/offload"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// One seed in bucketEvery has a bucket for history. It never fails, and is never swept, as old disks may come back.
const bucketEvery = 3

// openBucket uses one folder for all nodes, since their disks change places.
func (l *life) openBucket(s *store.Store) {
	if l.bucket != nil {
		s.Offload(store.Offloading{
			Config: offload.Config{
				Bucket: l.bucket, Folder: func() string { return "" }, Node: "any",
				Owner: func() offload.Owner { return offload.Owner{} }, BranchAt: func(topology.Slot) offload.Branch { return offload.Branch{} },
			},
			AtHome: func(_ *store.Tx, slot topology.Slot, _ []byte) bool { return slot%2 == 0 },
		})
	}
}

// moveFiles does what package node's movers do.
func (l *life) moveFiles(s *store.Store) {
	if l.bucket == nil {
		return
	}
	roomBytes := int64(math.MaxInt64)
	if l.holdsFetches {
		roomBytes = 0
	}
	for _, bank := range s.TieredBanks() {
		for moved, err := true, error(nil); moved; {
			before := s.RemoteBytes()
			if moved, err = s.Tier().Move(bank, roomBytes); err != nil && !errors.Is(err, store.ErrDamaged) {
				l.Fail(err)
			} else if s.RemoteBytes() > before {
				l.cover("a file went to the bucket")
			} else if moved {
				l.cover("a file came back from the bucket")
			}
		}
	}
}
