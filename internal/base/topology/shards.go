package topology

import (
	"math/bits"
	"slices"
	"sync/atomic"
)

// A split doubles the shards. Of n, shard s keeps the lower half of its slots, and gives the upper half to its
// child, which is s+n. So no shard's number or first slot ever changes.

// WithRoom returns a copy for one process, whose slot map can follow some doublings.
func (c *Cluster) WithRoom(splits int) *Cluster {
	sized := *c
	sized.Room, sized.slots = splits, new(atomic.Pointer[SlotMap])
	sized.SetMap(c.MapAfter(0, nil))
	return &sized
}

// MaxShards returns how many the process has room for.
func (c *Cluster) MaxShards() int { return c.Shards << c.Room }

// SplitOf returns the number of the doubling that made a shard, or zero for a founding one.
func (c *Cluster) SplitOf(shard Shard) int { return bits.Len(uint(int(shard) / c.Shards)) }

// ParentOf returns the shard that gave another its slots. A founding shard is its own.
func (c *Cluster) ParentOf(shard Shard) Shard {
	return shard % Shard(c.Shards<<max(c.SplitOf(shard)-1, 0))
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
	split := c.SplitOf(shard)
	count, rank := c.Shards<<split, int(shard)%c.Shards<<split|int(bits.Reverse16(uint16(int(shard)/c.Shards))>>(16-split))
	first := func(rank int) Slot { return Slot((rank*Slots + count - 1) / count) }
	return SlotRange{first(rank), first(rank + 1)}
}

// ShardOf returns the shard that holds a slot, as far as the process knows. One that no longer does refuses its calls.
func (c *Cluster) ShardOf(slot Slot) Shard {
	if c.Room == 0 {
		return Shard(int(slot) * c.Shards / Slots)
	}
	return c.slots.Load().ShardOf(slot)
}

// Splits returns how many doublings the process knows to have been ordered.
func (c *Cluster) Splits() int {
	if c.Room == 0 {
		return 0
	}
	return c.slots.Load().splits
}

// ShardCount returns how many shards those make. The newest may have no slots yet.
func (c *Cluster) ShardCount() int { return c.Shards << c.Splits() }

// Map returns the process's latest.
func (c *Cluster) Map() *SlotMap {
	if c.slots == nil {
		return c.MapAfter(0, nil)
	}
	return c.slots.Load()
}

// SetMap replaces that, in a cluster with Room. Any goroutine may be reading it.
func (c *Cluster) SetMap(m *SlotMap) { c.slots.Store(m) }

// A SlotMap says which shard holds each slot. It is immutable.
type SlotMap struct {
	splits  int
	holders []Shard     // of equal ranges, in their order
	ranges  []SlotRange // by shard
}

// MapAfter returns the map after some doublings, in which only the chosen new shards have their slots.
func (c *Cluster) MapAfter(splits int, open func(Shard) bool) *SlotMap {
	count := c.Shards << splits
	m := &SlotMap{splits, make([]Shard, count), make([]SlotRange, count)}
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
		for i := int(slots.First) * count / Slots; i < int(slots.End)*count/Slots; i++ {
			m.holders[i] = shard
		}
	}
	return m
}

// ShardOf returns the shard that holds a slot.
func (m *SlotMap) ShardOf(slot Slot) Shard { return m.holders[int(slot)*len(m.holders)/Slots] }

// SlotsOf returns the slots that a shard holds, if any.
func (m *SlotMap) SlotsOf(shard Shard) (slots SlotRange, some bool) {
	if int(shard) < len(m.ranges) {
		slots = m.ranges[shard]
	}
	return slots, slots.End > 0
}

// Shards lists those that hold slots, in the order of the slots.
func (m *SlotMap) Shards() []Shard { return slices.Compact(slices.Clone(m.holders)) }

// A Target ties a call to a shard, whatever the slot map says by the time that it is routed. Its zero value ties it to none.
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
