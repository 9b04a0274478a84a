package layout

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strconv"
)

// With appends a field of a feed's entry.
func (p Page) With(name string, value []byte) Page { return p.Append(Entry{[]byte(name), value}) }

// WithInt is With for a number, in decimal.
func (p Page) WithInt(name string, n int64) Page {
	return p.With(name, strconv.AppendInt(make([]byte, 0, 20), n, 10))
}

// FirstSection returns the size of the rows that have the first one's tag. A feed's large leaves have no
// others, or every change of a cursor or a group would copy one.
func (p Page) FirstSection() int {
	first, rest := p.Next()
	for len(rest) > 0 {
		e, next := rest.Next()
		if e.Name[0] != first.Name[0] {
			break
		}
		rest = next
	}
	return len(p) - len(rest)
}

// An Entry is one member of a collection: a hash's field and its value, a
// sorted set's member and its score, or just the name of a set's member or a
// list's element.
type Entry struct{ Name, Value []byte }

// EntryBytes is the memory that an entry takes, beside its name and value.
const EntryBytes = 48

// A Page is a run of entries, each as two length-prefixed fields. It is the one
// format of packed collections, buckets and tree nodes. A malformed page reads
// as if it ended early.
type Page []byte

// Direction is the way to walk over ordered entries.
type Direction bool

// The directions.
const (
	Ascending  Direction = false
	Descending Direction = true
)

// Append adds an entry at the end.
func (p Page) Append(e Entry) Page { return AppendField(AppendField(p, e.Name), e.Value) }

// Next returns the first entry and the rest of the page.
func (p Page) Next() (e Entry, rest Page) {
	// Most names are short enough for a length of one byte, and most values for one of two.
	if len(p) > 0 && p[0] < 0x80 {
		if n := 1 + int(p[0]); n < len(p) && p[n] < 0x80 {
			if end := n + 1 + int(p[n]); end <= len(p) {
				return Entry{p[1:n], p[n+1 : end]}, p[end:]
			}
		} else if n+1 < len(p) && p[n+1] < 0x80 {
			if end := n + 2 + int(p[n]&0x7f) + int(p[n+1])<<7; end <= len(p) {
				return Entry{p[1:n], p[n+2 : end]}, p[end:]
			}
		}
	}
	e.Name, rest = CutField(p)
	e.Value, rest = CutField(rest)
	return e, rest
}

// All yields the entries in order.
func (p Page) All(yield func(Entry) bool) { p.Each(Ascending, yield) }

// Each yields the entries, and reports whether it reached the end.
func (p Page) Each(dir Direction, yield func(Entry) bool) bool {
	if dir == Descending {
		offsets := make([]int32, 0, 64)
		for rest := p; len(rest) > 0; _, rest = rest.Next() {
			offsets = append(offsets, int32(len(p)-len(rest)))
		}
		for _, offset := range slices.Backward(offsets) {
			if e, _ := p[offset:].Next(); !yield(e) {
				return false
			}
		}
		return true
	}
	for len(p) > 0 {
		var e Entry
		if e, p = p.Next(); !yield(e) {
			return false
		}
	}
	return true
}

// Length counts the entries.
func (p Page) Length() (n int) {
	for ; len(p) > 0; n++ {
		_, p = p.Next()
	}
	return n
}

// Offset returns the bytes that the first n entries take.
func (p Page) Offset(n int) int {
	rest := p
	for ; n > 0 && len(rest) > 0; n-- {
		_, rest = rest.Next()
	}
	return len(p) - len(rest)
}

// Splice replaces cut entries, starting at rank, in place.
func (p Page) Splice(rank, cut int, add Page) Page {
	from := p.Offset(rank)
	return slices.Replace(p, from, from+p[from:].Offset(cut), add...)
}

// Find returns the named entry's value and its extent. If there is no such
// entry, the extent is empty and at the page's end.
func (p Page) Find(name []byte) (value []byte, from, to int) {
	for rest := p; len(rest) > 0; {
		from = len(p) - len(rest)
		var e Entry
		if e, rest = rest.Next(); bytes.Equal(e.Name, name) {
			return e.Value, from, len(p) - len(rest)
		}
	}
	return nil, len(p), len(p)
}

// AppendField appends some bytes after their length.
func AppendField(b, field []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(field))), field...)
}

// CutField undoes AppendField. If b is malformed, both results are nil.
func CutField(b []byte) (field, rest []byte) {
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

// Search is object.search within one leaf.
func (p Page) Search(before func(Entry) bool) (rank int) {
	for e := range p.All {
		if !before(e) {
			break
		}
		rank++
	}
	return rank
}

// AppendScore encodes a score as a varint of its bytes in reverse, which is
// short for round numbers.
func AppendScore(b []byte, score float64) []byte {
	if score == 0 {
		score = 0 // drops the sign
	}
	return binary.AppendUvarint(b, bits.ReverseBytes64(math.Float64bits(score)))
}

// Score undoes AppendScore.
func (e Entry) Score() float64 {
	reversed, _ := binary.Uvarint(e.Value)
	return math.Float64frombits(bits.ReverseBytes64(reversed))
}
