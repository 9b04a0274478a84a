package store

import (
	"bytes"
	"context"
	"encoding/binary"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/upkeep"
)

// An engine opens the bases of a store's shards.
type engine interface {
	// open returns the base in a folder, which it makes if there never was one. It deletes
	// no data before vet has read the base, and accepted it.
	open(dir string, vet func(base) error) (base, error)
	close()
}

// A base is the ordered map that a shard's checkpoints write to. Its keys are
//
//	tier | slot (2 bytes, big-endian) | space | key
//
// and all its methods are safe for concurrent use.
type base interface {
	// get calls found with the key's value, if it has one.
	get(key []byte, found func(value []byte)) error
	// pin returns the present content, which later writes leave alone.
	pin() (pinned, error)
	// write makes durable, all or nothing, what fill puts in the batch. Any erasure comes first.
	write(erase *erasure, fill func(batch) error) error
	// size estimates the bytes in some banks' span, and reads nothing.
	size(within span) (int64, error)
	// backlog describes the work that merges have before them. It leaves Bytes zero.
	backlog() upkeep.Tables
	// urgency says how far behind they are, from zero to one. It is cheap.
	urgency() float64
	// merge drops what has been deleted or replaced in a span.
	merge(ctx context.Context, within span) error
	// scrub checks about so many bytes as are left, from a cursor of its own or from nil. It returns
	// the next cursor, or nil at the end. It may return one with damage too.
	scrub(from []byte, left *int64) (next []byte, err error)
	// has reports that a file which was named in an error is still part of it.
	has(path string) bool
	// link makes a folder that has the same content, and shares its files as far as it can.
	link(dir string) error
	close() error
}

// A tier is the first byte of a base's keys. Each bank has two. In the second, which has just
// the space History, a value is a pointer into the bank's files. So merging what is hot never
// rewrites what is cold.
type tier byte

// stampKey is a bank's last key. The live one has the stamp there, and the spare an empty value or none.
func stampKey(bank int) []byte {
	return [...][]byte{{byte(historyTier(0)), 0xff}, {0xff}}[bank]
}

func bankOf(key []byte) int { return min(int(key[0])/2, 1) }

func hotTier(bank int) tier     { return tier(2 * bank) }
func historyTier(bank int) tier { return tier(2*bank + 1) }

// key returns the base's form of a slot's key.
func (t tier) key(key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), byte(t)), key...)
}

func (t tier) span(within span) span { return span{t.key(within.start), t.key(within.end)} }

// spanOfBanks returns all the keys of the banks from first to last.
func spanOfBanks(first, last int) span {
	return span{hotTier(first).key(nil), append(stampKey(last), 0)}
}

// An erasure empties one bank, or both.
type erasure struct {
	span
	// alone says that the other bank has no data in any table that it shares with this one.
	alone bool
}

// A span is the keys from start up to, but not including, end.
type span struct{ start, end []byte }

func (s span) has(key []byte) bool {
	return bytes.Compare(key, s.start) >= 0 && bytes.Compare(key, s.end) < 0
}

type pinned interface {
	iterate(within span) (iterator, error)
	close() error
}

// An iterator is the part of Pebble's that scans use. Close returns the first
// error that it met.
type iterator interface {
	First() bool
	SeekGE(key []byte) bool
	Next() bool
	Key() []byte
	ValueAndErr() ([]byte, error)
	// hidden returns about how many deleted or replaced values it has passed over.
	hidden() int
	Error() error
	Close() error
}

// A batch takes keys in ascending order, and ranges in ascending order. No
// range overlaps another, and none deletes a key that follows it.
type batch interface {
	Set(key, value []byte) error
	// Merge applies a delta to a key's value, which it does not read.
	Merge(key, delta []byte) error
	Delete(key []byte) error
	DeleteRange(start, end []byte) error
}

const slotKeyBytes = 2

// appendKey appends a slot's key for a name, which is the base's but for the tier.
// Without a name, that is the start of the slot.
func appendKey(buf []byte, slot topology.Slot, name []byte) []byte {
	return append(binary.BigEndian.AppendUint16(buf, uint16(slot)), name...)
}

func slotOfKey(key []byte) topology.Slot { return topology.Slot(binary.BigEndian.Uint16(key)) }

func spanOf(slots topology.SlotRange) span {
	return span{appendKey(nil, slots.First, nil), appendKey(nil, slots.End, nil)}
}

// prefixEnd returns the first key after all those with a prefix, which must
// hold some byte below 0xff.
func prefixEnd(prefix []byte) []byte {
	last := len(prefix) - 1
	for prefix[last] == 0xff {
		last--
	}
	return append(prefix[:last:last], prefix[last]+1)
}
