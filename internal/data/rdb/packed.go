package rdb

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// This file has the four layouts in which a small collection is packed into one string.

const (
	packedEnd = 0xff
	// manyItems in a header's count says that they have to be counted.
	manyItems = math.MaxUint16
	// itemBytes is the memory that an item takes, beside its text.
	itemBytes = 64
)

// items reads a packed string, whose header has been read, up to its end.
func (in *input) items(count uint64, item func(first byte) []byte) (all [][]byte) {
	all = make([][]byte, 0, min(count, in.left(), uint64(in.room)/itemBytes))
	for first := in.byte(); first != packedEnd && in.spend(itemBytes); first = in.byte() {
		all = append(all, item(first))
	}
	in.require(in.left() == 0 && (count == manyItems || count == uint64(len(all))))
	return all
}

// listpack reads the layout of Redis 7 and later. Each item ends with its own size, for walking backward.
func (in *input) listpack() [][]byte {
	size := in.left()
	in.require(in.littleEndian(4) == size)
	return in.items(in.littleEndian(2), func(first byte) []byte {
		before := in.left() + 1
		item := in.listpackItem(first)
		size := before - in.left()
		if twoWidths(size) && len(in.buf) > 0 && in.buf[0] == 0 {
			in.take(1)
		}
		in.take(backLengthBytes(size))
		return item
	})
}

func (in *input) listpackItem(first byte) []byte {
	switch {
	case first < 0x80:
		return in.decimal(int64(first))
	case first < 0xc0:
		return in.take(uint64(first & 0x3f))
	case first < 0xe0: // of 13 bits
		return in.decimal(int64(int16(uint16(first)<<11|uint16(in.byte())<<3) >> 3))
	case first < 0xf0:
		return in.take(uint64(first&0x0f)<<8 | in.bigEndian(1))
	case first == 0xf0:
		return in.take(in.littleEndian(4))
	case first < 0xf4:
		return in.decimal(in.signed(uint64(first-0xf1) + 2))
	}
	in.require(first == 0xf4)
	return in.decimal(in.signed(8))
}

// backLengthBytes has seven bits to a byte.
func backLengthBytes(size uint64) uint64 { return uint64(bits.Len64(size)+6) / 7 }

// twoWidths reports an item's size that older servers write with a leading zero byte, and newer ones without: the
// largest that fits in two, three or four bytes. Most servers crash on the form that is not their own.
func twoWidths(size uint64) bool { return size == 1<<14-1 || size == 1<<21-1 || size == 1<<28-1 }

// ziplist reads the layout of Redis 6 and earlier. Each item begins with the size of the one before.
func (in *input) ziplist() [][]byte {
	const longSize = 0xfe
	size := in.left()
	in.require(in.littleEndian(4) == size)
	in.take(4) // where the last item is
	return in.items(in.littleEndian(2), func(first byte) []byte {
		if first == longSize {
			in.take(4)
		}
		return in.ziplistItem(in.byte())
	})
}

func (in *input) ziplistItem(first byte) []byte {
	switch {
	case first <= length32:
		return in.take(in.lengthFrom(first))
	case first == 0xc0, first == 0xd0, first == 0xe0:
		return in.decimal(in.signed(2 << (first>>4 - 0xc)))
	case first == 0xf0:
		return in.decimal(in.signed(3))
	case first == 0xfe:
		return in.decimal(in.signed(1))
	}
	in.require(first > 0xf0 && first < 0xfe)
	return in.decimal(int64(first - 0xf1))
}

// zipmap reads a hash of before Redis 2.6, which files that were never saved again still have.
func (in *input) zipmap() [][]byte {
	const longSize = 0xfe
	in.take(1) // a count that stops at 254
	isValue := true
	return in.items(manyItems, func(first byte) []byte {
		size := uint64(first)
		if first == longSize {
			size = in.littleEndian(4)
		}
		if isValue = !isValue; !isValue {
			return in.take(size)
		}
		padding, value := in.bigEndian(1), in.take(size)
		in.take(padding)
		return value
	})
}

func (in *input) intset() (all [][]byte) {
	width, count := in.littleEndian(4), in.littleEndian(4)
	in.require((width == 2 || width == 4 || width == 8) && width*count == in.left())
	for in.left() > 0 && in.spend(itemBytes) {
		all = append(all, in.decimal(in.signed(width)))
	}
	return all
}

// A listpackWriter builds one. Its zero value is empty.
type listpackWriter struct {
	items []byte
	count int
}

func (w *listpackWriter) number(n int64) {
	start := len(w.items)
	if n >= 0 && n < 0x80 {
		w.items = append(w.items, byte(n))
	} else {
		w.items = binary.LittleEndian.AppendUint64(append(w.items, 0xf4), uint64(n))
	}
	w.endItem(start)
}

func (w *listpackWriter) text(text []byte) {
	start := len(w.items)
	if len(text) < 0x40 {
		w.items = append(w.items, 0x80|byte(len(text)))
	} else {
		w.items = binary.LittleEndian.AppendUint32(append(w.items, 0xf0), uint32(len(text)))
	}
	w.items = append(w.items, text...)
	w.endItem(start)
}

func (w *listpackWriter) endItem(start int) {
	size := uint64(len(w.items) - start)
	for i, more := backLengthBytes(size), byte(0); i > 0; i, more = i-1, 0x80 {
		w.items = append(w.items, more|byte(size>>(7*(i-1)))&0x7f)
	}
	w.count++
}

// appendTo appends the listpack as a string.
func (w *listpackWriter) appendTo(b []byte) []byte {
	size := 4 + 2 + len(w.items) + 1
	b = binary.LittleEndian.AppendUint32(appendLength(b, uint64(size)), uint32(size))
	b = binary.LittleEndian.AppendUint16(b, uint16(min(w.count, manyItems)))
	return append(append(b, w.items...), packedEnd)
}
