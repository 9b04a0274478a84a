package history

import (
	"encoding/binary"
	"math"
	"math/bits"
)

const (
	// Shorter matches cost more than Huffman's codes for their text.
	minMatchBytes   = 6
	matcherHashBits = 13
	// Up to this size a body repeats itself too little to search for that.
	maxMatcherBytes = 2 * sampledEntryBytes
)

// The low two bits of a piece's first byte say what it is. The rest of a literal's are its length, or say where that is.
const (
	literalTag, nearTag, farTag = 0, 1, 2
	mostInTag, twoBytesOfLength = 60, 61
)

// A matcher writes a short body in S2's format. S2's own encoder clears and fills a table of 64 KiB for each
// body, to find where that repeats itself. This looks only in the dictionary's text, and so writes to no table.
type matcher struct {
	text   []byte
	places [1 << matcherHashBits]uint16
}

func hashWord(word uint64) uint64 {
	return word << (64 - 8*minMatchBytes) * 0x9e3779b97f4a7c15 >> (64 - matcherHashBits)
}

// newMatcher takes at least eight bytes of text.
func newMatcher(text []byte) *matcher {
	text = text[max(0, len(text)+maxMatcherBytes-math.MaxUint16):] // so that every distance fits in two bytes
	m := &matcher{text: text}
	for at := 0; at+8 <= len(text); at++ { // the last place wins, which has the shortest distance
		m.places[hashWord(binary.LittleEndian.Uint64(text[at:]))] = uint16(at)
	}
	return m
}

// find returns the first match from some place in a body on, or else a start at its end.
func (m *matcher) find(body []byte, at int) (start, from int) {
	for text := m.text; at+8 <= len(body); at++ {
		word := binary.LittleEndian.Uint64(body[at : at+8])
		if from = int(m.places[hashWord(word)]); (word^binary.LittleEndian.Uint64(text[from:from+8]))<<(64-8*minMatchBytes) == 0 {
			return at, from
		}
	}
	return len(body), 0
}

func (m *matcher) append(buf, body []byte) []byte {
	buf = binary.AppendUvarint(buf, uint64(len(body)))
	for done := 0; ; {
		start, from := m.find(body, done)
		if start == len(body) {
			return appendLiteral(buf, body[done:])
		}
		end := start + sharedBytes(body[start:], m.text[from:])
		for start > done && from > 0 && body[start-1] == m.text[from-1] {
			start, from = start-1, from-1
		}
		buf, done = appendCopy(appendLiteral(buf, body[done:start]), start+len(m.text)-from, end-start), end
	}
}

// sharedBytes returns how much two texts begin with, and may leave out their last seven bytes.
func sharedBytes(a, b []byte) (n int) {
	for ; n+8 <= len(a) && n+8 <= len(b); n += 8 {
		if differing := binary.LittleEndian.Uint64(a[n:n+8]) ^ binary.LittleEndian.Uint64(b[n:n+8]); differing != 0 {
			return n + bits.TrailingZeros64(differing)/8
		}
	}
	return n
}

// appendLiteral takes up to 64 KiB.
func appendLiteral(buf, text []byte) []byte {
	switch n := len(text) - 1; {
	case n < 0:
		return buf
	case n < mostInTag:
		buf = append(buf, byte(n<<2))
	default:
		buf = append(buf, twoBytesOfLength<<2, byte(n), byte(n>>8))
	}
	return append(buf, text...)
}

// appendCopy takes a distance of under 64 KiB.
func appendCopy(buf []byte, distance, n int) []byte {
	const longest = 64
	if n < 12 && distance < 1<<11 {
		return append(buf, byte(distance>>8<<5|(n-4)<<2|nearTag), byte(distance))
	}
	for ; n > 0; n -= longest {
		buf = append(buf, byte((min(n, longest)-1)<<2|farTag), byte(distance), byte(distance>>8))
	}
	return buf
}
