package rdb

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strconv"
)

// The ways in which input can be bad.
var (
	ErrFooter    = errors.New("its version or its checksum is wrong")
	ErrMalformed = errors.New("it is malformed or cut short")
	ErrTooLarge  = errors.New("it is too large")
	ErrEmpty     = fmt.Errorf("%w: a collection has no member", ErrMalformed)
)

// An UnsupportedError names something that a sound value is or has, and that Homestead lacks.
type UnsupportedError string

func (e UnsupportedError) Error() string { return string(e) }

// An input is bytes that are being decoded. After its first error it yields zeros, so that only loops need to check.
type input struct {
	buf []byte
	// more has another unread bytes, if the input is a file. Buffers are never reused, so values may alias them.
	more   io.Reader
	unread int64
	*outcome
}

// An outcome is shared by an input and those of the strings that are nested in it.
type outcome struct {
	err error
	// room is the memory that decoding may still take. It is what makes a small payload that expands harmless.
	room   int64
	digits []byte
}

func (o *outcome) fail(err error) {
	if o.err == nil {
		o.err = err
	}
}

func (o *outcome) require(sound bool) {
	if !sound {
		o.fail(ErrMalformed)
	}
}

func (o *outcome) spend(bytes uint64) bool {
	if bytes > uint64(o.room) {
		o.fail(ErrTooLarge)
	} else {
		o.room -= int64(bytes)
	}
	return o.err == nil
}

// decimal returns the text of a string that is stored as a number.
func (o *outcome) decimal(n int64) []byte {
	const longest = 20
	if cap(o.digits)-len(o.digits) < longest {
		o.digits = make([]byte, 0, 8*longest)
	}
	start := len(o.digits)
	o.digits = strconv.AppendInt(o.digits, n, 10)
	return o.digits[start:len(o.digits):len(o.digits)]
}

func (in *input) left() uint64 { return uint64(len(in.buf)) + uint64(in.unread) }

func (in *input) take(n uint64) []byte {
	const readAhead = 256 << 10
	if in.require(n <= in.left()); in.err != nil {
		return nil
	}
	if n > uint64(len(in.buf)) {
		next := make([]byte, min(max(n, readAhead), in.left()))
		read, err := io.ReadFull(in.more, next[copy(next, in.buf):])
		if in.buf, in.unread = next, in.unread-int64(read); err != nil {
			in.fail(err)
			return nil
		}
	}
	taken := in.buf[:n:n]
	in.buf = in.buf[n:]
	return taken
}

func (in *input) byte() byte { return byte(in.littleEndian(1)) }

func (in *input) littleEndian(bytes uint64) (n uint64) {
	for i, b := range in.take(bytes) {
		n |= uint64(b) << (8 * i)
	}
	return n
}

func (in *input) signed(bytes uint64) int64 {
	unused := 64 - 8*bytes
	return int64(in.littleEndian(bytes)<<unused) >> unused
}

func (in *input) bigEndian(bytes uint64) (n uint64) {
	for _, b := range in.take(bytes) {
		n = n<<8 | uint64(b)
	}
	return n
}

// A length's first byte says how long it is, or else that a string has a special form.
const (
	length14, length32, length64            = 0x40, 0x80, 0x81
	int8Text, int16Text, int32Text, lzfText = 0xc0, 0xc1, 0xc2, 0xc3
)

func (in *input) length() uint64 { return in.lengthFrom(in.byte()) }

func (in *input) skipLengths(n int) {
	for range n {
		in.length()
	}
}

func (in *input) lengthFrom(first byte) uint64 {
	switch {
	case first < length14:
		return uint64(first)
	case first < length32:
		return uint64(first-length14)<<8 | in.bigEndian(1)
	case first == length32:
		return in.bigEndian(4)
	}
	in.require(first == length64)
	return in.bigEndian(8)
}

// each reads a count, and yields that often, unless there is an error.
func (in *input) each(yield func() bool) {
	for n := in.length(); n > 0 && in.err == nil && yield(); n-- {
		in.spend(1)
	}
}

func (in *input) text() []byte {
	switch first := in.byte(); first {
	case int8Text, int16Text, int32Text:
		return in.decimal(in.signed(1 << (first - int8Text)))
	case lzfText:
		packed, size := in.length(), in.length()
		return in.expand(in.take(packed), size)
	default:
		text := in.take(in.lengthFrom(first))
		in.spend(uint64(len(text)))
		return text
	}
}

// nested returns an input for the next string's content.
func (in *input) nested() *input { return &input{buf: in.text(), outcome: in.outcome} }

// expand undoes LZF, whose input is runs of literal bytes and references to earlier output.
func (o *outcome) expand(packed []byte, size uint64) []byte {
	const longestLiteral, longRun, mostPerByte = 32, 7, 88
	if o.require(size <= mostPerByte*uint64(len(packed))); !o.spend(size) {
		return nil
	}
	in, out := input{buf: packed, outcome: o}, make([]byte, 0, size)
	for len(in.buf) > 0 && o.err == nil {
		control := int(in.byte())
		if control < longestLiteral {
			out = append(out, in.take(uint64(control)+1)...)
		} else {
			run := control >> 5
			if run == longRun {
				run += int(in.byte())
			}
			from := len(out) - (control%longestLiteral)<<8 - int(in.byte()) - 1
			o.require(from >= 0)
			for i := 0; i < run+2 && o.err == nil; i++ { // the run may overlap its own output
				out = append(out, out[from+i])
			}
		}
		o.require(uint64(len(out)) <= size)
	}
	o.require(uint64(len(out)) == size)
	return out
}

func appendLength(b []byte, n uint64) []byte {
	switch {
	case n < 1<<6:
		return append(b, byte(n))
	case n < 1<<14:
		return binary.BigEndian.AppendUint16(b, length14<<8|uint16(n))
	case n < 1<<32:
		return binary.BigEndian.AppendUint32(append(b, length32), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(b, length64), n)
}

func appendText(b, text []byte) []byte { return append(appendLength(b, uint64(len(text))), text...) }
