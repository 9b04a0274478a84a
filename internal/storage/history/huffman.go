package history

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/huff0"
)

// maxCodeBits is huff0's limit.
const maxCodeBits = 11

// A codebook writes and reads huff0's format. That library's encoder first counts the bytes of each input, which
// for a short one and a table that never changes is most of the work.
type codebook [256]code

type code struct{ value, bits uint16 }

// newCodebook finds each byte's code by asking a decoder, and returns nil if some byte has none.
// A stream ends with a one, so every number is that of some code.
func newCodebook(d *huff0.Decoder) *codebook {
	book, buf := new(codebook), make([]byte, 0, 2)
	for n := uint16(2); n < 2<<maxCodeBits; n++ {
		size := uint16(bits.Len16(n) - 1)
		if text, err := d.Decompress1X(buf, []byte{byte(n), byte(n >> 8)}[:1+size/8]); err == nil && len(text) == 1 {
			book[text[0]] = code{n - 1<<size, size}
		}
	}
	if slices.Contains(book[:], code{}) {
		return nil
	}
	return book
}

// encode reuses a buffer. The last byte comes first, as the decoder reads backward.
func (book *codebook) encode(buf, text []byte) []byte {
	most := len(text)*maxCodeBits/8 + 16
	buf = slices.Grow(buf[:0], most)[:most]
	var word uint64
	var filled, end uint
	add := func(c code) { word, filled = word|uint64(c.value)<<(filled%64), filled+uint(c.bits) }
	for ; len(text) >= 4; text = text[:len(text)-4] {
		last := (*[4]byte)(text[len(text)-4:])
		add(book[last[3]])
		add(book[last[2]])
		add(book[last[1]])
		add(book[last[0]])
		binary.LittleEndian.PutUint64(buf[end:], word)
		end, word, filled = end+filled/8, word>>(filled&56), filled%8
	}
	for _, b := range slices.Backward(text) {
		add(book[b])
	}
	add(code{1, 1})
	binary.LittleEndian.PutUint64(buf[end:], word)
	return buf[:end+(filled+7)/8]
}

// A codeTable has what any next maxCodeBits of a stream begin with: from the lowest byte up, the bits used, how
// many bytes those stand for, and room for two. Each step waits for the last, so it pays to take two codes in one.
// And unlike huff0's, this table can be loaded ahead.
type codeTable [1 << maxCodeBits]uint32

func (book *codebook) newTable() *codeTable {
	var single [1 << maxCodeBits]byte
	for b, c := range book {
		spare := maxCodeBits - c.bits
		for low := range uint16(1) << spare {
			single[c.value<<spare|low] = byte(b)
		}
	}
	table := new(codeTable)
	for next, first := range single {
		used := book[first].bits
		second := single[next<<used%len(single)]
		if table[next] = uint32(used) | 1<<8 | uint32(first)<<16; used+book[second].bits <= maxCodeBits {
			table[next] += uint32(book[second].bits) | 1<<8 | uint32(second)<<24
		}
	}
	return table
}

// A decodeBuffer has room for the most that is coded, for what a last round of steps may add, and for an expander's stride.
type decodeBuffer [maxCodedBytes + 2*strideBytes]byte

// decode returns false for a stream that is malformed, or too long.
func (book *codebook) decode(table *codeTable, buf *decodeBuffer, coded []byte) (text []byte, ok bool) {
	if len(coded) == 0 || coded[len(coded)-1] == 0 {
		return nil, false
	}
	left, n := 8*len(coded)-1-bits.LeadingZeros8(coded[len(coded)-1]), 0 // which leaves out the final one
	for left > 64-8 && n <= maxCodedBytes {
		end, out := (left+7)>>3, (*[strideBytes]byte)(buf[n:n+strideBytes])
		word, sums := binary.LittleEndian.Uint64(coded[end-8:end])<<(-left&7), uint32(0)
		step := func() {
			e := table[word>>(64-maxCodeBits)]
			binary.LittleEndian.PutUint16(out[sums>>8&15:], uint16(e>>16))
			word, sums = word<<(e&63), sums+e
		}
		step()
		step()
		step()
		step()
		step() // as many as a word always has bits for
		left, n = left-int(byte(sums)), n+int(byte(sums>>8))
	}
	var first [8]byte
	copy(first[:], coded)
	for word := binary.LittleEndian.Uint64(first[:]) << uint(64-left); left > 0 && n <= maxCodedBytes; n++ {
		buf[n] = byte(table[word>>(64-maxCodeBits)] >> 16)
		used := book[buf[n]].bits
		word, left = word<<used, left-int(used)
	}
	return buf[:n], left == 0 && n <= maxCodedBytes
}
