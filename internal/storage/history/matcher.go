package history

import (
	"encoding/binary"
	"math/bits"
)

// A matcher writes S2's format, against a dictionary's text, for short bodies. S2's own encoder clears a
// table of 64 KiB for each, which costs more than matching does, and empties the processor's cache.
type matcher struct {
	text []byte
	// These have the last place of each hash. What own has of earlier bodies only fails to match.
	inText [1 << textBits]uint16
	own    [1 << ownBits]uint16
}

const (
	textBits, ownBits = 13, 9
	// maxMatchedBytes keeps any offset within two bytes.
	maxMatchedBytes = 8 << 10
	maxTextBytes    = 1<<16 - maxMatchedBytes

	// A shorter match would save nothing over Huffman's codes.
	minMatchBytes = 6
	wordBytes     = 8
)

func word(b []byte, at int) uint64 { return binary.LittleEndian.Uint64(b[at:]) }

func hashWord(w uint64) uint64 { return w << (8 * (wordBytes - minMatchBytes)) * 0x9e3779b97f4a7c15 }

func newMatcher(text []byte) *matcher {
	m := &matcher{text: text[max(0, len(text)-maxTextBytes):]}
	for i := 0; i+wordBytes <= len(m.text); i++ {
		m.inText[hashWord(word(m.text, i))>>(64-textBits)] = uint16(i)
	}
	return m
}

// append encodes a body of up to maxMatchedBytes.
func (m *matcher) append(out, body []byte) []byte {
	out = binary.AppendUvarint(out, uint64(len(body)))
	done := 0
	for at := 0; at+wordBytes <= len(body); {
		w := word(body, at)
		hash := hashWord(w)
		own := &m.own[hash>>(64-ownBits)]
		source, from, before := m.text, int(m.inText[hash>>(64-textBits)]), len(m.text)
		earlier := int(*own)
		if *own = uint16(at); earlier < at && (word(body, earlier)^w)<<(8*(wordBytes-minMatchBytes)) == 0 {
			source, from, before = body, earlier, 0
		} else if (word(source, from)^w)<<(8*(wordBytes-minMatchBytes)) != 0 {
			at += 1 + (at-done)>>5 // so noise is soon got through
			continue
		}
		for at > done && from > 0 && body[at-1] == source[from-1] {
			at, from = at-1, from-1
		}
		length := commonBytes(body[at:], source[from:])
		out = appendCopy(appendLiteral(out, body[done:at]), before+at-from, length)
		at += length
		done = at
	}
	return appendLiteral(out, body[done:])
}

func commonBytes(a, b []byte) (n int) {
	limit := min(len(a), len(b))
	for ; n+wordBytes <= limit; n += wordBytes {
		if differs := word(a, n) ^ word(b, n); differs != 0 {
			return n + bits.TrailingZeros64(differs)/8
		}
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

func appendLiteral(out, literal []byte) []byte {
	switch n := len(literal) - 1; {
	case n < 0:
	case n < 60:
		out = append(out, byte(n<<2))
	default:
		out = append(out, 61<<2, byte(n), byte(n>>8))
	}
	return append(out, literal...)
}

func appendCopy(out []byte, offset, length int) []byte {
	for ; length > 0; length -= 64 {
		out = append(out, byte((min(length, 64)-1)<<2|2), byte(offset), byte(offset>>8))
	}
	return out
}
