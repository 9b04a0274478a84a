package node

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/storage/folder"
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

func withRoom(p *config.Process, splits int) *config.Process {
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

// gatewayFormat returns what a gateway must read. An older one would refuse half of the keys of a cluster that has been split.
func (s shards) gatewayFormat() wire.Version {
	if s.config.Cluster.Room > 0 {
		return max(s.host.Founding().ID().Format(), split.Since)
	}
	return s.host.Founding().ID().Format()
}
