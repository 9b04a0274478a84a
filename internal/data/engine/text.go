package engine

import (
	"bytes"

	"github.com/homestead-db/homestead/internal/data/layout"
)

// This file reads and edits strings.
//
// A string is its record's payload, which is the cheapest to set and to get. But
// a record is logged whole, so every APPEND or EXPIRE would log a long string
// again. The first such command therefore spreads it over pages of ChunkBytes,
// and later ones log only the chunks that they change.
//
// No number is as long as a chunk, so counters need only look at the payload.

// ChunkBytes is the size of each chunk but the last.
const ChunkBytes = 8 << 10

// Size returns a string's length.
func (o *Object) Size() int {
	if o.Spread() {
		return o.Count
	}
	return len(o.Payload)
}

// Text returns a whole string.
func (o *Object) Text() []byte { return o.Substring(0, o.Size()) }

// Equals compares a string with a value.
func (o *Object) Equals(value []byte) bool {
	return o.Size() == len(value) && bytes.Equal(o.Text(), value)
}

// Substring returns the bytes between two offsets, as they were before the
// command. They are valid until its next call.
func (o *Object) Substring(from, to int) []byte {
	if !o.Spread() {
		return o.Payload[from:to]
	}
	// A chunk may be missing only from memory. Going on past it lets the store learn
	// of them all in one run.
	o.buffer = o.buffer[:0]
	for start := from - from%ChunkBytes; start < to && o.Tx.Refusal == nil; start += ChunkBytes {
		if chunk, _ := o.Tx.loadMember(o.pageKey(chunkAt(start))); len(chunk) == min(ChunkBytes, o.Count-start) {
			o.buffer = append(o.buffer, chunk[max(from-start, 0):min(to-start, len(chunk))]...)
		}
	}
	if len(o.buffer) != to-from {
		o.Tx.Refuse(ErrDamaged)
	}
	return o.buffer
}

// SetText makes the key a string that does not expire.
func (o *Object) SetText(value []byte) {
	o.Become(layout.StringKind)
	o.SetPayload(value)
}

// Overwrite puts value at an offset of a string, after zeros if that is past
// its end.
func (o *Object) Overwrite(offset int64, value []byte) {
	if offset > int64(layout.MaxValueBytes-len(value)) {
		o.Tx.Refuse(ErrValueTooLong)
		return
	}
	from, to := int(offset), int(offset)+len(value)
	if brevity := o.Tx.Env.Brevity; brevity.Bounds() && to-o.Size() > brevity.Bytes {
		o.Tx.Exceed(ErrWriteTooLarge) // before it is padded, which is the work
		return
	}
	if !o.Spread() {
		o.own()
		o.Payload = Padded(o.Payload, to)
		copy(o.Payload[from:], value)
		return
	}
	if o.logsEdits() {
		o.noteOverwrite(offset, value)
	}
	for start := min(from, o.Count) / ChunkBytes * ChunkBytes; start < to; start += ChunkBytes {
		var chunk layout.Page
		if start < o.Count {
			chunk = o.editablePage(chunkAt(start))
		}
		if chunk = Padded(chunk, min(ChunkBytes, to-start)); from < start+ChunkBytes {
			copy(chunk[max(from-start, 0):], value[max(start-from, 0):])
		}
		o.setPage(chunkAt(start), chunk)
	}
	o.Count, o.Changed = max(o.Count, to), true
}

// spreadText moves a string from its payload into chunks.
func (o *Object) spreadText() {
	o.ID, o.Count = o.Tx.Draw(), len(o.Payload)
	for start := 0; start < o.Count; start += ChunkBytes {
		o.setPage(chunkAt(start), o.Payload[start:min(start+ChunkBytes, o.Count)])
	}
	o.Payload = nil
}

// chunkAt returns the number of the page that holds an offset.
func chunkAt(offset int) uint64 { return uint64(offset / ChunkBytes) }

// Padded extends b with zeros to at least size bytes.
func Padded(b []byte, size int) []byte { return append(b, make([]byte, max(size-len(b), 0))...) }
