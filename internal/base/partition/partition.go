// Package partition maps keys to partitions, and partitions to slots and lanes.
package partition

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// Of returns the name of a key's partition: its hash tag, or the whole key if
// it has none. The result aliases key.
func Of(key []byte) []byte {
	if open := bytes.IndexByte(key, '{'); open >= 0 {
		if n := bytes.IndexByte(key[open+1:], '}'); n > 0 {
			return key[open+1 : open+1+n]
		}
	}
	return key
}

// Slot returns a partition's hash slot, by Redis Cluster's rule.
func Slot(name []byte) topology.Slot {
	var crc uint16
	for t := &crcTables; len(name) >= 4; name = name[4:] {
		crc = t[3][name[0]^byte(crc>>8)] ^ t[2][name[1]^byte(crc)] ^ t[1][name[2]] ^ t[0][name[3]]
	}
	for _, b := range name {
		crc = crc<<8 ^ crcTables[0][byte(crc>>8)^b]
	}
	return topology.Slot(crc % topology.Slots)
}

// Hash returns a hash of a partition's name that is independent of its slot.
// It picks first homes, so it is part of the stored format.
func Hash(name []byte) uint64 { return xxhash.Sum64(name) }

// crcTables drive CRC-16/XMODEM. The n'th is for a byte that n more follow, so four can be looked up at once.
var crcTables = func() (tables [4][256]uint16) {
	for i := range tables[0] {
		crc := uint16(i) << 8
		for n := range tables {
			for range 8 {
				crc = crc<<1 ^ 0x1021*(crc>>15)
			}
			tables[n][i] = crc
		}
	}
	return tables
}()

// ReservedSlot holds the partitions that Homestead keeps for itself.
const ReservedSlot topology.Slot = 0

// Reserved names a region's reserved partition, whose first home is that region,
// and is a prefix of its keys. No client can reach it: a name with a tag inside is
// neither a key's tag nor a whole key's partition, and that tag has another slot.
func Reserved(region string) []byte { return []byte(region + "/{homestead}") }

// StoredSlot is Slot for a partition that may be a reserved one.
func StoredSlot(name []byte) topology.Slot {
	if len(Of(name)) < len(name) {
		return ReservedSlot
	}
	return Slot(name)
}

// OfStored is Of for a key that is stored in a slot, and so may be a reserved partition's.
func OfStored(slot topology.Slot, key []byte) []byte {
	if Hidden(slot, key) {
		return key[:bytes.IndexByte(key, '}')+1]
	}
	return Of(key)
}

// Hidden reports whether a key that is stored in a slot is a reserved partition's.
func Hidden(slot topology.Slot, key []byte) bool {
	return slot == ReservedSlot && Slot(Of(key)) != slot
}
