package rdb

import (
	"cmp"
	"encoding/binary"
	"hash/crc64"
	"math"
	"slices"
)

// A payload is an encoding's byte, a value, the version in two bytes, and a checksum of all that.
const (
	checksumBytes = 8
	footerBytes   = 2 + checksumBytes
	// A server refuses a version that is later than its own. These are of Redis 5, and of Redis 7.2.
	writtenVersion, streamVersion = 9, 11
)

// jones is the table of Redis's polynomial.
var jones = crc64.MakeTable(0x95ac9329ac4bc9b5)

// checksum continues one. Unlike Go, Redis inverts neither the first value nor the last.
func checksum(sum uint64, b []byte) uint64 { return ^crc64.Update(^sum, jones, b) }

// AnySize is room for any value.
const AnySize = math.MaxInt64

// ParsePayload reads what DUMP returns. The value may alias the payload, and takes at most about room bytes.
// The error is ErrFooter, ErrMalformed, ErrTooLarge or an UnsupportedError.
func ParsePayload(payload []byte, room int64) (Value, error) {
	if len(payload) <= footerBytes {
		return Value{}, ErrFooter
	}
	body, sum := payload[:len(payload)-footerBytes], binary.LittleEndian.Uint64(payload[len(payload)-checksumBytes:])
	d := decoder{input: input{buf: body, outcome: &outcome{room: room}}, version: int(binary.LittleEndian.Uint16(payload[len(body):]))}
	if d.version > lastVersion || sum != checksum(0, payload[:len(payload)-checksumBytes]) {
		return Value{}, ErrFooter
	}
	v := d.value(d.byte())
	if d.lacks != "" {
		d.fail(d.lacks)
	}
	if d.require(d.left() == 0); d.err != nil {
		return Value{}, d.err
	} else if v.Empty() {
		return Value{}, ErrEmpty
	}
	return v, nil
}

// Empty reports a collection without members, which is no value.
func (v *Value) Empty() bool { return v.Type != String && v.Type != Stream && len(v.Members) == 0 }

// Portable reports whether every server can read the value's payload.
func (v *Value) Portable() bool {
	const textHeaderBytes = 5
	return v.Type != Stream || !slices.ContainsFunc(v.Stream.Entries, func(e StreamEntry) bool {
		return slices.ContainsFunc(e.Fields, func(word []byte) bool { return twoWidths(textHeaderBytes + uint64(len(word))) })
	})
}

// AppendPayload appends what RESTORE takes. Only that of a Portable value may reach a Valkey or a Redis.
// Of those, only Valkey 9 reads one whose fields expire.
func AppendPayload(b []byte, v *Value) []byte {
	start, version := len(b), uint16(writtenVersion)
	switch v.Type {
	case String:
		b = appendText(append(b, plainString), v.Text)
	case Stream:
		b, version = appendStream(append(b, stream3), v.Stream), streamVersion
	default:
		if b = appendMembers(b, v); b[start] == valkeyExpiringHash {
			version = firstValkeyVersion
		}
	}
	b = binary.LittleEndian.AppendUint16(b, version)
	return binary.LittleEndian.AppendUint64(b, checksum(0, b[start:]))
}

func appendMembers(b []byte, v *Value) []byte {
	how := [...]encoding{List: plainList, Set: plainSet, SortedSet: binaryScores, Hash: plainHash}[v.Type]
	if v.FieldsExpire() {
		how = valkeyExpiringHash
	}
	b = appendLength(append(b, how), uint64(len(v.Members)))
	for _, m := range v.Members {
		if b = appendText(b, m.Name); v.Type == Hash {
			if b = appendText(b, m.Value); how == valkeyExpiringHash {
				b = binary.LittleEndian.AppendUint64(b, uint64(cmp.Or(m.ExpiresAt, -1)))
			}
		} else if v.Type == SortedSet {
			b = binary.LittleEndian.AppendUint64(b, math.Float64bits(m.Score))
		}
	}
	return b
}
