package store

import (
	"context"
	"encoding/binary"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A base is the ordered map that checkpoints write to. Its keys are
//
//	slot (2 bytes, big-endian) | space | key
//
// so a shard is one span of keys. All methods are safe for concurrent use.
type base interface {
	// get calls found with the key's value, if it has one.
	get(key []byte, found func(value []byte)) error
	// quick reports whether gets have lately been so.
	quick() bool
	// size estimates the bytes in a span.
	size(within span) (int64, error)
	// pin returns the present content of a span, which later writes leave alone.
	pin(within span) (pinned, error)
	// write makes durable, all or nothing, what fill puts in the batch. The span
	// erase, if given, is emptied first.
	write(erase *span, fill func(batch) error) error
	// merge drops what has been deleted or replaced in a span.
	merge(ctx context.Context, within span) error
	// witness notes, apart from the data, how many checkpoints of the shard that
	// starts at a slot are durable. witnessed returns that number, or a lower one.
	witness(shard topology.Slot, checkpoints uint64) error
	witnessed(shard topology.Slot) (checkpoints uint64, err error)
	// newSpell returns a function for long work in the background to call between
	// its steps, which lets other goroutines have the processor.
	newSpell() (breathe func())
	close() error
}

// A span is the keys from start up to, but not including, end.
type span struct{ start, end []byte }

type pinned interface {
	iterate(within span) (iterator, error)
	close() error
}

// An iterator is the part of Pebble's that scans use. Close returns the first
// error that it met.
type iterator interface {
	First() bool
	Last() bool
	Next() bool
	Prev() bool
	Key() []byte
	ValueAndErr() ([]byte, error)
	Close() error
}

// A batch takes keys in ascending order, and ranges in ascending order. No
// range overlaps another, and none deletes a key that follows it.
type batch interface {
	Set(key, value []byte) error
	Delete(key []byte) error
	DeleteRange(start, end []byte) error
}

const slotKeyBytes = 2

// appendKey appends the base's key for a name. Without a name, that is the
// start of the slot.
func appendKey(buf []byte, slot topology.Slot, name []byte) []byte {
	return append(binary.BigEndian.AppendUint16(buf, uint16(slot)), name...)
}

func slotOfKey(key []byte) topology.Slot { return topology.Slot(binary.BigEndian.Uint16(key)) }

func spanOf(slots topology.SlotRange) span {
	return span{appendKey(nil, slots.First, nil), appendKey(nil, slots.End, nil)}
}

// metaKey lies inside the shard's span, before its first space, so that a
// checkpoint is one table that overlaps no other shard's.
func metaKey(slots topology.SlotRange) []byte { return appendKey(nil, slots.First, []byte{0}) }

// prefixEnd returns the first key after all those with a prefix, which must
// hold some byte below 0xff.
func prefixEnd(prefix []byte) []byte {
	last := len(prefix) - 1
	for prefix[last] == 0xff {
		last--
	}
	return append(prefix[:last:last], prefix[last]+1)
}
