package node

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/node/status"
	"github.com/homestead-db/homestead/internal/storage/folder"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

// All that a process has is sized by the number of shards, and some of it is read without locks. So it starts again, in place, to
// make room for more. "homestead shards split" has the nodes do that in turn, before it gives the order.

// savedRoom returns what the node's last process knew it to need. If that is too little, its log or its peers will show it.
func savedRoom(p *config.Process) int {
	if p.IsGateway() {
		return 0
	}
	saved, _ := os.ReadFile(filepath.Join(p.Dir, folder.Directory))
	return directory.SavedRoom(p.Cluster, saved)
}

// spareSplits are left to a gateway, for which room costs little. All would otherwise close their clients' connections at each split.
const spareSplits = 2

func withRoom(p *config.Process, splits int) *config.Process {
	for spare := 0; p.IsGateway() && spare < spareSplits && p.Cluster.Shards<<(splits+1) <= topology.Slots; spare++ {
		splits++
	}
	sized := *p
	sized.Cluster = p.Cluster.WithRoom(splits)
	return &sized
}

// shards presents a node to those who ask about the cluster's shards, or split them.
type shards struct{ *node }

// watch starts the process again if the shards have outgrown it. One that has clients by now waits a little, so that not all go at once.
func (s shards) watch(ctx context.Context) {
	const interval, spread = 50 * time.Millisecond, 2 * time.Second
	for began, wait := time.Now(), interval; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		if needed := s.host.Directory().RoomNeeded(); needed > s.config.Cluster.Room {
			s.startAgain(host.NeedsRoom(needed))
		} else if time.Since(began) > spread {
			wait = rand.N(spread)
		}
	}
}

// describe carries out HS.ADMIN SHARDS.
func (s shards) describe() ([]byte, error) {
	reply := status.Shards{Obstacle: s.obstacle()}
	s.onHost(func() { reply.ShardStatus = s.host.Directory().Shards() })
	return json.Marshal(reply)
}

func (s shards) obstacle() string {
	if s.config.IsGateway() {
		return ""
	}
	if lack := lackOfSpace(s.disk.Usage().Usage, s.store.RemoteBytes()); lack != "" {
		return s.self.Name + " " + lack
	} else if !s.storeHangs() && len(s.store.GivenUp()) > 0 {
		return s.self.Name + " has data set aside, which erasures in the new shards would not reach: deal with that first, as `homestead status` says"
	} else if s.fenced() {
		return "the cluster is being restored: finish that first"
	} else if s.transport.ServesGatewayBelow(split.Since) {
		return s.self.Name + " serves a gateway of an older release, which would not find the new shards: upgrade that first"
	}
	return ""
}

// fenced reports whether any of the node's replicas has a whole restore's fence.
func (s shards) fenced() (fenced bool) {
	s.onHost(func() {
		fenced = slices.ContainsFunc(s.host.Cells(), func(c *cell.Cell) bool {
			lanes, _ := c.Relay().FencedLanes()
			return lanes != 0
		})
	})
	return fenced
}

// lackOfSpace says why a disk is too full for a split, if it is. A new shard's history is on the disk until the bucket has taken it.
func lackOfSpace(u headroom.Usage, inBucket int64) string {
	needed := u.ReserveBytes() + (u.StoredBytes+inBucket)/2
	if u.FreeBytes >= needed {
		return ""
	}
	return fmt.Sprintf("needs %d MiB free, to hold half of its data twice for a while, and has %d: add nodes or disk space", needed>>20, u.FreeBytes>>20)
}

// gatewayFormat returns what a gateway must read. An older one would refuse half of the keys of a cluster that has been split.
func (s shards) gatewayFormat() wire.Version {
	if s.config.Cluster.Room > 0 {
		return max(s.host.Founding().ID().Format(), split.Since)
	}
	return s.host.Founding().ID().Format()
}

// split carries out HS.ADMIN SPLIT, or else MAKE-ROOM. Both name the number of shards to have, so that a repeat does not double them again.
func (s shards) split(ctx context.Context, word string, order bool) ([]byte, error) {
	cluster := s.config.Cluster
	count, err := strconv.Atoi(word)
	splits := cluster.SplitOf(topology.Shard(count - 1))
	if err != nil || count != cluster.Shards<<splits || count < cluster.ShardCount() {
		return nil, directory.Refuse("the cluster's %d shards can only be doubled", cluster.ShardCount())
	} else if !s.opening.done.Load() {
		return nil, s.opening.refusal()
	} else if err := directory.CheckSplitFormat(s.host.Format()); err != nil {
		return nil, err
	} else if obstacle := s.obstacle(); obstacle != "" && splits > cluster.Splits() { // the order needs every node to have made room
		return nil, directory.Refuse("%s", obstacle)
	} else if order {
		return []byte("OK"), s.awaitDirectory(ctx, func(done func(error)) { s.host.Directory().Split(splits, done) })
	}
	if s.onHost(func() { err = s.host.Directory().CheckSplit(splits) }); err == nil && splits > cluster.Room {
		s.startAgain(host.NeedsRoom(splits))
	}
	return []byte("OK"), err
}
