package topology

import (
	"math/rand/v2"
	"testing"
)

func TestEverySlotHasOneShardAtEveryStepOfASplit(t *testing.T) {
	for _, shards := range []int{1, 3, 7, 250, 2048} {
		c, random := &Cluster{Shards: shards}, rand.New(rand.NewPCG(1, 1))
		for _, share := range []float64{0, 0.5, 1} {
			m, next := c.MapAfter(3, func(Shard) bool { return random.Float64() < share }), Slot(0)
			for _, shard := range m.Shards() {
				slots, _ := m.SlotsOf(shard)
				if slots.First != next || slots.First != c.SlotsOf(shard).First || !c.SlotsOf(c.ParentOf(shard)).Has(slots.End-1) {
					t.Fatalf("of %d, shard %d has %v after slot %d", shards, shard, slots, next)
				}
				for ; next < slots.End; next++ {
					if m.ShardOf(next) != shard || c.ShardOf(next) != shard%Shard(shards) {
						t.Fatalf("of %d, slot %d is in shard %d, and not in %d", shards, next, m.ShardOf(next), shard)
					}
				}
			}
			if n := len(m.Shards()); next != Slots || share == 0 && n != shards || share == 1 && n != 8*shards {
				t.Errorf("%d shards became %d, with %d slots", shards, n, next)
			}
		}
	}
}
