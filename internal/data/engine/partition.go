package engine

import (
	"bytes"
	"encoding/binary"

	"github.com/homestead-db/homestead/internal/base/glob"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/once"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// OutcomeKey is valid until the next use of KeyBuffer.
func (tx *Tx) OutcomeKey(id []byte) []byte {
	tx.KeyBuffer = layout.AppendOutcomeKey(tx.KeyBuffer[:0], tx.Env.Partition, id)
	return tx.KeyBuffer
}

// MayScan ends a brief run, as a scan needs the disk.
func (tx *Tx) MayScan() bool {
	if tx.Env.Brevity.Bounds() {
		tx.Exceed(ErrTooManySteps)
	}
	return tx.Step()
}

// A StoredKey is a user's, with the space that has it.
type StoredKey struct {
	Key   []byte
	Space store.Space
}

// PartitionKeys returns the keys of the program's partition, overdue ones included. It stops with the first
// whose name takes it over a size, in which each counts for KeyCostBytes more.
func (tx *Tx) PartitionKeys(mostBytes int) []StoredKey {
	return tx.MatchingKeys([]byte("*"), mostBytes)
}

// MatchingKeys is PartitionKeys for those that match a pattern.
func (tx *Tx) MatchingKeys(pattern []byte, mostBytes int) (keys []StoredKey) {
	if !tx.MayScan() {
		return nil
	}
	visitor := func(space store.Space) func(storeKey, _ []byte) bool {
		return func(storeKey, _ []byte) bool {
			if key := storeKey[layout.HashBytes:]; mostBytes >= 0 && bytes.Equal(partition.Of(key), tx.Env.Partition) && glob.Match(pattern, key) {
				keys, mostBytes = append(keys, StoredKey{key, space}), mostBytes-KeyCostBytes-len(key)
			}
			return mostBytes >= 0
		}
	}
	first := uint64(layout.GroupOf(tx.Env.Partition))
	tx.Store.Scan(store.Records, layout.HashBound(first), layout.HashBound(first+layout.GroupHashes), visitor(store.Records))
	tx.Store.ScanHistory(layout.HashBound(first), layout.HashBound(first+layout.GroupHashes), visitor(store.History))
	return keys
}

// One write erases about 10,000 keys.
const (
	KeyCostBytes = 384
	ErasedBytes  = 4 << 20
)

// ErasedUpTo returns the latest deadline that an erased outcome of the partition may have, or zero.
func (tx *Tx) ErasedUpTo() int64 {
	stored, _ := tx.Store.Get(store.Outcomes, tx.OutcomeKey(nil))
	marker, _ := once.Parse(stored)
	return marker.Deadline
}

// ErasedAt returns the Unix millisecond of the partition's last erasure, or zero.
func (tx *Tx) ErasedAt() int64 {
	at, _ := tx.Tombstone()
	return at
}

// Tombstone returns that date, and the latest that a home's clock has shown at an erasure of the partition.
func (tx *Tx) Tombstone() (atMillis, clockMillis int64) {
	stored, _ := tx.Store.Get(store.Members, layout.AppendTombstoneKey(nil, tx.Env.Partition))
	at, size := binary.Uvarint(stored)
	ahead, _ := binary.Uvarint(stored[max(size, 0):])
	return int64(at), int64(at - ahead)
}

// SkewMillis is how far one home's date may be ahead of another's, while the cluster accepts both clocks.
const SkewMillis = 2000
