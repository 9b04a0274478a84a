package store

import (
	"bytes"
	"encoding/binary"
)

// The cache has no order, and the base cannot be scanned without the risk of waiting for the
// disk. So a transaction that stays in memory scans segments: short ranges of Members, whose
// records in the base are cached as one value, in a space that exists only in memory.
//
// A segment's key is the slot's count of rewrites of Members, and then its bounds. Such a checkpoint thus
// leaves the old ones to be evicted, rather than amend them.
const (
	segments = lists + 1

	// A longer segment is cached as overlong.
	maxSegmentBytes = 256 << 10
	// maxScannedInMemory bounds the records, deleted ones included, that a transaction may
	// scan on a goroutine that others depend on.
	maxScannedInMemory = 4096
)

// A Segment is the keys of Members from First up to, but not including, End.
type Segment struct{ First, End []byte }

func (g Segment) appendKey(buf []byte, rewrites uint32) []byte {
	buf = binary.LittleEndian.AppendUint32(buf, rewrites)
	return append(append(binary.LittleEndian.AppendUint32(buf, uint32(len(g.First))), g.First...), g.End...)
}

func segmentOfKey(key []byte) Segment {
	bounds, n := key[8:], binary.LittleEndian.Uint32(key[4:])
	return Segment{bounds[:n], bounds[n:]}
}

// InMemory reports whether the transaction is to stay in memory, and has the slot to itself.
// If so, ScanSegment may succeed, and Scan cannot.
func (tx *Tx) InMemory() bool { return tx.inMemory && !tx.detached }

// ScanSegment is Scan from a key in a segment to its end, and can do without the disk. The
// segment should have some dozens of keys, and be asked for again.
func (tx *Tx) ScanSegment(g Segment, from []byte, visit func(key, value []byte) bool) {
	if !tx.InMemory() {
		tx.Scan(Members, from, g.End, visit)
		return
	}
	stored, ok := tx.recallSegment(g)
	if !ok {
		return
	}
	b := newBounds(&tx.memory, Members, from, g.End)
	layers := make([]cursor, 0, 4)
	if tx.pending != nil {
		layers = append(layers, tx.pendingCursor(b))
	}
	for _, m := range [...]*memtable{&tx.slot.active, tx.slot.frozen} {
		if tree := m.sort(Members); tree != nil {
			layers = append(layers, treeCursor(tree, b))
		}
	}
	merge(append(layers, segmentCursor(stored, from)), nil, func(r record) bool {
		if tx.scanned++; tx.scanned > maxScannedInMemory {
			tx.stall()
			return false
		}
		return r.operation() != opPut || tx.visit(r, visit)
	})
}

func (tx *Tx) recallSegment(g Segment) (stored []byte, ok bool) {
	if tx.slot.vacant {
		return nil, true
	}
	tx.key = g.appendKey(tx.key[:0], tx.slot.memberRewrites)
	r, _, known := tx.recallFromSlot(segments, tx.key)
	if !known {
		tx.fetch(tx.key, miss{space: segments})
		return nil, false
	}
	if stored = r.value(); len(stored) == len(overlong) {
		tx.stall()
	}
	return stored, len(stored) != len(overlong)
}

func segmentCursor(stored, from []byte) cursor {
	for len(stored) > 0 && bytes.Compare(record(stored).key(), from) < 0 {
		stored = stored[len(firstRecord(stored)):]
	}
	return func() (r record) {
		if len(stored) > 0 {
			r = firstRecord(stored)
			stored = stored[len(r):]
		}
		return r
	}
}

// fetchSegment returns the record that stands for what the base has in a segment.
func (sh *Bank) fetchSegment(s *slot, key []byte) (record, error) {
	g := segmentOfKey(key)
	stored, next, err := readRecords(sh.walk, s, Members, g.First, g.End, maxSegmentBytes)
	if next != nil || len(stored) > maxSegmentBytes {
		stored = overlong
	}
	return newRecord(opPut, segments, key, stored), err
}
