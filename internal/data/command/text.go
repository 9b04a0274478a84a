package command

import "bytes"

// This file reads and edits strings.
//
// A string is its record's payload, which is the cheapest to set and to get. But
// a record is logged whole, so every APPEND or EXPIRE would log a long string
// again. The first such command therefore spreads it over pages of chunkBytes,
// and later ones log only the chunks that they change.
//
// No number is as long as a chunk, so counters need only look at the payload.
const chunkBytes = 8 << 10

// size returns a string's length.
func (o *object) size() int {
	if o.spread() {
		return o.count
	}
	return len(o.payload)
}

// text returns a whole string.
func (o *object) text() []byte { return o.substring(0, o.size()) }

func (o *object) equals(value []byte) bool {
	return o.size() == len(value) && bytes.Equal(o.text(), value)
}

// substring returns the bytes between two offsets, as they were before the
// command. They are valid until its next call.
func (o *object) substring(from, to int) []byte {
	if !o.spread() {
		return o.payload[from:to]
	}
	// A chunk may be missing only from memory. Going on past it lets the store learn
	// of them all in one run.
	o.buffer = o.buffer[:0]
	for start := from - from%chunkBytes; start < to && o.r.refusal == nil; start += chunkBytes {
		if chunk, _ := o.r.loadMember(o.pageKey(chunkAt(start))); len(chunk) == min(chunkBytes, o.count-start) {
			o.buffer = append(o.buffer, chunk[max(from-start, 0):min(to-start, len(chunk))]...)
		}
	}
	if len(o.buffer) != to-from {
		o.r.refuse(errDamaged)
	}
	return o.buffer
}

// setText makes the key a string that does not expire.
func (o *object) setText(value []byte) {
	o.become(stringKind)
	o.setPayload(value)
}

// overwrite puts value at an offset of a string, after zeros if that is past
// its end.
func (o *object) overwrite(offset int64, value []byte) {
	if offset > int64(MaxValueBytes-len(value)) {
		o.r.refuse(errValueTooLong)
		return
	}
	from, to := int(offset), int(offset)+len(value)
	if brevity := o.r.env.Brevity; brevity.bounds() && to-o.size() > brevity.bytes {
		o.r.exceed(errWriteTooLarge) // before it is padded, which is the work
		return
	}
	if !o.spread() {
		o.own()
		o.payload = padded(o.payload, to)
		copy(o.payload[from:], value)
		return
	}
	if o.logsEdits() {
		o.noteOverwrite(offset, value)
	}
	for start := min(from, o.count) / chunkBytes * chunkBytes; start < to; start += chunkBytes {
		var chunk page
		if start < o.count {
			chunk = o.editablePage(chunkAt(start))
		}
		if chunk = padded(chunk, min(chunkBytes, to-start)); from < start+chunkBytes {
			copy(chunk[max(from-start, 0):], value[max(start-from, 0):])
		}
		o.setPage(chunkAt(start), chunk)
	}
	o.count, o.changed = max(o.count, to), true
}

// spreadText moves a string from its payload into chunks.
func (o *object) spreadText() {
	o.id, o.count = o.r.draw(), len(o.payload)
	for start := 0; start < o.count; start += chunkBytes {
		o.setPage(chunkAt(start), o.payload[start:min(start+chunkBytes, o.count)])
	}
	o.payload = nil
}

// chunkAt returns the number of the page that holds an offset.
func chunkAt(offset int) uint64 { return uint64(offset / chunkBytes) }

// padded extends b with zeros to at least size bytes.
func padded(b []byte, size int) []byte { return append(b, make([]byte, max(size-len(b), 0))...) }
