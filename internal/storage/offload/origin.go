package offload

import (
	"crypto/rand"
	"encoding/hex"
	"hash/crc32"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A node's folder in the bucket outlasts its data folders, and is shared with any copy of those. An object that one
// of them has no stub for may be needed by another: by one that an order has given up, or by the cluster that
// it was copied from, as a copy serves only after such an order. So each object's name says where it came from.

// An Origin is the data folder, and the history of its shard, that an object was uploaded from. It is zero up to v0.7.0.
type Origin struct {
	Owner Owner
	Branch
}

// An Owner tells a data folder from the one that it was copied from. It is zero for one that has never been elsewhere.
type Owner [3]byte

// A Branch is a shard's history from one order that gave up data to the next. Zero stands for the first of every shard.
type Branch struct {
	Named bool
	// Slot is the shard's first, and Since is the date of that order in seconds, if there was one.
	Slot  topology.Slot
	Since uint32
}

// An objectID is drawn for each upload, so no object is ever written twice. It is
//
//	slot (2) | since (4) | owner (3) | random (5) | checksum (2)
type objectID [16]byte

func newObjectID(o Origin) (id objectID) {
	order.PutUint16(id[0:], uint16(o.Slot))
	order.PutUint32(id[2:], o.Since)
	copy(id[6:], o.Owner[:])
	_, _ = rand.Read(id[9:14]) // never fails
	order.PutUint16(id[14:], id.checksum())
	return id
}

func (id objectID) checksum() uint16 { return uint16(crc32.ChecksumIEEE(id[:14])) }

func (id objectID) String() string { return hex.EncodeToString(id[:]) }

// originOf takes an id's String. Those of v0.7.0 are random throughout.
func originOf(name string) Origin {
	var id objectID
	if _, err := hex.Decode(id[:], []byte(name)); err != nil || order.Uint16(id[14:]) != id.checksum() {
		return Origin{}
	}
	return Origin{Owner(id[6:]), Branch{true, topology.Slot(order.Uint16(id[0:])), order.Uint32(id[2:])}}
}
