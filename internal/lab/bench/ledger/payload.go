package ledger

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A payload is a four-byte serial number, followed by noise that is a function
// of that number and of where the payload belongs. So it cannot be compressed,
// says which write made it, and can be checked without having been kept.
const serialBytes = 4

// orderPlace stands for "an order", with its stage added, where a cart item would give its field.
const orderPlace = MaxFields

// noise is the wyrand generator.
type noise uint64

func newNoise(key uint64, place uint8, serial uint32) noise {
	n := noise(key ^ uint64(place)<<32 ^ uint64(serial))
	return noise(n.next())
}

func (n *noise) next() uint64 {
	*n += 0xa0761d6478bd642f
	high, low := bits.Mul64(uint64(*n), uint64(*n)^0xe7037ed1a0b428db)
	return high ^ low
}

// Mix scrambles a number.
func Mix(x uint64) uint64 { return (*noise)(&x).next() }

func appendPayload(b []byte, size int, key uint64, place uint8, serial uint32) []byte {
	end := len(b) + size
	b = binary.LittleEndian.AppendUint32(slices.Grow(b, size+8), serial)
	for n := newNoise(key, place, serial); len(b) < end; {
		b = binary.LittleEndian.AppendUint64(b, n.next())
	}
	return b[:end]
}

// readPayload returns a payload's serial number, if every byte of it is right.
func readPayload(payload []byte, size int, key uint64, place uint8) (serial uint32, ok bool) {
	if len(payload) != size {
		return 0, false
	}
	serial = binary.LittleEndian.Uint32(payload)
	n, wrong, rest := newNoise(key, place, serial), uint64(0), payload[serialBytes:]
	for ; len(rest) >= 8; rest = rest[8:] {
		wrong |= binary.LittleEndian.Uint64(rest) ^ n.next()
	}
	// What is left is the top of the last eight bytes, and the bottom of the next noise.
	unused := 64 - 8*uint(len(rest))
	wrong |= binary.LittleEndian.Uint64(payload[size-8:])>>unused<<unused ^ n.next()<<unused
	return serial, wrong == 0
}
