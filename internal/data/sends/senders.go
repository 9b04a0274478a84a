package sends

import (
	"encoding/binary"
	"slices"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A value that was sent has been in its sender's outbox, and so may still be in the files and logs of the sender's shard.
// So a receiver lists the other shards that have sent to it. Its erasure sends each a tombstone, which makes a purge due there.
//
// A split may copy an outbox at any time. So the list names founding shards, and every shard that is split from one is purged.

const slotBytes = 2

// SendersSince is the format from which every node keeps those lists.
const SendersSince wire.Version = 7

func noteSender(tx *engine.Tx, from []byte) {
	cluster := tx.Env.Topology
	if cluster == nil {
		return
	}
	shard := cluster.FounderOf(partition.Slot(from))
	if cluster.Room == 0 && shard == cluster.FounderOf(partition.Slot(tx.Env.Partition)) {
		return
	}
	first := uint16(cluster.SlotsOf(shard).First)
	list, _ := tx.Load(store.Members, tx.OwnKey(layout.SendersPrefix))
	for i := 0; i+slotBytes <= len(list); i += slotBytes {
		if binary.BigEndian.Uint16(list[i:]) == first {
			return
		}
	}
	tx.Put(store.Members, tx.OwnKey(layout.SendersPrefix), binary.BigEndian.AppendUint16(slices.Clone(list), first))
}

// ForgetSenders visits each shard that the partition's list stands for, and deletes the list.
func ForgetSenders(tx *engine.Tx, visit func(topology.SlotRange)) {
	list, found := tx.Load(store.Members, tx.OwnKey(layout.SendersPrefix))
	if !found || tx.Env.Topology == nil {
		return
	}
	for list = slices.Clone(list); len(list) >= slotBytes; list = list[slotBytes:] {
		slot := topology.Slot(binary.BigEndian.Uint16(list) % topology.Slots)
		for _, part := range tx.Env.Topology.PartsOf(tx.Env.Topology.FounderOf(slot)) {
			visit(part)
		}
	}
	tx.Delete(store.Members, tx.OwnKey(layout.SendersPrefix))
}
