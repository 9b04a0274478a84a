package lane

import (
	"cmp"
	"fmt"

	"github.com/homestead-db/homestead/internal/topology"
	"github.com/homestead-db/homestead/internal/wire"
)

// ID names one of a shard's lanes by its native region, which owns the lane
// whenever it is healthy.
type ID uint8

// Native returns the region that the lane belongs with.
func (id ID) Native() topology.Region { return topology.Region(id) }

// Epoch numbers one ownership of a lane. Its low bits name the owner, so no
// two regions can pick the same one. Zero is before the first owner.
type Epoch uint32

// Owner returns the only region that may append under the epoch.
func (e Epoch) Owner() topology.Region { return topology.Region(e % topology.MaxRegions) }

// Next returns an epoch above e that belongs to the region.
func (e Epoch) Next(owner topology.Region) Epoch {
	return (e/topology.MaxRegions+1)*topology.MaxRegions + Epoch(owner)
}

// Position counts a lane's entries, from 1.
type Position uint64

// Point identifies an entry. Two logs that hold the same point hold the same
// entries up to it.
type Point struct {
	Epoch    Epoch
	Position Position
}

// Before orders logs by their last points: by epoch, then by position.
func (p Point) Before(q Point) bool {
	return cmp.Or(cmp.Compare(p.Epoch, q.Epoch), cmp.Compare(p.Position, q.Position)) < 0
}

func (p Point) String() string { return fmt.Sprintf("%d/%d", p.Epoch, p.Position) }

// Code implements wire.Value.
func (p *Point) Code(c *wire.Codec) {
	wire.Int(c, &p.Epoch)
	wire.Int(c, &p.Position)
}

// Vector holds a position in each lane of one shard.
type Vector [topology.MaxRegions]Position

// Merge raises each position to at least the other vector's.
func (v *Vector) Merge(other *Vector) {
	for i, p := range other {
		v[i] = max(v[i], p)
	}
}

// Covers reports whether no position is below the other vector's.
func (v *Vector) Covers(other *Vector) bool {
	for i, p := range other {
		if v[i] < p {
			return false
		}
	}
	return true
}

// Code implements wire.Value. Zero positions take no space.
func (v *Vector) Code(c *wire.Codec) {
	var present uint8
	for i, p := range v {
		if p != 0 {
			present |= 1 << i
		}
	}
	wire.Int(c, &present)
	if c.Decoding() {
		*v = Vector{}
	}
	for i := range v {
		if present&(1<<i) != 0 {
			wire.Int(c, &v[i])
		}
	}
}
