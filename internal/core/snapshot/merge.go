package snapshot

// This file picks the partitions in which two copies of a shard differ, when each copy
// has applied some lane further than the other.
//
// A partition's history runs through one lane at a time, so one copy has all that the other
// has of it. Each copy can tell which from its own header alone, and both come to the same
// answer. The partitions in which one is Ahead, with those that the other has Kept, make a
// copy that has applied each lane as far as either had.

import (
	"bytes"
	"errors"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/storage/once"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A Part is some of a snapshot's partitions. One goroutine at a time may read it.
type Part struct {
	*store.Snapshot
	cluster *topology.Cluster
	has     func(partition.Header) bool

	// The last partition that was asked about, and the last slot, which is topology.Slots before the first.
	name     []byte
	included bool
	slot     topology.Slot
	spread   map[uint64]bool
	err      error
}

// Ahead returns the partitions that a copy may have later writes of than another.
func Ahead(data *store.Snapshot, cluster *topology.Cluster, own, other lane.Vector) *Part {
	return &Part{Snapshot: data, cluster: cluster, slot: topology.Slots, has: func(h partition.Header) bool {
		return other[h.From] < h.At || own[h.Lane] > other[h.Lane]
	}}
}

// Kept returns all other partitions, as the other copy has them. It leaves out any that an
// earlier merge brought without ending: see lane.Tear.
func Kept(data *store.Snapshot, cluster *topology.Cluster, own, other lane.Vector) *Part {
	return &Part{Snapshot: data, cluster: cluster, slot: topology.Slots, has: func(h partition.Header) bool {
		return own[h.From] >= h.At && (other[h.From] < h.At || own[h.Lane] >= other[h.Lane])
	}}
}

// Chunk is store.Snapshot.Chunk for the part. A chunk may be empty.
func (p *Part) Chunk(cursor []byte, maxBytes int) (effects, next []byte, err error) {
	effects, next, err = p.Snapshot.Chunk(cursor, maxBytes)
	effects = store.Select(effects, p.includes)
	return effects, next, errors.Join(err, p.err)
}

func (p *Part) includes(slot topology.Slot, space store.Space, key []byte) bool {
	if space == store.Outcomes && !once.IsMarker(key) {
		return true // of both copies, as only an erasure's marker ever changes
	}
	name, id := command.Owner(slot, space, key)
	if id != 0 {
		return p.spreadIn(slot)[id]
	}
	// History comes in no order, so each key looks its header up.
	if p.name == nil || !bytes.Equal(name, p.name) {
		header := partition.First(p.cluster, name, partition.Hash(name))
		var malformed error
		unread := p.Walk(slot, store.Headers, name, func(found, stored []byte) bool {
			if bytes.Equal(found, name) {
				header, malformed = partition.DecodeHeader(stored)
			}
			return false
		})
		p.err = errors.Join(p.err, unread, malformed)
		p.name, p.included = append([]byte{}, name...), p.has(header)
	}
	return p.included
}

// spreadIn returns the ids of a slot's values that are in the part.
func (p *Part) spreadIn(slot topology.Slot) map[uint64]bool {
	if slot == p.slot {
		return p.spread
	}
	owners := map[uint64]store.Write{}
	p.err = errors.Join(p.err, command.WalkSpread(p.Snapshot, slot, func(space store.Space, key []byte, id uint64) {
		owners[id] = store.Write{Space: space, Key: key}
	}))
	p.slot, p.spread = slot, make(map[uint64]bool, len(owners))
	for id, owner := range owners {
		p.spread[id] = p.includes(slot, owner.Space, owner.Key)
	}
	return p.spread
}
