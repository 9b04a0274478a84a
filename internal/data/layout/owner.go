package layout

import (
	"encoding/binary"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// Owner returns what one of the store's keys belongs to: a partition, or else the spread
// value with some id.
func Owner(slot topology.Slot, space store.Space, key []byte) (name []byte, id uint64) {
	switch space {
	case store.Headers:
		return key, 0
	case store.Outcomes:
		name, _ = CutField(key)
		return name, 0
	case store.Records, store.History:
		return partition.OfStored(slot, key[HashBytes:]), 0
	}
	if id = binary.BigEndian.Uint64(key); id != 0 {
		return nil, id
	}
	switch string(key[:DeadlineBytes]) {
	case ReceivedPrefix:
		return key[DeadlineBytes+SenderBytes:], 0
	case CatalogPrefix, ProgressPrefix, splitPrefix:
		return key[DeadlineBytes:], 0
	}
	return partition.OfStored(slot, key[DeadlineBytes:]), 0
}

// UserKey returns the key whose record one of the store's keys is, if any. Every change to a key changes its record.
func UserKey(space store.Space, key []byte) (_ []byte, ok bool) {
	if space != store.Records && space != store.History {
		return nil, false
	}
	return key[HashBytes:], true
}
