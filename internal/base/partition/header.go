package partition

import (
	"bytes"

	"github.com/homestead-db/homestead/internal/base/lanepos"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// A Header says which lane a partition belongs to. It is stored with the
// partition's data, so it is replicated with it. It is given up some time after that is gone.
type Header struct {
	Lane lanepos.ID
	// Moves grows with each handoff. It began at Base, the floor when the header was first stored.
	Moves, Base uint32
	// Pinned stops automatic moves.
	Pinned bool
	// From and At are the lane and position of the last handoff, if any.
	From lanepos.ID
	At   lanepos.Position
	// Chosen is false while the lane is only the one that the partition's hash
	// picked. It is not stored, as a header is only stored once it is true.
	Chosen bool
	// Fence, unless zero, names a restore that is writing the partition in steps. It is stored after the rest, where v0.7.0 does not look.
	Fence uint64
}

// Code implements wire.Value.
func (h *Header) Code(c *wire.Codec) {
	c.Stamp()
	wire.Int(c, &h.Lane)
	wire.Int(c, &h.Moves)
	c.Bool(&h.Pinned)
	wire.Int(c, &h.From)
	wire.Int(c, &h.At)
	if c.Since(3) {
		wire.Int(c, &h.Base)
	}
	h.Chosen = true
}

// Handoffs counts those since the header was first stored.
func (h *Header) Handoffs() uint32 { return h.Moves - h.Base }

// First returns the header of a partition that has none stored: the lane of the
// region that its name starts with, or else one picked by its hash. That must never change,
// so it goes by the founding regions alone.
func First(cluster *topology.Cluster, name []byte, hash uint64) Header {
	if region, named := Named(cluster, name); named && (!cluster.WasAdded(region) || string(name[len(cluster.Regions[region]):]) == LaneSuffix) {
		return Header{Lane: lanepos.ID(region), Chosen: true}
	}
	return Header{Lane: lanepos.ID(hash % uint64(len(cluster.Founded())))}
}

// LaneSuffix follows a region's name in that of the partition that its lane keeps for itself. No client can reach a name with a tag inside.
const LaneSuffix = "/{feeds}"

// Named returns the region that a partition's name starts with, if any.
func Named(cluster *topology.Cluster, name []byte) (_ topology.Region, named bool) {
	if slash := bytes.IndexByte(name, '/'); slash > 0 {
		for region, regionName := range cluster.Regions {
			if string(name[:slash]) == regionName {
				return topology.Region(region), true
			}
		}
	}
	return 0, false
}

// Epoch returns the partition's epoch, given its lane's. It never falls.
func (h *Header) Epoch(laneEpoch lanepos.Epoch) int64 {
	return int64(h.Moves)<<32 | int64(laneEpoch.Count())
}

// DecodeHeader reads a stored header. It is on the path of every read, so it
// avoids the allocations of wire.Decode.
func DecodeHeader(stored []byte) (h Header, err error) {
	c := wire.Decoder(stored)
	if h.Code(&c); c.More() {
		wire.Fixed(&c, &h.Fence)
	}
	return h, c.Err()
}

// Encode returns the header as it is stored.
func (h *Header) Encode() []byte {
	c := wire.Oldest.Encoder(nil)
	if h.Code(&c); h.Fence != 0 {
		wire.Fixed(&c, &h.Fence)
	}
	return c.Buffer()
}
