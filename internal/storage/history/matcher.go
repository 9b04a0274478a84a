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

// A matcher writes a short body in S2's format. S2's own encoder clears and fills a table of 64 KiB for each
// body, to find where that repeats itself. This looks only in the dictionary's text, and so writes to no table.
//
// Matches and literals are a dozen bytes long, so its time would go to branches that cannot be foreseen. It
// compares and copies strides of a fixed size instead, in arrays with margins, and has one such branch for a match.
type matcher struct {
	textBytes int
	places    [1 << matcherHashBits]uint16
	text      [margin + 1<<16 + margin]byte
}

const (
	strideBytes = 32
	margin      = 2 * strideBytes
	// Offsets in a matchSpace are taken modulo this, which spares the checks of bounds.
	spaceBytes = 2 * maxMatcherBytes
)

// A matchSpace is one goroutine's memory for matching.
type matchSpace struct{ body, out [margin + spaceBytes + margin]byte }

func hashWord(word uint64) uint64 {
	return word * (0x9e3779b97f4a7c15 << (64 - 8*minMatchBytes) % (1 << 64)) >> (64 - matcherHashBits)
}

// newMatcher takes at least eight bytes of text.
func newMatcher(text []byte) *matcher {
	text = text[max(0, len(text)+maxMatcherBytes-math.MaxUint16):] // so that every distance fits in two bytes
	m := &matcher{textBytes: len(text)}
	copy(m.text[margin:], text)
	for at := 0; at+8 <= len(text); at++ { // the last place wins, which has the shortest distance
		m.places[hashWord(binary.LittleEndian.Uint64(text[at:]))] = uint16(at)
	}
	return m
}

// A spot is the bytes around some place, which is at its margin.
type spot = [2 * margin]byte

func (m *matcher) spot(at int) *spot    { return (*spot)(m.text[uint16(at):]) }
func (s *matchSpace) spot(at int) *spot { return (*spot)(s.body[uint(at)%spaceBytes:]) }

func wordAt(s *spot, offset int) uint64 { return binary.LittleEndian.Uint64(s[margin+offset:]) }

// sharedBytes returns how much of a stride two spots begin with.
func sharedBytes(a, b *spot) int {
	same := func(offset int) int { return bits.TrailingZeros64(wordAt(a, offset)^wordAt(b, offset)) / 8 }
	first, second, third, fourth := same(0), same(8), same(16), same(24)
	return first + first/8*(second+second/8*(third+third/8*fourth))
}

// match returns the body's new form, which is valid until the space is used again.
func (m *matcher) match(s *matchSpace, body []byte) []byte {
	copy(s.body[margin:], body)
	out, done := binary.PutUvarint(s.out[:], uint64(len(body))), 0
	for at := 0; at+minMatchBytes <= len(body); {
		here := s.spot(at)
		from := int(m.places[hashWord(wordAt(here, 0))])
		there := m.spot(from)
		if (wordAt(here, 0)^wordAt(there, 0))<<(64-8*minMatchBytes) != 0 {
			at += 2
			continue
		}
		most, n := min(len(body)-at, m.textBytes-from), sharedBytes(here, there)
		for last := n; last == strideBytes && n < most; n += last {
			last = sharedBytes(s.spot(at+n), m.spot(from+n))
		}
		back := min(bits.LeadingZeros64(wordAt(here, -8)^wordAt(there, -8))/8, at-done, from)
		n = min(n, most)
		out = s.putCopy(s.putLiteral(out, done, at-back-done), at+m.textBytes-from, back+n)
		at += n
		done = at
	}
	return s.out[:s.putLiteral(out, done, len(body)-done)]
}

// putLiteral writes so many bytes of the body, which may be none, and returns the new end of the output.
func (s *matchSpace) putLiteral(out, from, n int) int {
	if n > strideBytes {
		return len(appendLiteral(s.out[:out], s.body[margin+from:][:n]))
	}
	to := (*spot)(s.out[uint(out)%spaceBytes:])
	to[0] = byte((n - 1) << 2)
	*(*[strideBytes]byte)(to[1:]) = [strideBytes]byte(s.spot(from)[margin:])
	return out + n + min(n, 1)
}

// putCopy takes a distance of under 64 KiB.
func (s *matchSpace) putCopy(out, distance, n int) int {
	const nearTag, farTag, longest = 1, 2, 64
	put := func(code int) { binary.LittleEndian.PutUint32(s.out[uint(out)%spaceBytes:], uint32(code)) }
	for ; n > longest; n, out = n-longest, out+3 {
		put(distance<<8 | (longest-1)<<2 | farTag)
	}
	code, size := distance<<8|(n-1)<<2|farTag, 3
	if near := distance&0xff<<8 | distance>>8<<5 | (n-4)<<2 | nearTag; uint(n-4)>>3|uint(distance)>>11 == 0 {
		code, size = near, 2
	}
	put(code)
	return out + size
}

// appendLiteral takes up to 64 KiB.
func appendLiteral(buf, text []byte) []byte {
	const mostInTag, twoBytesOfLength = 60, 61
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
