package keyspace

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
)

func TestACountThatASplitOvertakesIsRefusedAndNotShort(t *testing.T) {
	cluster := (&topology.Cluster{Shards: 1}).WithRoom(1)
	after := cluster.MapAfter(1, func(topology.Shard) bool { return true })
	c := &Counter{Cluster: cluster, Do: func(calls []*call.Call) {
		cluster.SetMap(after)
		for _, q := range calls {
			if q.Reply = []byte("*2\r\n:5\r\n:0\r\n"); cluster.Route(q.Slot, q.Target) != after.ShardOf(q.Slot) {
				q.Outcome = call.Refused
			}
		}
	}}
	if got := c.Count(1, c.Shards(), 0); got.Cause == "" {
		t.Errorf("it counts %d keys of 10", got.Keys)
	}
	if got := c.Count(1, c.Shards(), 0); got.Cause != "" || got.Keys != 10 {
		t.Errorf("the next count is %+v", got)
	}
}
