// Package directio helps to read and write files around the page cache, which
// saves the CPU that filling and flushing it would take.
package directio

import "unsafe"

// BlockBytes is the alignment that direct I/O needs of offsets, lengths and
// memory.
const BlockBytes = 4096

// RoundDown returns the last block boundary at or before n.
func RoundDown(n int) int { return n &^ (BlockBytes - 1) }

// RoundUp returns the first block boundary at or after n.
func RoundUp(n int) int { return RoundDown(n + BlockBytes - 1) }

// Grow returns buf with room for so many more bytes, in memory that is aligned
// to blocks at both ends. Buf is nil, or came from Grow.
func Grow(buf []byte, more int) []byte {
	if more <= cap(buf)-len(buf) {
		return buf
	}
	size := RoundUp(max(len(buf)+more, 2*len(buf)))
	memory := make([]byte, size+BlockBytes)
	skip := int(-uintptr(unsafe.Pointer(&memory[0])) % BlockBytes)
	return append(memory[skip:skip:skip+size], buf...)
}

// spares are buffers for writers that last only as long as one checkpoint, and would each grow theirs anew.
// The collector would empty a sync.Pool between one checkpoint and the next.
var spares = make(chan []byte, 6)

// maxSpareBytes is what a writer needs unless it is in a hurry.
const maxSpareBytes = 1 << 20

// Borrow returns an empty buffer for Grow, which may have room already.
func Borrow() (buf []byte) {
	select {
	case buf = <-spares:
	default:
	}
	return buf
}

// Return takes a buffer from Grow that is no longer used.
func Return(buf []byte) {
	if buf != nil && cap(buf) <= maxSpareBytes {
		select {
		case spares <- buf[:0]:
		default:
		}
	}
}
