package command

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// An entry is one member of a collection: a hash's field and its value, a
// sorted set's member and its score, or just the name of a set's member or a
// list's element.
type entry struct{ name, value []byte }

// entryBytes is the memory that an entry takes, beside its name and value.
const entryBytes = 48

// A page is a run of entries, each as two length-prefixed fields. It is the one
// format of packed collections, buckets and tree nodes. A malformed page reads
// as if it ended early.
type page []byte

// direction is the way to walk over ordered entries.
type direction bool

const (
	ascending  direction = false
	descending direction = true
)

func (p page) append(e entry) page { return appendField(appendField(p, e.name), e.value) }

// next returns the first entry and the rest of the page.
func (p page) next() (e entry, rest page) {
	// Most names are short enough for a length of one byte, and most values for one of two.
	if len(p) > 0 && p[0] < 0x80 {
		if n := 1 + int(p[0]); n < len(p) && p[n] < 0x80 {
			if end := n + 1 + int(p[n]); end <= len(p) {
				return entry{p[1:n], p[n+1 : end]}, p[end:]
			}
		} else if n+1 < len(p) && p[n+1] < 0x80 {
			if end := n + 2 + int(p[n]&0x7f) + int(p[n+1])<<7; end <= len(p) {
				return entry{p[1:n], p[n+2 : end]}, p[end:]
			}
		}
	}
	e.name, rest = cutField(p)
	e.value, rest = cutField(rest)
	return e, rest
}

// all yields the entries in order.
func (p page) all(yield func(entry) bool) { p.each(ascending, yield) }

// each yields the entries, and reports whether it reached the end.
func (p page) each(dir direction, yield func(entry) bool) bool {
	if dir == descending {
		offsets := make([]int32, 0, 64)
		for rest := p; len(rest) > 0; _, rest = rest.next() {
			offsets = append(offsets, int32(len(p)-len(rest)))
		}
		for _, offset := range slices.Backward(offsets) {
			if e, _ := p[offset:].next(); !yield(e) {
				return false
			}
		}
		return true
	}
	for len(p) > 0 {
		var e entry
		if e, p = p.next(); !yield(e) {
			return false
		}
	}
	return true
}

func (p page) length() (n int) {
	for ; len(p) > 0; n++ {
		_, p = p.next()
	}
	return n
}

// offset returns the bytes that the first n entries take.
func (p page) offset(n int) int {
	rest := p
	for ; n > 0 && len(rest) > 0; n-- {
		_, rest = rest.next()
	}
	return len(p) - len(rest)
}

// splice replaces cut entries, starting at rank, in place.
func (p page) splice(rank, cut int, add page) page {
	from := p.offset(rank)
	return slices.Replace(p, from, from+p[from:].offset(cut), add...)
}

// find returns the named entry's value and its extent. If there is no such
// entry, the extent is empty and at the page's end.
func (p page) find(name []byte) (value []byte, from, to int) {
	for rest := p; len(rest) > 0; {
		from = len(p) - len(rest)
		var e entry
		if e, rest = rest.next(); bytes.Equal(e.name, name) {
			return e.value, from, len(p) - len(rest)
		}
	}
	return nil, len(p), len(p)
}

func appendField(b, field []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(field))), field...)
}

// cutField undoes appendField. If b is malformed, both results are nil.
func cutField(b []byte) (field, rest []byte) {
	n, b := cutUvarint(b)
	if n > uint64(len(b)) {
		return nil, nil
	}
	return b[:n], b[n:]
}

// cutUvarint takes a varint off b. If there is none, rest is nil.
func cutUvarint(b []byte) (n uint64, rest []byte) {
	if len(b) > 0 && b[0] < 0x80 {
		return uint64(b[0]), b[1:]
	}
	n, size := binary.Uvarint(b)
	if size <= 0 {
		return 0, nil
	}
	return n, b[size:]
}
