package server

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/sys/poll"
)

// When a fleet starts, each of its connections asks for a map. Walking the others would cost the square of their number.
func TestASlotMapNeedsNoListOfConnections(t *testing.T) {
	r := startRig(t, nil)
	r.pauses.Start(poll.Now() + time.Hour) // as a pause of a busy host would need the list
	var peers []*peer
	for _, library := range []string{"go-redis", "redis-py", "ioredis", "node-redis"} {
		peers = append(peers, r.dialNamed(library))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range peers {
		p.play(`
			CLUSTER SLOTS -> [[0 …
			CLUSTER SHARDS -> [["slots" …
			CLUSTER NODES -> "… myself,master …"`)
	}
}
