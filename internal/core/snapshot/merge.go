package snapshot

// This file picks the partitions in which two copies of a shard differ, when each copy
// has applied some lane further than the other.
//
// A partition's history runs through one lane at a time, so one copy has all that the other
// has of it. Each copy can tell which from its own header alone, and both come to the same
// answer. The partitions in which one is Ahead, with those that the other has Kept, make a
// copy that has applied each lane as far as either had.

import (
	"errors"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A Part is some of a snapshot's partitions. One goroutine at a time may read it.
type Part struct {
	*store.Snapshot
	cluster *topology.Cluster
	has     func(partition.Header) bool

	// These are about one slot, which is topology.Slots before the first.
	slot    topology.Slot
	headers map[string]partition.Header
	spread  map[uint64]bool // the ids of values that are in the part
	err     error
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
	if slot != p.slot {
		p.enter(slot)
	}
	name, id := command.Owner(slot, space, key)
	if id != 0 {
		return p.spread[id]
	}
	header, stored := p.headers[string(name)]
	if !stored {
		header = partition.First(p.cluster, name, partition.Hash(name))
	}
	return p.has(header)
}

func (p *Part) enter(slot topology.Slot) {
	p.slot, p.headers, p.spread = slot, make(map[string]partition.Header), make(map[uint64]bool)
	unread := p.Walk(slot, store.Headers, func(name, stored []byte) {
		header, malformed := partition.DecodeHeader(stored)
		p.headers[string(name)], p.err = header, errors.Join(p.err, malformed)
	})
	p.err = errors.Join(p.err, unread, p.Walk(slot, store.Records, func(key, stored []byte) {
		if id := command.SpreadID(stored); id != 0 {
			p.spread[id] = p.includes(slot, store.Records, key)
		}
	}))
}
