package relay

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/snapshot"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

// An Envelope carries a message from one cell's leader to another's, perhaps by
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
	// Number counts the letters of entries and calls that the sender has sent straight to the addressee.
	// A beacon has the last one's, and any other letter has zero.
	Number uint64
	// Stalled says that the sender has found the link between the two to stall: see stalls.go.
	Stalled bool
	Bulk    bool
	Body    wire.Value
}

// Bodies are the kinds of message that a letter may carry.
var Bodies = wire.NewUnion(
	&lane.Batch{}, &lane.Ack{}, &lane.Beacon{}, &lane.Fetch{}, &lane.Prepare{}, &lane.Promise{},
	&lane.RecoveryRequest{}, &lane.Report{}, &call.ForwardRequest{}, &call.ForwardResponse{}, &Visit{}, &snapshot.Request{}, &snapshot.Chunk{}, &lane.LogEnd{}, &lane.BatchNotice{},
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
	if c.Since(6) {
		wire.Int(c, &m.Number)
		c.Bool(&m.Stalled)
	}
	Bodies.Code(c, &m.Body)
}

// A Visit tells a home that one of its partitions is being read elsewhere.
type Visit struct {
	Lane      lane.ID
	Partition []byte
}

// Code implements wire.Value.
func (m *Visit) Code(c *wire.Codec) {
	wire.Int(c, &m.Lane)
	c.Bytes(&m.Partition)
}
