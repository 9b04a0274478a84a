package store

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/topology"
)

var (
	errSnapshotClosed = errors.New("store: the snapshot is closed")
	errBadCursor      = errors.New("store: not a cursor of this shard")
)

// A Snapshot is a shard's content at one moment. It holds on to memory and
// files until it is closed. Any goroutine may use it.
type Snapshot struct {
	bounds topology.SlotRange

	mu     sync.Mutex
	dirty  []view // by slot
	base   pinned // nil if the shard was erased
	err    error
	memory slab
}

// Snapshot captures the shard, without copying its data.
func (sh *Shard) Snapshot() *Snapshot {
	sn := &Snapshot{bounds: sh.bounds}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.eachSlot(func(s *slot) {
		if s.frozen != nil || !s.active.empty() {
			sn.dirty = append(sn.dirty, s.capture())
		}
	})
	slices.SortFunc(sn.dirty, func(a, b view) int { return cmp.Compare(a.slot, b.slot) })
	if !sh.erased() {
		sn.base, sn.err = sh.base().pin(spanOf(sh.bounds))
	}
	return sn
}

// Chunk returns effects that put the next maxBytes or so of the content, and
// the cursor to continue from. A nil cursor starts, and an empty next ends.
// Applying all chunks to an empty shard rebuilds this one.
func (sn *Snapshot) Chunk(cursor []byte, maxBytes int) (effects, next []byte, err error) {
	sn.mu.Lock()
	defer sn.mu.Unlock()
	if sn.err != nil {
		return nil, nil, sn.err
	}
	slot, from := sn.bounds.First, sn.memory.bound(Headers, nil)
	if len(cursor) > 0 {
		if len(cursor) <= slotKeyBytes || slotOfKey(cursor) < slot || slotOfKey(cursor) >= sn.bounds.End ||
			Space(cursor[slotKeyBytes]) < Headers {
			return nil, nil, errBadCursor
		}
		slot, from = slotOfKey(cursor), sn.memory.bound(Space(cursor[slotKeyBytes]), cursor[slotKeyBytes+1:])
	}
	limit := max(maxBytes, transactionHeaderBytes+1) // so that each chunk makes progress
	for slot < sn.bounds.End {
		effects = appendTransaction(effects, slot, func(buf []byte) []byte {
			err = sn.scan(slot, from, func(r record) bool {
				if len(buf) >= limit {
					next = appendKey(nil, slot, r.name())
					return false
				}
				buf = append(buf, r...)
				return true
			})
			return buf
		})
		if err != nil || next != nil {
			break
		}
		if slot, err = sn.occupiedFrom(slot + 1); err != nil {
			break
		}
		from = sn.memory.bound(Headers, nil)
	}
	if err != nil {
		return nil, nil, err
	}
	return effects, next, nil
}

// Share estimates how much of the content comes before a cursor that Chunk returned.
func (sn *Snapshot) Share(cursor []byte) float64 {
	return (float64(slotOfKey(cursor)-sn.bounds.First) + 0.5) / float64(sn.bounds.End-sn.bounds.First)
}

func (sn *Snapshot) findDirty(slot topology.Slot) (int, bool) {
	return slices.BinarySearchFunc(sn.dirty, slot, func(v view, slot topology.Slot) int { return cmp.Compare(v.slot, slot) })
}

// scan visits a slot's puts from a name on, leaving out dropped members.
func (sn *Snapshot) scan(slot topology.Slot, from record, visit func(record) bool) error {
	v := &view{slot: slot}
	if i, ok := sn.findDirty(slot); ok {
		v = &sn.dirty[i]
	}
	v.base = sn.base
	v.active.sort(Members)
	v.frozen.sort(Members)
	dropped := newDropSet(slices.Concat(v.active.drops, v.frozen.drops))
	more := true
	for space, key := from.space(), from.name()[1:]; more && space <= lastSpace; space, key = space+1, nil {
		err := v.scan(newBounds(&sn.memory, space, key, nil), nil, &sn.memory, func(r record) bool {
			more = r.operation() != opPut || dropped.covers(r.name()) || visit(r)
			return more
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// occupiedFrom returns the first slot from the given one on that may hold data,
// or else the end of the shard.
func (sn *Snapshot) occupiedFrom(slot topology.Slot) (topology.Slot, error) {
	found := sn.bounds.End
	if i, _ := sn.findDirty(slot); i < len(sn.dirty) {
		found = sn.dirty[i].slot
	}
	if sn.base == nil {
		return found, nil
	}
	return firstOccupied(sn.base, topology.SlotRange{First: slot, End: found})
}

// firstOccupied returns the first of some slots that has data, or else their end.
func firstOccupied(base pinned, slots topology.SlotRange) (topology.Slot, error) {
	if slots.First == slots.End {
		return slots.End, nil
	}
	it, err := base.iterate(spanOf(slots))
	if err != nil {
		return slots.End, err
	}
	found := slots.End
	if it.First() {
		found = slotOfKey(it.Key()) % topology.Slots // in either bank
	}
	return found, it.Close()
}

// Digest hashes the content. Shards that hold the same keys and values agree,
// whatever their history.
func (sn *Snapshot) Digest() (uint64, error) {
	const chunkBytes = 256 << 10 // part of the digest's definition
	digest := xxhash.New()
	for cursor := []byte(nil); ; {
		effects, next, err := sn.Chunk(cursor, chunkBytes)
		if err != nil {
			return 0, err
		}
		_, _ = digest.Write(effects) // never fails
		if cursor = next; len(cursor) == 0 {
			return digest.Sum64(), nil
		}
	}
}

// Close releases the snapshot. Later calls of Chunk and Digest fail.
func (sn *Snapshot) Close() {
	sn.mu.Lock()
	defer sn.mu.Unlock()
	if sn.base != nil {
		_ = sn.base.close() // only repeats errors that reads have reported
	}
	sn.dirty, sn.base, sn.err = nil, nil, errSnapshotClosed
}
