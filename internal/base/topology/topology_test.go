package topology

import (
	"slices"
	"testing"
	"time"
)

func TestShardsDivideTheSlotsEvenly(t *testing.T) {
	for _, shards := range []int{1, 3, 7, 12, 1000, 1024, Slots} {
		c, next := &Cluster{Shards: shards}, Slot(0)
		for shard := range Shard(shards) {
			slots := c.SlotsOf(shard)
			if size := int(slots.End - slots.First); slots.First != next || size < Slots/shards || size > Slots/shards+1 {
				t.Fatalf("shard %d of %d has slots %v, after %d", shard, shards, slots, next)
			}
			for ; next < slots.End; next++ {
				if got := c.ShardOf(next); got != shard {
					t.Fatalf("slot %d is in shard %d of %d, want %d", next, got, shards, shard)
				}
			}
		}
		if next != Slots {
			t.Fatalf("%d shards end at slot %d", shards, next)
		}
	}
}

func TestRegionsByDistance(t *testing.T) {
	c := &Cluster{
		Regions: []string{"a", "b", "c", "d"},
		RTT:     [][]time.Duration{{0, 9, 5, 5}, {9, 0, 0, 1}, {5, 0, 0, 2}, {5, 1, 2, 0}},
	}
	for _, want := range [][]Region{{0, 2, 3, 1}, {1, 2, 3, 0}, {2, 1, 3, 0}, {3, 1, 2, 0}} {
		if got := c.ByDistance(want[0]); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestFoundersSpanZonesAndShareTheLoad(t *testing.T) {
	const nodes, shardsPerNode = 9, 4
	c := &Cluster{Shards: nodes * shardsPerNode, Nodes: []Node{{ID: 100, Region: 0}}}
	zones := make(map[NodeID]string)
	for id := NodeID(1); id <= nodes; id++ {
		zones[id] = string(rune('a' + (id-1)/3))
		c.Nodes = append(c.Nodes, Node{ID: id, Region: 1, Zone: zones[id]})
	}
	holds, leads := make(map[NodeID]int), make(map[NodeID]int)
	for shard, members := range c.Founders(1) {
		spanned := make(map[string]bool)
		for _, id := range members {
			holds[id]++
			spanned[zones[id]] = true
		}
		if leads[members[0]]++; len(members) != CellSize || len(spanned) != CellSize {
			t.Errorf("shard %d starts on %v", shard, members)
		}
	}
	for id := range zones {
		if holds[id] != CellSize*shardsPerNode || leads[id] != shardsPerNode {
			t.Errorf("node %d holds %d cells, and leads %d", id, holds[id], leads[id])
		}
	}
}

func TestRegionSetHoldsEveryRegion(t *testing.T) {
	var set RegionSet
	for region := range Region(MaxRegions) {
		if set.Has(region) {
			t.Fatalf("%08b has region %d too soon", set, region)
		}
		if set = set.With(region).With(region); !set.Has(region) || set.Len() != int(region)+1 {
			t.Fatalf("adding region %d gave %08b", region, set)
		}
	}
}
