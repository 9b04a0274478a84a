package topology

import (
	"math/bits"
	"slices"
	"sync/atomic"
)

// A split doubles the shards. Of n, shard s keeps the lower half of its slots, and gives the upper half to its
// child, which is s+n. So no shard's number or first slot ever changes.

// A ShardMap says which shard holds each slot, and nothing else may work that out. It is immutable.
type ShardMap struct {
	count int
	// These are nil unless there has been a split.
	holders []Shard     // of so many equal ranges, in their order
	ranges  []SlotRange // by shard
}

// EvenShards returns the map of a newly founded cluster, whose shards have equal ranges of slots, in order.
func EvenShards(count int) ShardMap { return ShardMap{count: count} }

func rangeOf(slot Slot, count int) int { return int(slot) * count / Slots }

func evenRange(rank, count int) SlotRange {
	first := func(rank int) Slot { return Slot((rank*Slots + count - 1) / count) }
	return SlotRange{first(rank), first(rank + 1)}
}

// ShardOf returns the shard that holds a slot.
func (m ShardMap) ShardOf(slot Slot) Shard {
	if m.holders == nil {
		return Shard(rangeOf(slot, m.count))
	}
	return m.holders[rangeOf(slot, m.count)]
}

// SlotsOf returns the slots that a shard holds, if any.
func (m ShardMap) SlotsOf(shard Shard) (slots SlotRange, some bool) {
	switch {
	case int(shard) >= m.count:
		return slots, false
	case m.ranges == nil:
		return evenRange(int(shard), m.count), true
	}
	return m.ranges[shard], m.ranges[shard].End > 0
}

// Shards lists those that hold slots, in the order of the slots.
func (m ShardMap) Shards() []Shard {
	all := make([]Shard, m.count)
	for rank := range all {
		all[rank] = m.ShardOf(evenRange(rank, m.count).First)
	}
	return slices.Compact(all)
}

// MapAfter returns the map after some doublings, in which only the chosen new shards have their slots.
func (c *Cluster) MapAfter(splits int, open func(Shard) bool) ShardMap {
	count := c.Shards << splits
	m := ShardMap{count, make([]Shard, count), make([]SlotRange, count)}
	for shard := range Shard(count) {
		slots := c.SlotsOf(shard)
		if int(shard) >= c.Shards {
			parent := &m.ranges[c.ParentOf(shard)]
			if parent.End != slots.End || !open(shard) {
				continue
			}
			parent.End = slots.First
		}
		m.ranges[shard] = slots
		for i := rangeOf(slots.First, count); i < rangeOf(slots.End, count); i++ {
			m.holders[i] = shard
		}
	}
	return m
}

// WithRoom returns a copy for one process, whose Map can follow some doublings.
func (c *Cluster) WithRoom(splits int) *Cluster {
	sized := *c
	if sized.Room, sized.split = splits, nil; splits > 0 {
		sized.split = new(atomic.Pointer[ShardMap])
		sized.SetMap(EvenShards(c.Shards))
	}
	return &sized
}

// Map returns the process's latest.
func (c *Cluster) Map() ShardMap {
	if c.split == nil {
		return EvenShards(c.Shards)
	}
	return *c.split.Load()
}

// SetMap replaces that, in a cluster with Room. Any goroutine may be reading it.
func (c *Cluster) SetMap(m ShardMap) { c.split.Store(&m) }

// ShardOf returns the shard that holds a slot, as far as the process knows. One that no longer does refuses its calls.
func (c *Cluster) ShardOf(slot Slot) Shard {
	if c.split == nil {
		return Shard(rangeOf(slot, c.Shards))
	}
	return c.split.Load().ShardOf(slot)
}

// ShardCount returns how many shards the process knows to have been ordered. The newest may have no slots yet.
func (c *Cluster) ShardCount() int { return c.Map().count }

// Splits returns how many doublings have made those.
func (c *Cluster) Splits() int { return c.SplitOf(Shard(c.ShardCount() - 1)) }

// MaxShards returns how many the process has room for.
func (c *Cluster) MaxShards() int { return c.Shards << c.Room }

// RangeOf returns which of that many equal ranges a slot is in. No split parts one while the process runs.
func (c *Cluster) RangeOf(slot Slot) int { return rangeOf(slot, c.MaxShards()) }

// SplitOf returns the number of the doubling that made a shard, or zero for a founding one.
func (c *Cluster) SplitOf(shard Shard) int { return bits.Len(uint(int(shard) / c.Shards)) }

// ParentOf returns the shard that gave another its slots. A founding shard is its own.
func (c *Cluster) ParentOf(shard Shard) Shard {
	return shard % Shard(c.Shards<<max(c.SplitOf(shard)-1, 0))
}

// CanHave reports whether some number of doublings would make a shard.
func (c *Cluster) CanHave(shard Shard) bool { return c.Shards<<c.SplitOf(shard) <= Slots }

// ShardsAfter lists all that there are after some doublings.
func (c *Cluster) ShardsAfter(splits int) []Shard {
	all := make([]Shard, c.Shards<<splits)
	for i := range all {
		all[i] = Shard(i)
	}
	return all
}

// FounderOf returns the founding shard that a slot was first in.
func (c *Cluster) FounderOf(slot Slot) Shard { return Shard(rangeOf(slot, c.Shards)) }

// PartsOf lists the slots that a founding shard and those that are split from it would have, if all the Room were used.
func (c *Cluster) PartsOf(founder Shard) (parts []SlotRange) {
	for i := range 1 << c.Room {
		parts = append(parts, evenRange(int(founder)<<c.Room+i, c.MaxShards()))
	}
	return parts
}

// ChildrenOf lists the shards that some doublings take from one, from the earliest.
func (c *Cluster) ChildrenOf(shard Shard, splits int) (children []Shard) {
	for split := c.SplitOf(shard); split < splits; split++ {
		children = append(children, shard+Shard(c.Shards<<split))
	}
	return children
}

// SlotsOf returns the slots that a shard was made for, with any that it has since given away.
func (c *Cluster) SlotsOf(shard Shard) SlotRange {
	if int(shard) < c.Shards {
		return evenRange(int(shard), c.Shards)
	}
	split := c.SplitOf(shard)
	return evenRange(int(shard)%c.Shards<<split|int(bits.Reverse16(uint16(int(shard)/c.Shards))>>(16-split)), c.Shards<<split)
}

// A Target ties a call to a shard, whatever the map says by the time that it is routed. Its zero value ties it to none.
type Target uint16

// Target returns the one for a shard.
func (s Shard) Target() Target { return Target(s + 1) }

// Route returns the shard that a call for a slot goes to.
func (c *Cluster) Route(slot Slot, t Target) Shard {
	if t != 0 {
		return Shard(t - 1)
	}
	return c.ShardOf(slot)
}
