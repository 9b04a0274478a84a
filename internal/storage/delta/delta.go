// Package delta describes a value by how it differs from an earlier one.
//
// A delta names its result by a hash. So applying it to the wrong value is an error and never a wrong
// answer, and a value that already has it can be told from one that does not.
package delta

import (
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"
)

// MaxBytes bounds a delta's result, and the value that it is made from.
const MaxBytes = 64 << 10

// ErrMismatch says that a delta was not made from the value that it was applied to.
var ErrMismatch = errors.New("a change does not fit the value that it is for")

// A Delta is stored and sent as
//
//	hash of the result (8 bytes) | its size | pieces, up to that size
//
// A piece is twice its size and then its text, or else twice its size plus one and then where
// the old value has it. The numbers are varints. The hash's lowest bit is not compared: see Rename.
//
// Methods take a Delta that Cut has accepted, or that this package made.
type Delta []byte

// HashBytes begin a Delta, and name its result.
const HashBytes = 8

// A piece is some bytes of a result.
type piece struct {
	size, from int
	copied     bool // from the old value, or else from the delta itself
}

func appendHead(buf []byte, hash uint64, size int) []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(buf, hash), uint64(size))
}

func appendText(buf, text []byte) []byte {
	if len(text) == 0 {
		return buf
	}
	return append(binary.AppendUvarint(buf, uint64(2*len(text))), text...)
}

func appendCopy(buf []byte, from, size int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buf, uint64(2*size+1)), uint64(from))
}

// numberAt returns the varint at an offset, and the offset after it. One that is cut short or too long counts as tooLarge.
func numberAt(buf []byte, at int) (number, next int) {
	for shift := 0; shift < numberBits && at < len(buf); shift += 7 {
		b := buf[at]
		if number, at = number|int(b&0x7f)<<shift, at+1; b < 0x80 {
			return number, at
		}
	}
	return tooLarge, at
}

const numberBits, tooLarge = 21, 1 << 21

// Cut splits off the delta at the start of buf, unless that is malformed.
func Cut(buf []byte) (d Delta, rest []byte, ok bool) {
	left, at := numberAt(buf, HashBytes)
	for ok = left <= MaxBytes; ok && left > 0; {
		var n, from int
		if n, at = numberAt(buf, at); n%2 == 1 {
			from, at = numberAt(buf, at)
		} else {
			at += n / 2
		}
		left -= n / 2
		ok = n > 1 && left >= 0 && from <= MaxBytes && at <= len(buf)
	}
	if !ok {
		return nil, nil, false
	}
	return buf[:at], buf[at:], true
}

const spareBit = 1

func (d Delta) name() uint64 { return binary.LittleEndian.Uint64(d) }
func (d Delta) hash() uint64 { return d.name() &^ spareBit }

func hashOf(value []byte) uint64 { return xxhash.Sum64(value) &^ spareBit }

// Rename gives a delta the other of its result's two names. It does the same as before.
func (d Delta) Rename() { d[0] ^= spareBit }

// Size returns that of the result.
func (d Delta) Size() int {
	size, _ := numberAt(d, HashBytes)
	return size
}

func (d Delta) pieces(yield func(piece) bool) {
	for _, at := numberAt(d, HashBytes); at < len(d); {
		var p piece
		if p, at = d.pieceAt(at); !yield(p) {
			return
		}
	}
}

func (d Delta) pieceAt(at int) (p piece, next int) {
	n, at := numberAt(d, at)
	if n%2 == 0 {
		return piece{n / 2, at, false}, at + n/2
	}
	from, next := numberAt(d, at)
	return piece{n / 2, from, true}, next
}

// Apply appends the result to buf.
func (d Delta) Apply(buf, old []byte) ([]byte, error) {
	if whole, ok := d.Splice(buf, old); ok && d.Gives(whole[len(buf):]) {
		return whole, nil
	}
	return nil, ErrMismatch
}

// Splice is Apply without the check, for deltas in a row. If the last one Gives what comes of them all, that is right.
func (d Delta) Splice(buf, old []byte) (_ []byte, ok bool) {
	for _, at := numberAt(d, HashBytes); at < len(d); {
		var p piece
		switch p, at = d.pieceAt(at); {
		case !p.copied:
			buf = append(buf, d[p.from:p.from+p.size]...)
		case p.from+p.size > len(old):
			return buf, false
		default:
			buf = append(buf, old[p.from:p.from+p.size]...)
		}
	}
	return buf, true
}

// Gives reports whether a value is the delta's result.
func (d Delta) Gives(value []byte) bool { return hashOf(value) == d.hash() }

// Resolve returns the result of some deltas in a row. The value may have had any number of the first.
func Resolve(value []byte, deltas ...Delta) (_ []byte, err error) {
	hash := hashOf(value)
	first := len(deltas)
	for first > 0 && deltas[first-1].hash() != hash {
		first--
	}
	for _, d := range deltas[first:] {
		if value, err = d.Apply(make([]byte, 0, d.Size()), value); err != nil {
			return nil, err
		}
	}
	return value, nil
}
