// Package history keeps values that are written once in append-only files.
//
// A value is found by its Pointer, in one read of the device. The files know nothing of which
// values are still wanted: whoever holds the pointers says so in Marks, and records how much of
// each file is durable in its Extent. So a file has no header, no index and no recovery.
package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// ErrDamaged is wrapped by every error that reports corrupt data on disk.
var ErrDamaged = errors.New("stored data is damaged")

// A Number names a file within its folder. It is never zero.
type Number uint32

// An address is a file's number, and then an offset in the file.
const (
	offsetBits = 30
	numberBits = 18
)

// A Pointer says where an entry is.
type Pointer struct {
	Address uint64 // below 1<<48
	// Length may be more than the entry's, and even pass the end of the file.
	Length uint32
}

func pointerTo(n Number, offset int64, length int) Pointer {
	return Pointer{uint64(n)<<offsetBits | uint64(offset), uint32(length)}
}

// File returns the number of the entry's file.
func (p Pointer) File() Number { return Number(p.Address >> offsetBits) }

// Offset returns the start of the entry within its file.
func (p Pointer) Offset() int64 { return int64(p.Address & (1<<offsetBits - 1)) }

// A Flaw is damage that is confined to one file.
type Flaw struct {
	At  Pointer
	how string
}

func (f *Flaw) Error() string {
	return fmt.Sprintf("%v: byte %d of %s %s", ErrDamaged, f.At.Offset(), f.At.File().Name(), f.how)
}

func (f *Flaw) Unwrap() error { return ErrDamaged }

// Flawed returns a flaw that is known only by its file.
func (n Number) Flawed() *Flaw { return &Flaw{n.Start(), "or a later one was found to be damaged"} }

func (p Pointer) damaged(how string) error { return &Flaw{p, how} }

// Foreign is for an entry that is sound, but not the one that was written there.
func (p Pointer) Foreign() error { return p.damaged("is not what was written there") }

func (p Pointer) unreadable(err error) error { return p.damaged("cannot be read: " + err.Error()) }

// An entry is
//
//	length of the rest (varint) | checksum (4 bytes) | method | body
//
// and then zeros up to minEntryBytes. The checksum covers the address and the file's salt too, so a
// sound entry in the wrong place or file fails it. A plain body is
//
//	length of the key (varint) | key | value
//
// A zero in place of an entry pads the file to the end of its block. Lost entries may look
// the same, so whoever reads a file through counts them.
const (
	checksumBytes  = 4
	entryHeadBytes = binary.MaxVarintLen32 + checksumBytes + 1 // at most
	// minEntryBytes lets one bit for each so many bytes say where entries start.
	minEntryBytes = 64
)

type method byte

const (
	plain        method = iota
	matched             // against the file's dictionary
	matchedCoded        // and then given Huffman's codes
	dictionary          // the body is that dictionary, and has no key
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (e *Extent) checksum(address uint64, covered []byte) uint32 {
	return crc32.Update(uint32(address^address>>32)^e.Salt, castagnoli, covered)
}

func (e *Extent) appendEntry(buf []byte, address uint64, how method, body, rest []byte) []byte {
	start := len(buf)
	buf = binary.AppendUvarint(buf, uint64(checksumBytes+1+len(body)+len(rest)))
	sum := len(buf)
	buf = append(append(append(buf, 0, 0, 0, 0, byte(how)), body...), rest...)
	binary.LittleEndian.PutUint32(buf[sum:], e.checksum(address, buf[sum+checksumBytes:]))
	return append(buf, make([]byte, max(0, start+minEntryBytes-len(buf)))...)
}

// measure returns where the checksum and the end of the entry at the start of raw are,
// or zeros if that is no entry.
func measure(raw []byte) (sum, end int) {
	length, sum := binary.Uvarint(raw)
	if sum <= 0 || length <= checksumBytes || length >= 1<<offsetBits {
		return 0, 0
	}
	return sum, sum + int(length)
}

// unwrap checks the entry at the start of raw.
func (e *Extent) unwrap(at Pointer, raw []byte) (how method, body []byte, err error) {
	sum, end := measure(raw)
	if end == 0 || end > len(raw) || binary.LittleEndian.Uint32(raw[sum:]) != e.checksum(at.Address, raw[sum+checksumBytes:end]) {
		return 0, nil, at.damaged("fails its checksum")
	}
	return method(raw[sum+checksumBytes]), raw[sum+checksumBytes+1 : end : end], nil
}

func appendBody(buf, key, value []byte) []byte {
	return append(append(binary.AppendUvarint(buf, uint64(len(key))), key...), value...)
}

func cutBody(body []byte) (key, value []byte, ok bool) {
	length, n := binary.Uvarint(body)
	if n <= 0 || length > uint64(len(body)-n) {
		return nil, nil, false
	}
	end := n + int(length)
	return body[n:end:end], body[end:], true
}
