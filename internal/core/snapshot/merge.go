package snapshot

import (
	"bytes"
	"errors"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/once"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A Part is some of a snapshot's partitions. One goroutine at a time may read it.
type Part struct {
	*store.Snapshot
	cluster *topology.Cluster
	shard   topology.Shard
	other   lane.Vector
	has     func(partition.Header) bool
	splits  *split.Records // nil until they are read

	// The last partition that was asked about, and the last slot, which is topology.Slots before the first.
	name     []byte
	nameSlot topology.Slot // as floors have the same names in all
	included bool
	slot     topology.Slot
	spread   map[uint64]bool
	err      error
}

// Ahead returns the partitions that a copy may have later writes of than another.
func Ahead(data *store.Snapshot, cluster *topology.Cluster, shard topology.Shard, own, other lane.Vector) *Part {
	return &Part{Snapshot: data, cluster: cluster, shard: shard, other: other, slot: topology.Slots, has: func(h partition.Header) bool {
		return other[h.From] < h.At || own[h.Lane] > other[h.Lane]
	}}
}

// Kept returns all other partitions, as the other copy has them. It leaves out any that an
// earlier merge brought without ending: see lane.Tear.
func Kept(data *store.Snapshot, cluster *topology.Cluster, shard topology.Shard, own, other lane.Vector) *Part {
	return &Part{Snapshot: data, cluster: cluster, shard: shard, other: other, slot: topology.Slots, has: func(h partition.Header) bool {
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
	name, id := layout.Owner(slot, space, key)
	if id != 0 {
		included, owned := p.spreadIn(slot)[id]
		if !owned { // a split may have yet to copy its key, or have deleted that first
			return slot >= p.records().End(p.cluster, p.shard) && p.has(p.moverHeader())
		}
		return included
	}
	// History comes in no order, so each key looks its header up.
	if p.name == nil || !bytes.Equal(name, p.name) || slot != p.nameSlot {
		header := partition.First(p.cluster, name, partition.Hash(name))
		stored, err := p.get(slot, store.Headers, name)
		if stored != nil && err == nil {
			header, err = partition.DecodeHeader(stored)
		}
		if p.err = errors.Join(p.err, err); err == nil && !split.IsLanes(name) && p.records().MoverDecides(p.cluster, p.shard, slot, header, p.other) {
			header = p.moverHeader()
		}
		p.name, p.nameSlot, p.included = append([]byte{}, name...), slot, p.has(header)
	}
	return p.included
}

func (p *Part) get(slot topology.Slot, space store.Space, key []byte) (value []byte, _ error) {
	err := p.Walk(slot, space, key, func(found, stored []byte) bool {
		if bytes.Equal(found, key) {
			value = stored
		}
		return false
	})
	return value, err
}

func (p *Part) moverHeader() partition.Header {
	return partition.Header{Lane: split.MoverLane(p.cluster, p.shard)}
}

func (p *Part) records() *split.Records {
	if p.splits == nil {
		records, err := split.Read(p.cluster, p.shard, func(slot topology.Slot, key []byte) ([]byte, error) { return p.get(slot, store.Members, key) })
		p.splits, p.err = &records, errors.Join(p.err, err)
	}
	return p.splits
}

// spreadIn returns the ids of a slot's values that are in the part.
func (p *Part) spreadIn(slot topology.Slot) map[uint64]bool {
	if slot == p.slot {
		return p.spread
	}
	owners := map[uint64]store.Write{}
	p.err = errors.Join(p.err, layout.WalkSpread(p.Snapshot, slot, func(space store.Space, key []byte, id uint64) {
		owners[id] = store.Write{Space: space, Key: key}
	}))
	p.slot, p.spread = slot, make(map[uint64]bool, len(owners))
	for id, owner := range owners {
		p.spread[id] = p.includes(slot, owner.Space, owner.Key)
	}
	return p.spread
}
