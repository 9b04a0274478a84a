// Package wire is the binary encoding of messages, log records and
// checkpoints.
//
// A type describes its layout once, in a Code method that names its fields in
// order. The same method encodes and decodes, so the two cannot drift apart.
//
// A layout grows by version. Its method codes a new field only if Codec.Since
// says so, and still reads and writes the older layouts.
package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/homestead-db/homestead/internal/base/pool"
)

// ErrMalformed reports input that is not the encoding of the expected type.
var ErrMalformed = errors.New("malformed encoding")

// A Value can be encoded and decoded.
type Value interface {
	Code(c *Codec)
}

// A Codec either appends fields to a buffer or takes them from one. After the
// first decoding error, the remaining fields decode as zero.
type Codec struct {
	buf      []byte
	ref      *pool.Ref // see DecoderOf
	version  Version   // zero stands for Oldest
	decoding bool
	failed   bool
}

// Append appends the encoding of v, in the version that every peer reads, to buf.
func Append(buf []byte, v Value) []byte { return Oldest.Append(buf, v) }

// Decode fills v from buf, which must hold nothing else. Byte slices in v
// alias buf.
func Decode(buf []byte, v Value) error { return new(Codec).Decode(buf, nil, v) }

// Decode is the package's, for a caller that keeps a codec so as not to allocate one each time.
// The codec is left with the version that it read. For ref, see DecoderOf.
func (c *Codec) Decode(buf []byte, ref *pool.Ref, v Value) error {
	*c = DecoderOf(buf, ref)
	v.Code(c)
	c.Require(!c.More())
	c.buf, c.ref = nil, nil
	return c.Err()
}

// Append is the same for Version.Append.
func (c *Codec) Append(version Version, buf []byte, v Value) []byte {
	*c = version.Encoder(buf)
	v.Code(c)
	buf, c.buf = c.buf, nil
	return buf
}

// DecodePrefix fills v from the start of buf, and returns what follows.
func DecodePrefix(buf []byte, v Value) (rest []byte, err error) {
	c := Decoder(buf)
	v.Code(&c)
	return c.buf, c.Err()
}

// Decoding reports whether the codec fills fields, rather than reading them.
func (c *Codec) Decoding() bool { return c.decoding }

// Require fails the decoding unless ok.
func (c *Codec) Require(ok bool) {
	if c.decoding && !ok {
		c.failed, c.buf = true, nil
	}
}

// Integer is any integer type that Int can code.
type Integer interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int32 | ~int64 | ~int
}

// Int codes an integer as a varint. Negative numbers take ten bytes.
func Int[T Integer](c *Codec, p *T) {
	if !c.decoding {
		c.buf = binary.AppendUvarint(c.buf, uint64(*p))
		return
	}
	v, n := binary.Uvarint(c.buf)
	if n <= 0 || uint64(T(v)) != v {
		c.Require(false)
		*p = 0
		return
	}
	*p, c.buf = T(v), c.buf[n:]
}

// FixedBytes is the size of what Fixed codes.
const FixedBytes = 8

// Fixed codes an integer in a size that does not depend on it.
func Fixed[T ~uint64](c *Codec, p *T) {
	switch {
	case !c.decoding:
		c.buf = binary.LittleEndian.AppendUint64(c.buf, uint64(*p))
	case len(c.buf) < FixedBytes:
		c.Require(false)
		*p = 0
	default:
		*p, c.buf = T(binary.LittleEndian.Uint64(c.buf)), c.buf[FixedBytes:]
	}
}

// Bool codes a flag.
func (c *Codec) Bool(p *bool) {
	var b uint8
	if *p {
		b = 1
	}
	Int(c, &b)
	if c.decoding {
		c.Require(b <= 1)
		*p = b == 1
	}
}

// Bytes codes a byte string. A decoded one aliases the input, unless that is the pool's.
func (c *Codec) Bytes(p *[]byte) {
	if c.Borrow(p); c.ref != nil {
		*p = slices.Clip(bytes.Clone(*p))
	}
}

// String codes a string.
func (c *Codec) String(p *string) {
	b := []byte(*p)
	c.Borrow(&b)
	if c.decoding {
		*p = string(b)
	}
}

// Slice codes a list of at most limit elements, each of which takes at least
// one byte.
func Slice[T any](c *Codec, p *[]T, limit int, code func(*T, *Codec)) {
	if c.decoding {
		*p = nil
	}
	Refill(c, p, limit, code)
}

// Refill is Slice, but decodes into the list's own memory if that has room. Its elements
// are then as they were left.
func Refill[T any](c *Codec, p *[]T, limit int, code func(*T, *Codec)) {
	n := c.length(len(*p), limit)
	if c.decoding && (*p == nil || n > cap(*p)) {
		*p = make([]T, n)
	} else if c.decoding {
		*p = (*p)[:n]
	}
	for i := range *p {
		code(&(*p)[i], c)
	}
}

// Ints codes a list of at most limit integers.
func Ints[T Integer](c *Codec, p *[]T, limit int) {
	Slice(c, p, limit, func(v *T, c *Codec) { Int(c, v) })
}

// length codes a count. A decoded one never exceeds the bytes that remain, so
// that short input cannot cause a large allocation.
func (c *Codec) length(n, limit int) int {
	Int(c, &n)
	c.Require(n >= 0 && n <= limit && n <= len(c.buf))
	if c.failed {
		return 0
	}
	return n
}

// Decoder returns a codec that reads buf. Calling a Code method with it
// directly, rather than through Decode, keeps both off the heap.
func Decoder(buf []byte) Codec { return Oldest.Decoder(buf) }

// Err reports whether decoding has failed.
func (c *Codec) Err() error {
	switch {
	case !c.failed:
		return nil
	case c.version > Newest:
		return &VersionError{c.version}
	}
	return ErrMalformed
}

// Buffer returns what has been encoded. The zero Codec is an empty encoder.
func (c *Codec) Buffer() []byte { return c.buf }

// Reset empties an encoder, and keeps its memory.
func (c *Codec) Reset() { c.buf = c.buf[:0] }
