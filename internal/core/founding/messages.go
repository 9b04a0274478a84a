package founding

import (
	"math"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// A Query says which founding its sender is of, and asks for the addressee's.
type Query struct {
	ID    ID
	Nonce uint64
	// Order tells the founder that an operator is waiting for the cluster to be founded.
	Order bool
	// Added are the nodes that were added to the cluster's file, as the sender has that.
	Added []topology.NodeID
	// Ticket is the first that the order was answered with. Without one it only asks for one.
	Ticket uint64
}

// Code implements wire.Value.
func (m *Query) Code(c *wire.Codec) {
	wire.Int(c, &m.ID)
	wire.Int(c, &m.Nonce)
	c.Bool(&m.Order)
	wire.Int(c, &m.Ticket)
	wire.Ints(c, &m.Added, math.MaxInt32)
}

// An Answer is to the Query with the same Nonce.
type Answer struct {
	Record
	Nonce uint64
	// Awaited says what an order is waiting for. It is empty if the founding is finished.
	// In answer to a roll call, it is empty if the sender's folder is.
	Awaited string
	Added   []topology.NodeID
	// Unused says that the sender has run since the roll call of its founding, which is unfinished. So it has never served.
	Unused bool
	// Ticket is set in answer to an order, and differs in each run of the founder.
	Ticket uint64
}

// Code implements wire.Value.
func (m *Answer) Code(c *wire.Codec) {
	wire.Int(c, &m.ID)
	c.Bool(&m.Unfinished)
	wire.Int(c, &m.Nonce)
	c.String(&m.Awaited)
	c.Bool(&m.Unused)
	wire.Int(c, &m.Ticket)
	wire.Ints(c, &m.Added, math.MaxInt32)
}

// IsMessage reports whether a message is this package's, and so may pass between foundings.
func IsMessage(message wire.Value) bool {
	switch message.(type) {
	case *Query, *Answer:
		return true
	}
	return false
}
