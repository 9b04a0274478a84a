package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/delta"
	"github.com/homestead-db/homestead/internal/storage/table"
)

// A Space is one of the ordered key spaces inside each slot.
type Space byte

// The spaces. Their numbers are part of the disk and wire formats.
const (
	Headers  Space = iota + 1 // partitions' routes
	Records                   // users' keys, but for those in History
	Outcomes                  // replies remembered for ONCE: see outcomes.go
	Members                   // members of large collections
	History                   // users' keys that are long, and seldom change

	lastSpace = History
)

type operation byte

const (
	opPut operation = iota + 1
	opDelete
	opDrop    // removes every member whose key starts with the record's
	opPatch   // changes part of a value: see patch.go
	opOverlay // is only ever in a memtable
)

// A record is one write, laid out as table.Layout says, with its operation as its kind. Effects and tables
// share that, so applying one is a plain copy. A slot is ordered by its records' names.
type record []byte

var errMalformed = errors.New("store: malformed effects")

// headBytes is the size of all of a record but its value.
func headBytes(key []byte, valueBytes int) int {
	return 2 + varintBytes(len(key)) + varintBytes(valueBytes) + len(key)
}

func recordBytes(key, value []byte) int { return headBytes(key, len(value)) + len(value) }

func varintBytes(n int) int {
	size := 1
	for ; n >= 0x80; n >>= 7 {
		size++
	}
	return size
}

func appendHead(buf []byte, op operation, space Space, key []byte, valueBytes int) []byte {
	buf = append(buf, byte(op))
	buf = binary.AppendUvarint(buf, uint64(len(key)))
	buf = binary.AppendUvarint(buf, uint64(valueBytes))
	return append(append(buf, byte(space)), key...)
}

func appendRecord(buf []byte, op operation, space Space, key, value []byte) []byte {
	return append(appendHead(buf, op, space, key, len(value)), value...)
}

func newRecord(op operation, space Space, key, value []byte) record {
	return appendRecord(make([]byte, 0, recordBytes(key, value)), op, space, key, value)
}

// layout returns the offsets of the name, the value and the end of the
// well-formed record at the start of r.
func (r record) layout() (name, value, end int) { return table.Layout(r) }

func (r record) operation() operation { return operation(r[0]) }

func (r record) name() []byte {
	name, value, _ := r.layout()
	return r[name:value:value]
}

func (r record) space() Space { return Space(r.name()[0]) }

func (r record) key() []byte { return r.name()[1:] }

func (r record) value() []byte {
	_, value, end := r.layout()
	return r[value:end:end]
}

// stored returns the value of a record that is a put. The record may be nil.
func (r record) stored() (value []byte, ok bool) {
	if r == nil || r.operation() != opPut {
		return nil, false
	}
	return r.value(), true
}

func (r record) is(space Space, key []byte) bool {
	name := r.name()
	return Space(name[0]) == space && bytes.Equal(name[1:], key)
}

// firstRecord returns the well-formed record at the start of buf.
func firstRecord(buf []byte) record {
	_, _, end := record(buf).layout()
	return buf[:end:end]
}

// records yields the well-formed records in buf[from:], with their offsets.
func records(buf []byte, from int) iter.Seq2[int, record] {
	return func(yield func(int, record) bool) {
		for offset := from; offset < len(buf); {
			r := firstRecord(buf[offset:])
			if !yield(offset, r) {
				return
			}
			offset += len(r)
		}
	}
}

// wellFormed reports whether buf is a sequence of whole records.
func wellFormed(buf []byte) bool {
	for len(buf) > 0 {
		name, value, end, whole := table.Parse(buf)
		if !whole {
			return false
		}
		op, space := operation(buf[0]), Space(buf[name])
		if op < opPut || op > opPatch || space < Headers || space > lastSpace || (op == opDrop && space != Members) {
			return false
		}
		if op == opPatch {
			if _, rest, ok := delta.Cut(buf[value:end]); !ok || len(rest) > 0 || !patchable(space) {
				return false
			}
		}
		buf = buf[end:]
	}
	return true
}

// Effects are a sequence of transactions, each of them
//
//	slot (2 bytes) | length of the records (4 bytes) | records
//
// They have no version of their own: the log and the connections that carry
// them do.
const transactionHeaderBytes = 6

// appendTransaction appends the records that fill appends, as one transaction.
// If there are none, it appends nothing.
func appendTransaction(effects []byte, slot topology.Slot, fill func([]byte) []byte) []byte {
	start := len(effects)
	if effects = fill(beginTransaction(effects, slot)); len(effects) == start+transactionHeaderBytes {
		return effects[:start]
	}
	endTransaction(effects[start:])
	return effects
}

func beginTransaction(effects []byte, slot topology.Slot) []byte {
	return append(binary.LittleEndian.AppendUint16(effects, uint16(slot)), 0, 0, 0, 0)
}

func endTransaction(whole []byte) {
	binary.LittleEndian.PutUint32(whole[2:], uint32(len(whole)-transactionHeaderBytes))
}

// cutTransaction splits off the first transaction of effects.
func cutTransaction(effects []byte) (slot topology.Slot, body, rest []byte, ok bool) {
	if len(effects) < transactionHeaderBytes {
		return 0, nil, nil, false
	}
	length := uint64(binary.LittleEndian.Uint32(effects[2:]))
	body = effects[transactionHeaderBytes:]
	if length == 0 || length > uint64(len(body)) {
		return 0, nil, nil, false
	}
	return topology.Slot(binary.LittleEndian.Uint16(effects)), body[:length], body[length:], true
}

// A slab makes records with one allocation for many. It never reuses memory,
// so a record stays valid for as long as anything refers to it.
type slab []byte

const slabBytes = 4 << 10

func (s *slab) record(op operation, space Space, key, value []byte) record {
	return appendRecord(s.take(recordBytes(key, value)), op, space, key, value)
}

// keep returns a copy of some bytes.
func (s *slab) keep(b []byte) []byte { return append(s.take(len(b)), b...) }

// take returns an empty slice with room for just so many bytes.
func (s *slab) take(size int) (room []byte) {
	if size > len(*s) {
		*s = make([]byte, max(size, slabBytes))
	}
	room, *s = (*s)[:0:size], (*s)[size:]
	return room
}

// bound returns a record that stands for a name in a search.
func (s *slab) bound(space Space, key []byte) record { return s.record(opDelete, space, key, nil) }

func compareRecords(a, b record) int { return bytes.Compare(a.name(), b.name()) }
