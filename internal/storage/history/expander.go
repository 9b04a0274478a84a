package history

import (
	"encoding/binary"
	"slices"
)

// An expander is a dictionary's text, and strideBytes of padding. It decodes what a matcher writes. S2's own decoder
// calls copy for each piece, and with pieces of a few bytes mostly fails to foresee that function's branches.
type expander []byte

// strideBytes are copied at a time, however few are wanted. Most pieces take one stride.
const strideBytes = 32

type stride = [strideBytes]byte

// A piece is what a first byte says. Looking that up spares a branch for each kind. Its size is zero if there is more to it.
type piece struct {
	size, storedBytes, literal uint8
	distance, mask             uint16 // the latter is for the next two bytes, which have the rest of that
}

var pieces = func() (all [256]piece) {
	for first := range all {
		switch rest := uint8(first >> 2); first & 3 {
		case farTag:
			all[first] = piece{size: rest + 1, storedBytes: 3, mask: 0xffff}
		case nearTag: // S2's repeat has no distance, and so lies past the text
			all[first] = piece{size: rest&7 + 4, storedBytes: 2, distance: uint16(rest>>3) << 8, mask: 0xff}
		case literalTag:
			if all[first] = (piece{storedBytes: 3, literal: 1}); rest < mostInTag {
				all[first] = piece{size: rest + 1, storedBytes: rest + 2, literal: 1}
			}
		}
	}
	return all
}()

func newExpander(text []byte) expander {
	return append(slices.Clip(text), make([]byte, strideBytes)...)
}

// expand reuses a buffer. It reports false for a block that has anything but literals and copies of the text, or
// is malformed, or lacks a stride of spare capacity.
func (text expander) expand(buf, block []byte) (_ []byte, ok bool) {
	size, at := binary.Uvarint(block)
	if at <= 0 || size > maxMatcherBytes || cap(block)-len(block) < strideBytes {
		return buf, false
	}
	end, textEnd, done := len(block), len(text)-strideBytes, 0
	buf, block = slices.Grow(buf[:0], int(size)+strideBytes)[:size+strideBytes], block[:end+strideBytes]
	sources := [2][]byte{text, block}
	for at < end {
		word := binary.LittleEndian.Uint32(block[at : at+4])
		p := pieces[byte(word)]
		n, from := int(p.size), done+textEnd-int(p.distance|uint16(word>>8)&p.mask)
		if at += int(p.storedBytes); n == 0 {
			if byte(word) != twoBytesOfLength<<2 {
				return buf, false
			}
			n = int(uint16(word>>8)) + 1
			at += n
		}
		if p.literal != 0 {
			from = at - n
		}
		source := sources[p.literal&1]
		if from < 0 || from+n > len(source)-strideBytes || done+n > int(size) {
			return buf, false
		}
		copyStride(buf, done, source, from)
		for i := strideBytes; i < n; i += strideBytes {
			copyStride(buf, done+i, source, from+i)
		}
		done += n
	}
	return buf[:size], at == end && done == int(size)
}

// copyStride goes by halves, as the compiler calls a function for more than 16 bytes that may overlap.
func copyStride(buf []byte, to int, source []byte, from int) {
	const half = strideBytes / 2
	a, b := (*stride)(buf[to:to+strideBytes]), (*stride)(source[from:from+strideBytes])
	*(*[half]byte)(a[:]), *(*[half]byte)(a[half:]) = [half]byte(b[:]), [half]byte(b[half:])
}
