package wal

import (
	"bytes"
	"math/bits"
	"slices"
)

// Nothing follows the last batch to show that its sync ended. But a torn write leaves whole sectors
// as they were, so a frame that is just one byte from sound was written, and has decayed since.
//
// A torn frame passes for such a one by chance, the more often the longer it is. These bounds
// keep that under one in a thousand, as a whole cluster must come back from a power cut by itself.
const (
	maxFrameForAByte = 16 << 10
	maxFrameForABit  = 512 << 10

	sectorBytes = 512
	// witnessBytes of a sector must be right, and not zero, to show that it was written.
	witnessBytes = 3
)

// decayed reports whether the bad frame that starts buf, read from an offset, was once written whole.
func (h header) decayed(buf []byte, offset int) bool {
	at, size, found := h.wrongByte(buf[:min(len(buf), maxFrameForABit)], offset)
	if !found {
		return false
	}
	sector := at - (offset+at)%sectorBytes
	part := buf[max(sector, 0):min(sector+sectorBytes, size)]
	return len(part)-bytes.Count(part, []byte{0}) > witnessBytes
}

// wrongByte returns the place of the one byte that keeps a frame from being sound, and the frame's size.
func (h header) wrongByte(buf []byte, offset int) (at, size int, found bool) {
	if len(buf) < frameHeaderBytes {
		return 0, 0, false
	}
	if claimed := frameHeaderBytes + uint64(order.Uint32(buf[4:])); claimed <= uint64(len(buf)) {
		size = int(claimed)
		syndrome := order.Uint32(buf) ^ h.checksum(buf[:size], offset)
		if at = bits.TrailingZeros32(syndrome) / 8; syndrome>>(8*at) <= 0xff { // in the checksum itself
			return at, size, true
		}
		for at = size - 1; at >= frameHeaderBytes; at-- {
			if syndrome = unshift(syndrome); syndrome <= 0xff && (size <= maxFrameForAByte || bits.OnesCount32(syndrome) == 1) {
				return at, size, true
			}
		}
	}
	mended := slices.Clone(buf)
	for at = 4; at < frameHeaderBytes; at++ {
		for range 0x100 { // which ends on the byte that it had
			mended[at]++
			if payload, ok := h.frame(mended, offset); ok {
				return at, frameHeaderBytes + len(payload), true
			}
		}
	}
	return 0, 0, false
}
