package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/group"
)

// ServingTerm names an unbroken spell in which one replica serves a cell's calls, or
// declines them. A call is addressed to a serving term, so once one call of a stream
// has been sent back, all that follow it will be too.
type ServingTerm struct {
	Term  group.Term
	Count uint32
}

// Before orders serving terms in time.
func (o ServingTerm) Before(p ServingTerm) bool {
	return o.Term < p.Term || o.Term == p.Term && o.Count < p.Count
}

// Code implements wire.Value.
func (o *ServingTerm) Code(c *wire.Codec) {
	wire.Int(c, &o.Term)
	wire.Int(c, &o.Count)
}

// An Announcement is a leader's word on how to reach its cell.
type Announcement struct {
	Region      topology.Region
	ServingTerm ServingTerm
	// Serving is false while the cell recovers, or loads its data.
	Serving bool
	Members []topology.NodeID
	// Clock is the leader's, on which calls to it give their deadlines.
	Clock time.Duration
}

// Code implements wire.Value.
func (m *Announcement) Code(c *wire.Codec) {
	wire.Int(c, &m.Region)
	m.ServingTerm.Code(c)
	c.Bool(&m.Serving)
	wire.Ints(c, &m.Members, topology.CellSize+1)
	wire.Int(c, &m.Clock)
}
