package outbox

import (
	"bytes"
	"errors"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func TestAWholeRestoreIsRefusedDuringASplit(t *testing.T) {
	cluster := (&topology.Cluster{Shards: 2}).WithRoom(1)
	cluster.SetMap(cluster.MapAfter(1, func(s topology.Shard) bool { return s == 2 }))
	if _, err := (Admin{Cluster: cluster}).Fence(bytes.Fields([]byte("ON 0"))); !errors.Is(err, errSplitting) {
		t.Errorf("raising the fence gives %v", err)
	}
}
