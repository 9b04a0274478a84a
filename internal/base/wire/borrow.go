package wire

import (
	"math"

	"github.com/homestead-db/homestead/internal/base/pool"
)

// DecoderOf is Decoder for input that lies in a buffer of the pool's, unless ref is nil. Byte strings are
// then copied out of it, so that none outlives it by accident. Only those that a type codes with Borrow are not.
func DecoderOf(buf []byte, ref *pool.Ref) Codec {
	c := Decoder(buf)
	c.ref = ref
	return c
}

// Borrow is Bytes for a string that is never copied. It lasts only for as long as someone holds the input: see Hold.
func (c *Codec) Borrow(p *[]byte) {
	n := c.length(len(*p), math.MaxInt)
	if c.decoding {
		*p, c.buf = c.buf[:n:n], c.buf[n:]
	} else {
		c.buf = append(c.buf, *p...)
	}
}

// Hold has a value that is being decoded retain the input.
func (c *Codec) Hold(ref **pool.Ref) {
	if c.decoding {
		*ref = c.ref.Retain()
	}
}
