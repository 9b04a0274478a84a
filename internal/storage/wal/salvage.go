package wal

import (
	"hash/crc32"
	"math/bits"
)

// searchBytes bounds the checksumming that one search for a frame may do. Each offset
// that it tries can claim a frame of many megabytes.
const searchBytes = 1 << 30

// nextBatch returns the offset of the first batch that begins after an offset.
func (h header) nextBatch(segment []byte, after int) (offset int, found bool) {
	for offset = (after/blockBytes + 1) * blockBytes; offset < len(segment); offset += blockBytes {
		if _, ok := h.batchAt(segment, offset); ok {
			return offset, true
		}
	}
	return len(segment), false
}

// nextFrame returns the offset of a sound record after the frame at bad, or else the end of
// the batch. A frame is known by its checksum alone, so even its length may be the damage.
func (h header) nextFrame(batch []byte, bad int) int {
	claim := func(offset int) int {
		if offset+frameHeaderBytes > len(batch) {
			return len(batch)
		}
		return frameHeaderBytes + int(min(order.Uint32(batch[offset+4:]), MaxRecordBytes+1))
	}
	sound := func(offset int) bool {
		_, ok := h.frame(batch[min(offset, len(batch)):], offset)
		return ok
	}
	for offset, budget := bad+frameHeaderBytes, searchBytes; offset < len(batch) && budget > 0; offset++ {
		size := claim(offset)
		if end := offset + size; end <= len(batch) && (end == len(batch) || end+claim(end) <= len(batch) || size < blockBytes) {
			if budget -= size; sound(offset) {
				return offset
			}
		}
	}
	if next := bad + claim(bad); sound(next) {
		return next
	}
	return len(batch)
}

// salvageHeader works out the salt of a segment whose header is damaged, from the checksum
// of the first batch whose own header names the segment.
func salvageHeader(number uint32, segment []byte) (h header, ok bool) {
	for offset := blockBytes; offset+batchHeaderBytes <= len(segment); offset += blockBytes {
		frame := segment[offset : offset+batchHeaderBytes]
		if order.Uint32(frame[4:]) != batchHeaderBytes-frameHeaderBytes || order.Uint32(frame[8:]) != number {
			continue
		}
		h = header{number: number, salt: seedOf(order.Uint32(frame), frame[4:]) ^ uint32(offset)}
		first := offset + batchHeaderBytes
		if _, ok := h.frame(segment[first:], first); ok {
			return h, true
		}
	}
	return header{number: number}, false
}

// seedOf runs a checksum backward over its data, to the value that it began with.
func seedOf(checksum uint32, data []byte) uint32 {
	crc := ^checksum
	for i := len(data) - 1; i >= 0; i-- {
		crc = unshift(crc) ^ uint32(data[i])
	}
	return ^crc
}

// unshift runs a checksum's register backward over a byte of zeros.
func unshift(crc uint32) uint32 {
	for range 8 {
		crc = bits.RotateLeft32(crc^(crc>>31)*crc32.Castagnoli, 1) | crc>>31
	}
	return crc
}
