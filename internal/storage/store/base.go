package store

import (
	"encoding/binary"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/lsm"
)

// The base's keys are
//
//	tier | slot (2 bytes, big-endian) | space | key

// A tier is the first byte of those. Each bank has two. In the second, which has just
// the space History, a value is a pointer into the bank's files. So merging what is hot never
// rewrites what is cold.
type tier byte

func hotTier(bank int) tier     { return tier(2 * bank) }
func historyTier(bank int) tier { return tier(2*bank + 1) }

// key returns the base's form of a slot's key.
func (t tier) key(key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), byte(t)), key...)
}

func (t tier) span(within lsm.Span) lsm.Span {
	return lsm.Span{Start: t.key(within.Start), End: t.key(within.End)}
}

const slotKeyBytes = 2

// appendKey appends a slot's key for a name, which is the base's but for the tier.
// Without a name, that is the start of the slot.
func appendKey(buf []byte, slot topology.Slot, name []byte) []byte {
	return append(binary.BigEndian.AppendUint16(buf, uint16(slot)), name...)
}

func slotOfKey(key []byte) topology.Slot { return topology.Slot(binary.BigEndian.Uint16(key)) }

func spanOf(slots topology.SlotRange) lsm.Span {
	return lsm.Span{Start: appendKey(nil, slots.First, nil), End: appendKey(nil, slots.End, nil)}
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
