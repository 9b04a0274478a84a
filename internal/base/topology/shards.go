package topology

// A ShardMap says which shard holds each slot, and nothing else may work that out. It is immutable.
// The zero ShardMap has no shards.
type ShardMap struct{ count int }

// EvenShards returns the map of a newly founded cluster, whose shards have equal ranges of slots, in order.
func EvenShards(count int) ShardMap { return ShardMap{count} }

// Count returns the number of shards.
func (m ShardMap) Count() int { return m.count }

// ShardOf returns the shard that holds a slot.
func (m ShardMap) ShardOf(slot Slot) Shard { return Shard(int(slot) * m.count / Slots) }

// SlotsOf returns the slots that a shard holds.
func (m ShardMap) SlotsOf(shard Shard) SlotRange {
	first := func(s int) Slot { return Slot((s*Slots + m.count - 1) / m.count) }
	return SlotRange{first(int(shard)), first(int(shard) + 1)}
}
