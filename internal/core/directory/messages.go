package directory

import (
	"math"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// A Ping sums up what its sender knows. It is answered by another.
type Ping struct {
	Region topology.Region
	Answer bool
	// Versions are those of the sender's records, by region. A gateway offers none.
	Versions []uint64
	// Digest is that of the sender's table.
	Digest uint64
}

// Code implements wire.Value.
func (m *Ping) Code(c *wire.Codec) {
	wire.Int(c, &m.Region)
	c.Bool(&m.Answer)
	wire.Ints(c, &m.Versions, topology.MaxRegions)
	wire.Int(c, &m.Digest)
}

// Fetch asks for a region's Record.
type Fetch struct{ Region topology.Region }

// Code implements wire.Value.
func (m *Fetch) Code(c *wire.Codec) { wire.Int(c, &m.Region) }

// News carries facts to a process of the same region.
type News struct {
	Leads     []Lead
	Health    []Health
	Primaries []Primary
	Kept      []Kept
}

// Code implements wire.Value.
func (m *News) Code(c *wire.Codec) {
	wire.Slice(c, &m.Leads, math.MaxInt, (*Lead).Code)
	wire.Slice(c, &m.Health, math.MaxInt, (*Health).Code)
	if c.Since(clusterPortsSince) {
		wire.Slice(c, &m.Primaries, math.MaxInt, (*Primary).Code)
		wire.Slice(c, &m.Kept, math.MaxInt, (*Kept).Code)
	}
}
