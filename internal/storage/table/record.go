package table

import (
	"bytes"
	"encoding/binary"
)

// Layout returns the offsets of the name, the value and the end of the record at the start of r, which is
//
//	kind (1 byte) | key length | value length | space (1 byte) | key | value
//
// The lengths are varints. The space and the key together are the record's name.
func Layout(r []byte) (name, value, end int) {
	keyBytes, valueBytes, name := uint64(r[1]), uint64(r[2]), 3
	switch {
	case keyBytes|valueBytes < 0x80:
	case keyBytes < 0x80 && r[3] < 0x80: // as for most carts and orders
		valueBytes, name = valueBytes&0x7f|uint64(r[3])<<7, 4
	default:
		var n, m int
		keyBytes, n = binary.Uvarint(r[1:])
		valueBytes, m = binary.Uvarint(r[1+max(n, 0):]) // a Reader may meet any bytes
		name = 1 + n + m
	}
	value = name + 1 + int(keyBytes)
	return name, value, value + int(valueBytes)
}

// Parse is Layout for bytes that may not start with a whole record.
func Parse(b []byte) (name, value, end int, whole bool) {
	if len(b) < 4 {
		return 0, 0, 0, false
	}
	if b[1] >= 0x80 || b[2]&b[3] >= 0x80 { // so some length is long
		keyBytes, n := binary.Uvarint(b[1:])
		valueBytes, m := binary.Uvarint(b[1+max(n, 0):])
		if n <= 0 || m <= 0 || keyBytes > uint64(len(b)) || valueBytes > uint64(len(b))-keyBytes {
			return 0, 0, 0, false
		}
	}
	name, value, end = Layout(b)
	return name, value, end, end <= len(b)
}

// match returns where the value lies, if b starts with a record of some name. It is safe on any bytes, even as they change.
func match(b []byte, space byte, key []byte) (value, end int, ok bool) {
	name, value, end := Layout(b)
	whole := name > 0 && value-name == 1+len(key) && value <= end && end <= len(b)
	return value, end, whole && b[name] == space && bytes.Equal(b[name+1:value], key)
}
