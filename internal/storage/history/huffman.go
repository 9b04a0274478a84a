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
