package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/homestead-db/homestead/internal/sys/directio"
)

// A segment is a header block followed by batches, one for each Sync:
//
//	segment  header, padding | batch, padding | batch, padding | ...
//	batch    frame(segment number, batch length) | frame(record) | ...
//	frame    checksum | length | payload
//
// Batches start on block boundaries, so no write touches a block that holds
// synced data. A frame's checksum is seeded with its offset and its segment's
// random salt, so what a recycled file held before never passes for a frame,
// and neither does anything inside a record.
const (
	blockBytes       = directio.BlockBytes
	frameHeaderBytes = 8
	batchHeaderBytes = frameHeaderBytes + 8

	magic         = "HSTD-WAL"
	formatVersion = 1
)

var (
	order      = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A header is the start of a segment. In every version of the format it begins
// with the magic and the version, and its block ends with a checksum.
type header struct {
	number uint32
	salt   uint32
	// previousEnd is where the last record of the segment before ends. What lies
	// beyond is a torn tail. If less can be read, that is damage.
	previousEnd uint32
}

const headerSumOffset = blockBytes - 4

func (h header) encode(block []byte) {
	clear(block[:blockBytes])
	fields := append(block[:0], magic...)
	for _, field := range [...]uint32{formatVersion, h.number, h.salt, h.previousEnd} {
		fields = order.AppendUint32(fields, field)
	}
	order.PutUint32(block[headerSumOffset:], crc32.Checksum(block[:headerSumOffset], castagnoli))
}

// decodeHeader returns ErrDamaged, or another error for a sound header of a
// different version.
func decodeHeader(block []byte) (header, error) {
	if len(block) < blockBytes || string(block[:len(magic)]) != magic ||
		order.Uint32(block[headerSumOffset:]) != crc32.Checksum(block[:headerSumOffset], castagnoli) {
		return header{}, ErrDamaged
	}
	fields := block[len(magic):]
	if version := order.Uint32(fields); version != formatVersion {
		return header{}, fmt.Errorf("the log has format %d, and this build reads only format %d", version, formatVersion)
	}
	return header{number: order.Uint32(fields[4:]), salt: order.Uint32(fields[8:]), previousEnd: order.Uint32(fields[12:])}, nil
}

func (h header) checksum(frame []byte, offset int) uint32 {
	return crc32.Update(h.salt^uint32(offset), castagnoli, frame[4:])
}

// seal completes a batch that is to be written at an offset. Its records'
// lengths are already in place.
func (h header) seal(batch []byte, offset int) {
	order.PutUint32(batch[4:], batchHeaderBytes-frameHeaderBytes)
	order.PutUint32(batch[8:], h.number)
	order.PutUint32(batch[12:], uint32(len(batch)))
	for len(batch) > 0 {
		size := frameHeaderBytes + int(order.Uint32(batch[4:]))
		order.PutUint32(batch, h.checksum(batch[:size], offset))
		batch, offset = batch[size:], offset+size
	}
}

// frame returns the payload of the frame that starts buf, read from an offset.
// Zeros are none, although at one offset their checksum is right.
func (h header) frame(buf []byte, offset int) (payload []byte, ok bool) {
	if len(buf) < frameHeaderBytes || order.Uint64(buf) == 0 {
		return nil, false
	}
	size := frameHeaderBytes + uint64(order.Uint32(buf[4:]))
	if size > uint64(len(buf)) || order.Uint32(buf) != h.checksum(buf[:size], offset) {
		return nil, false
	}
	return buf[frameHeaderBytes:size:size], true
}

// batchAt returns the end of the batch that starts at an offset of a segment.
func (h header) batchAt(segment []byte, offset int) (end int, ok bool) {
	length, ok := h.batchLength(segment[min(offset, len(segment)):], offset)
	if !ok {
		return 0, false
	}
	return offset + length, true
}

// batchLength returns that of the batch that starts buf, read from an offset.
func (h header) batchLength(buf []byte, offset int) (length int, ok bool) {
	payload, ok := h.frame(buf[:min(len(buf), batchHeaderBytes)], offset)
	if !ok || len(payload) != 8 || order.Uint32(payload) != h.number || order.Uint32(payload[4:]) < batchHeaderBytes {
		return 0, false
	}
	return int(order.Uint32(payload[4:])), true
}
