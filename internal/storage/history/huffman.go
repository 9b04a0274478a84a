package history

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/huff0"
)

// maxCodeBits is huff0's limit.
const maxCodeBits = 11

// A codebook writes what huff0 decodes. That library's encoder first counts the bytes of each input, which
// for a short one and a table that never changes is most of the work.
type codebook [256]code

type code struct{ value, bits uint16 }

// newCodebook finds each byte's code by asking a decoder.
// A stream ends with a one, so every number is that of some code.
func newCodebook(d *huff0.Decoder) *codebook {
	book, buf := new(codebook), make([]byte, 0, 2)
	for n := uint16(2); n < 2<<maxCodeBits; n++ {
		size := uint16(bits.Len16(n) - 1)
		if text, err := d.Decompress1X(buf, []byte{byte(n), byte(n >> 8)}[:1+size/8]); err == nil && len(text) == 1 {
			book[text[0]] = code{n - 1<<size, size}
		}
	}
	return book
}

func (book *codebook) hasEveryByte() bool { return !slices.Contains(book[:], code{}) }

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

// A codeTable has the byte for every way in which a stream may go on. Each lookup depends on the last, so with
// a table that has left the processor's cache, they wait for memory one by one. Unlike huff0's, this can be loaded ahead.
type codeTable [1 << maxCodeBits]struct{ text, bits uint8 }

func (book *codebook) table() *codeTable {
	t := new(codeTable)
	for text, c := range book {
		for spare, i := maxCodeBits-c.bits, uint16(0); c.bits > 0 && i < 1<<spare; i++ {
			e := &t[c.value<<spare|i]
			e.text, e.bits = byte(text), byte(c.bits)
		}
	}
	return t
}

// decode reuses a buffer, and reports whether the stream was whole.
func (t *codeTable) decode(buf, coded []byte) (_ []byte, whole bool) {
	if buf = buf[:0]; len(coded) == 0 || coded[len(coded)-1] == 0 {
		return buf, false
	}
	left := 8*len(coded) - bits.LeadingZeros8(coded[len(coded)-1]) - 1
	var word uint64 // has the next bits at its top
	next := func() byte {
		e := t[word>>(64-maxCodeBits)]
		word, left = word<<(e.bits%64), left-int(e.bits)
		return e.text
	}
	for left > 64 && len(buf) < maxCodedBytes {
		word = binary.LittleEndian.Uint64(coded[(left+7)>>3-8:]) << (-left & 7)
		buf = append(buf, next(), next(), next(), next(), next())
	}
	var last [8]byte
	copy(last[:], coded)
	for word = binary.LittleEndian.Uint64(last[:]) << max(64-left, 0); left > 0 && len(buf) < maxCodedBytes; {
		buf = append(buf, next())
	}
	return buf, left == 0
}
