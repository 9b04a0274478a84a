package command

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"sync"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A value that was sent has been in its sender's outbox, and so may still be in the files and logs of the sender's shard.
// So a receiver lists the other shards that have sent to it. Its erasure sends each a tombstone, which makes a purge due there.
//
// A split may copy an outbox at any time. So the list names founding shards, and every shard that is split from one is purged.

// sendersPrefix begins the key of that list, which has the first slot of each.
const sendersPrefix = "\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x10"

const slotBytes = 2

// SendersSince is the format from which every node keeps those lists.
const SendersSince wire.Version = 7

func (r *Runner) noteSender(from []byte) {
	cluster := r.env.Topology
	if cluster == nil {
		return
	}
	shard := cluster.FounderOf(partition.Slot(from))
	if cluster.Room == 0 && shard == cluster.FounderOf(partition.Slot(r.env.Partition)) {
		return
	}
	first := uint16(cluster.SlotsOf(shard).First)
	list, _ := r.load(store.Members, r.ownKey(sendersPrefix))
	for i := 0; i+slotBytes <= len(list); i += slotBytes {
		if binary.BigEndian.Uint16(list[i:]) == first {
			return
		}
	}
	r.put(store.Members, r.ownKey(sendersPrefix), binary.BigEndian.AppendUint16(slices.Clone(list), first))
}

func (r *Runner) purgeSenders(atMillis int64) {
	list, found := r.load(store.Members, r.ownKey(sendersPrefix))
	if !found || r.env.Topology == nil {
		return
	}
	for list = slices.Clone(list); len(list) >= slotBytes; list = list[slotBytes:] {
		slot := topology.Slot(binary.BigEndian.Uint16(list) % topology.Slots)
		for _, part := range r.env.Topology.PartsOf(r.env.Topology.FounderOf(slot)) {
			r.post(purgeStep(part.First, atMillis, math.MaxInt64))
		}
	}
	r.delete(store.Members, r.ownKey(sendersPrefix))
}

// purgeStep returns the command that stores a tombstone in a slot, unless that has one from after some date.
func purgeStep(slot topology.Slot, atMillis, unlessAfter int64) (name []byte, words [][]byte) {
	name = purgeTag(purgeNumbers()[slot])
	return name, [][]byte{[]byte("hs.load"), name, []byte("0"), strconv.AppendInt(nil, unlessAfter, 10), []byte(LoadPut), Tombstone(name, atMillis)}
}

// Tombstone returns the effects by which HS.LOAD stores a partition's.
func Tombstone(name []byte, atMillis int64) []byte {
	return store.AppendPut(nil, store.Write{Slot: partition.Slot(name), Space: store.Members, Key: appendTombstoneKey(nil, name), Value: binary.AppendUvarint(nil, uint64(atMillis))})
}

// PurgeOrder returns effects that make a purge due in whichever shard applies them.
func PurgeOrder(slot topology.Slot, atMillis int64) []byte {
	return Tombstone(purgeTag(purgeNumbers()[slot]), atMillis)
}

// FirstPurge returns a program that makes a purge due in a shard, and that fails with LoadErasedCode ever after.
func FirstPurge(slots topology.SlotRange, atMillis int64) (name []byte, _ Program) {
	name, words := purgeStep(slots.End-1, atMillis, 0)
	return name, Program{Commands: [][][]byte{words}}
}

// purgeTag names a partition that has nothing but such a tombstone.
func purgeTag(number uint32) []byte {
	return strconv.AppendUint([]byte("homestead:purge:"), uint64(number), 10)
}

// purgeNumbers has one for a tag in each slot.
var purgeNumbers = sync.OnceValue(func() []uint32 {
	numbers := make([]uint32, topology.Slots)
	for n, left := uint32(1), len(numbers); left > 0; n++ {
		if slot := partition.Slot(purgeTag(n)); numbers[slot] == 0 {
			numbers[slot], left = n, left-1
		}
	}
	return numbers
})
