// Package delta describes a value by how it differs from an earlier one.
//
// A delta names its result by a hash. So applying it to the wrong value is an error and never a wrong
// answer, and a value that already has it can be told from one that does not.
package delta

import (
	"encoding/binary"
	"errors"
	"iter"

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
	size int
	text []byte // nil if it is copied
	from int
}

func (p piece) part(start, end int) piece {
	if p.text != nil {
		return piece{size: end - start, text: p.text[start:end]}
	}
	return piece{size: end - start, from: p.from + start}
}

func appendHead(buf []byte, hash uint64, size int) []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(buf, hash), uint64(size))
}

func (p piece) append(buf []byte) []byte {
	switch {
	case p.size == 0:
		return buf
	case p.text != nil:
		return append(binary.AppendUvarint(buf, uint64(2*p.size)), p.text...)
	}
	return binary.AppendUvarint(binary.AppendUvarint(buf, uint64(2*p.size+1)), uint64(p.from))
}

// cutNumber returns a nil rest unless buf starts with a number that is no more than limit.
func cutNumber(buf []byte, limit int) (number int, rest []byte) {
	n, width := binary.Uvarint(buf)
	if width <= 0 || n > uint64(limit) {
		return 0, nil
	}
	return int(n), buf[width:]
}

// cutPiece returns a nil rest if there is none.
func cutPiece(buf []byte) (p piece, rest []byte) {
	n, rest := cutNumber(buf, 2*MaxBytes+1)
	switch p.size = n / 2; {
	case p.size == 0:
		return p, nil
	case n%2 == 1:
		p.from, rest = cutNumber(rest, MaxBytes)
		return p, rest
	case p.size > len(rest):
		return p, nil
	}
	p.text = rest[:p.size]
	return p, rest[p.size:]
}

// Cut splits off the delta at the start of buf, unless that is malformed.
func Cut(buf []byte) (d Delta, rest []byte, ok bool) {
	if len(buf) < HashBytes {
		return nil, nil, false
	}
	left, rest := cutNumber(buf[HashBytes:], MaxBytes)
	for left > 0 && rest != nil {
		var p piece
		p, rest = cutPiece(rest)
		left -= p.size
	}
	return buf[:len(buf)-len(rest)], rest, left == 0 && rest != nil
}

const spareBit = 1

func (d Delta) name() uint64 { return binary.LittleEndian.Uint64(d) }
func (d Delta) hash() uint64 { return d.name() &^ spareBit }

func hashOf(value []byte) uint64 { return xxhash.Sum64(value) &^ spareBit }

// Rename gives a delta the other of its result's two names. It does the same as before.
func (d Delta) Rename() { d[0] ^= spareBit }

// Size returns that of the result.
func (d Delta) Size() int {
	size, _ := cutNumber(d[HashBytes:], MaxBytes)
	return size
}

func (d Delta) pieces() iter.Seq[piece] {
	return func(yield func(piece) bool) {
		for _, rest := cutNumber(d[HashBytes:], MaxBytes); len(rest) > 0; {
			var p piece
			if p, rest = cutPiece(rest); !yield(p) {
				return
			}
		}
	}
}

// Apply appends the result to buf.
func (d Delta) Apply(buf, old []byte) ([]byte, error) {
	start := len(buf)
	for p := range d.pieces() {
		switch {
		case p.text != nil:
			buf = append(buf, p.text...)
		case p.from+p.size > len(old):
			return nil, ErrMismatch
		default:
			buf = append(buf, old[p.from:p.from+p.size]...)
		}
	}
	if hashOf(buf[start:]) != d.hash() {
		return nil, ErrMismatch
	}
	return buf, nil
}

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
