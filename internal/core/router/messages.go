package router

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
)

// Locate asks a node for its cell's announcement, should it be the leader.
type Locate struct{}

// Code implements wire.Value.
func (*Locate) Code(*wire.Codec) {}

// Inquiry asks a node that has gone quiet whether it is still working on calls. It
// answers only if so. A former leader has no other way to show that it is alive.
type Inquiry struct{ ForCell, Answer bool }

// Code implements wire.Value.
func (m *Inquiry) Code(c *wire.Codec) {
	c.Bool(&m.ForCell)
	c.Bool(&m.Answer)
}

// Dispatch hands a call to a cell's leader.
type Dispatch struct {
	Number      uint64
	ServingTerm cell.ServingTerm
	// Deadline is on the clock of the node that holds the serving term.
	Deadline   time.Duration
	Incidental bool
	Call       call.Call

	arrived time.Duration // at the receiver
}

// Code implements wire.Value.
func (m *Dispatch) Code(c *wire.Codec) {
	wire.Int(c, &m.Number)
	m.ServingTerm.Code(c)
	wire.Int(c, &m.Deadline)
	c.Bool(&m.Incidental)
	m.Call.Request.Code(c)
}

// Outcome answers the Dispatch with the same Number.
type Outcome struct {
	Number   uint64
	ForCell  bool
	Returned bool
	// Clock, unless zero, is the sender's.
	Clock  time.Duration
	Result call.Result
}

// Code implements wire.Value.
func (m *Outcome) Code(c *wire.Codec) {
	wire.Int(c, &m.Number)
	c.Bool(&m.ForCell)
	c.Bool(&m.Returned)
	wire.Int(c, &m.Clock)
	m.Result.Code(c)
}
