package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/snapshot"
	"github.com/homestead-db/homestead/internal/storage/headroom"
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

// A Envelope carries a message from one cell's leader to another's, perhaps by
// way of a third.
type Envelope struct {
	From, To topology.Region
	Leader   topology.NodeID
	Term     group.Term
	// Version is that of the members that the sender leads.
	Version  group.Rank
	Lineages lane.Lineages
	// Hears and Reaches are the regions that the sender gets letters from, and
	// gets them to, without a relay.
	Hears, Reaches topology.RegionSet
	// Members come with beacons only.
	Members []topology.NodeID
	// Shortage says how short of room the sender's cell is, if it is Full or worse.
	Shortage headroom.Level
	Bulk     bool
	Body     wire.Value
}

var letterBodies = wire.NewUnion(
	&lane.Batch{}, &lane.Ack{}, &lane.Beacon{}, &lane.Fetch{}, &lane.Prepare{}, &lane.Promise{},
	&lane.RecoveryRequest{}, &lane.Report{}, &call.ForwardRequest{}, &call.ForwardResponse{}, &visit{}, &snapshot.Request{}, &snapshot.Chunk{}, &lane.LogEnd{}, &lane.BatchNotice{},
)

// Code implements wire.Value.
func (m *Envelope) Code(c *wire.Codec) {
	wire.Int(c, &m.From)
	wire.Int(c, &m.To)
	wire.Int(c, &m.Leader)
	wire.Int(c, &m.Term)
	m.Version.Code(c)
	m.Lineages.Code(c)
	wire.Int(c, &m.Hears)
	wire.Int(c, &m.Reaches)
	wire.Ints(c, &m.Members, topology.CellSize+1)
	wire.Int(c, &m.Shortage)
	c.Bool(&m.Bulk)
	letterBodies.Code(c, &m.Body)
}

// A visit tells a home that one of its partitions is being read elsewhere.
type visit struct {
	Lane      lane.ID
	Partition []byte
}

func (m *visit) Code(c *wire.Codec) {
	wire.Int(c, &m.Lane)
	c.Bytes(&m.Partition)
}
