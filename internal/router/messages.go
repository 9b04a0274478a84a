package router

import (
	"time"

	"github.com/homestead-db/homestead/internal/call"
	"github.com/homestead-db/homestead/internal/cell"
	"github.com/homestead-db/homestead/internal/wire"
)

// Locate asks a node for its cell's announcement, should it be the leader.
type Locate struct{}

// Code implements wire.Value.
func (*Locate) Code(*wire.Codec) {}

// Dispatch hands a call to a cell's leader.
type Dispatch struct {
	Number     uint64
	Office     cell.Office
	Budget     time.Duration
	Incidental bool
	Call       call.Call

	arrived time.Duration // at the receiver
}

// Code implements wire.Value.
func (m *Dispatch) Code(c *wire.Codec) {
	wire.Int(c, &m.Number)
	m.Office.Code(c)
	wire.Int(c, &m.Budget)
	c.Bool(&m.Incidental)
	m.Call.Request.Code(c)
}

// Outcome answers the Dispatch with the same Number.
type Outcome struct {
	Number   uint64
	ForCell  bool
	Returned bool
	Result   call.Result
}

// Code implements wire.Value.
func (m *Outcome) Code(c *wire.Codec) {
	wire.Int(c, &m.Number)
	c.Bool(&m.ForCell)
	c.Bool(&m.Returned)
	m.Result.Code(c)
}
