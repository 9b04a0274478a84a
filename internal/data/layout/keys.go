package layout

import (
	"bytes"
	"encoding/binary"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// Each slot lists its fenced partitions between these keys, for those who read no header. See LoadingPrefix.
const (
	FencedPrefix = "\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x20"
	FencedEnd    = "\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x21"
)

// LoadingPrefix begins a loading list's key. Like a tombstone's, that is in the index of expiring keys, after every real deadline.
const LoadingPrefix = "\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x01"

// LoadingKey returns that of a partition's loading list.
func LoadingKey(name []byte) []byte { return append([]byte(LoadingPrefix), name...) }

// AppendOutcomeKey appends the key in store.Outcomes of a partition's ONCE id.
func AppendOutcomeKey(b, name, id []byte) []byte { return append(AppendField(b, name), id...) }

// AppendTombstoneKey appends what is a key in the index of expiring keys, with a deadline after every real one.
func AppendTombstoneKey(b, name []byte) []byte {
	return append(append(b, store.TombstonePrefix...), name...)
}

// Erasure reports whether something that is stored is a tombstone: the note that a partition was last erased at some time.
func Erasure(_ topology.Slot, space store.Space, key, value []byte) (name []byte, atMillis int64, ok bool) {
	if name, ok = bytes.CutPrefix(key, []byte(store.TombstonePrefix)); !ok || space != store.Members || len(partition.Of(name)) < len(name) {
		return nil, 0, false
	}
	at, size := binary.Uvarint(value)
	return name, int64(at), size > 0
}

// Feeds and sends keep records that are no user's keys. Like tombstones, those are in the index of
// expiring keys, after every real deadline. See record.go.
const (
	CounterPrefix  = "\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x02"
	ReceivedPrefix = "\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x03"
	CatalogPrefix  = "\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x04"
	ProgressPrefix = "\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x05"
	splitPrefix    = "\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x64"
	OutboxPrefix   = store.OutboxPrefix
)

// SplitKey returns the key in Members of what a lane's partition stores about splits.
func SplitKey(name []byte) []byte { return append([]byte(splitPrefix), name...) }

// SendersPrefix begins the key of a partition's list of the shards that have sent to it, which has the first slot of each.
const SendersPrefix = "\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x10"

// Tombstone returns the effects by which HS.LOAD stores a partition's.
func Tombstone(name []byte, atMillis int64) []byte {
	return store.AppendPut(nil, store.Write{Slot: partition.Slot(name), Space: store.Members, Key: AppendTombstoneKey(nil, name), Value: binary.AppendUvarint(nil, uint64(atMillis))})
}

// SenderBytes is the size of the digest that follows ReceivedPrefix.
const SenderBytes = 16

// HashesEnd is beyond every hash.
const HashesEnd = 1 << (8 * HashBytes)

// GroupHashes are those that a partition's keys may have.
const GroupHashes = HashesEnd - groupMask

// HashBound returns the first store key with a hash.
func HashBound(hash uint64) []byte {
	if hash == HashesEnd {
		return nil
	}
	return binary.BigEndian.AppendUint32(nil, uint32(hash))
}
