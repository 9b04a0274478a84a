package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/snapshot"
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

// A Letter carries a message from one cell's leader to another's, perhaps by
// way of a third.
type Letter struct {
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
	// Full says that the sender's cell has no room for more data.
	Full bool
	Bulk bool
	Body wire.Value
}

var letterBodies = wire.NewUnion(
	&lane.Batch{}, &lane.Ack{}, &lane.Beacon{}, &lane.Fetch{}, &lane.Prepare{}, &lane.Promise{},
	&lane.RecoveryRequest{}, &lane.Report{}, &order{}, &answer{}, &visit{}, &snapshot.Request{}, &snapshot.Chunk{}, &lane.LogEnd{}, &lane.Waybill{},
)

// Code implements wire.Value.
func (m *Letter) Code(c *wire.Codec) {
	wire.Int(c, &m.From)
	wire.Int(c, &m.To)
	wire.Int(c, &m.Leader)
	wire.Int(c, &m.Term)
	m.Version.Code(c)
	m.Lineages.Code(c)
	wire.Int(c, &m.Hears)
	wire.Int(c, &m.Reaches)
	wire.Ints(c, &m.Members, topology.CellSize+1)
	c.Bool(&m.Full)
	c.Bool(&m.Bulk)
	letterBodies.Code(c, &m.Body)
}

// An order is a call on its way to its partition's home.
type order struct {
	// Lane, Tenure and Moves are the route as the sender has applied it. The home
	// ignores an order whose route is out of date: the sender will see why in the
	// lane itself.
	Lane   lane.ID
	Tenure lane.Position
	Moves  uint32
	Ticket ticketID
	// Sequence numbers the channel's orders that need a receipt, from 1. The home
	// runs those once each, in order, but skips any below Floor.
	Sequence, Floor uint64
	// Expiry is the call's deadline, on the home's clock. A write that came later
	// could land behind the next one of its connection, sent by another way.
	Expiry lane.Stamp
	// ServingTermCount, with the letter's term, names the serving term that sent the order.
	ServingTermCount uint32
	// Incidental says that the call is no sign of where the user is.
	Incidental bool
	Request    *call.Request

	cargo cargo // as of the home's last attempt to run it
}

func (m *order) Code(c *wire.Codec) {
	wire.Int(c, &m.Lane)
	wire.Int(c, &m.Tenure)
	wire.Int(c, &m.Moves)
	m.Ticket.Code(c)
	wire.Int(c, &m.Sequence)
	wire.Int(c, &m.Floor)
	m.Expiry.Code(c)
	wire.Int(c, &m.ServingTermCount)
	c.Bool(&m.Incidental)
	if c.Decoding() {
		m.Request = new(call.Request)
	}
	m.Request.Code(c)
}

// ticketID identifies an order to its sender.
type ticketID struct{ Channel, Number uint64 }

func (id *ticketID) Code(c *wire.Codec) {
	wire.Int(c, &id.Channel)
	wire.Int(c, &id.Number)
}

// A receipt is an order's result.
type receipt struct {
	Ticket  ticketID
	Outcome call.Outcome
	Reply   []byte
}

func (r *receipt) Code(c *wire.Codec) {
	r.Ticket.Code(c)
	wire.Int(c, &r.Outcome)
	c.Bytes(&r.Reply)
}

// An answer brings a receipt straight to its sender, once the lane is final up
// to the position that the receipt reflects.
type answer struct {
	Lane     lane.ID
	Position lane.Position
	// Turn counts the tenure's answers, in the order in which they were run.
	// Positions cannot tell that, as many share one.
	Turn uint64
	receipt
}

func (m *answer) Code(c *wire.Codec) {
	wire.Int(c, &m.Lane)
	wire.Int(c, &m.Position)
	wire.Int(c, &m.Turn)
	m.receipt.Code(c)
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
