package router

import (
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/engine"
)

// Locate asks a node for its cell's announcement, should it be the leader.
type Locate struct{}

// Code implements wire.Value.
func (*Locate) Code(*wire.Codec) {}

// Floor asks the local cell to serve no read from less than some positions, or else answers that it will not.
type Floor struct {
	Positions lane.Vector
	// Heard says that the router hears the cell's leader.
	Heard, Answer bool
}

// Code implements wire.Value.
func (m *Floor) Code(c *wire.Codec) {
	m.Positions.Code(c)
	c.Bool(&m.Heard)
	c.Bool(&m.Answer)
}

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
}

// Dispatches and outcomes are decoded into memory that is reused, as each call through
// another process makes one of each.
var (
	dispatches sync.Pool
	outcomes   = sync.Pool{New: func() any { return new(Outcome) }}
)

// Fresh implements wire.Reused. The call's Done releases the message.
func (*Dispatch) Fresh() wire.Value {
	m, ok := dispatches.Get().(*Dispatch)
	if !ok {
		m = new(Dispatch)
		m.Call.Done = func(*call.Call) { m.release() }
	}
	return m
}

func (m *Dispatch) release() {
	const keptBytes = 4 << 10
	c := &m.Call
	if c.Done == nil || c.Program.Size()+cap(c.Reply) > keptBytes {
		return
	}
	c.Program.Empty()
	*c = call.Call{Request: call.Request{Program: c.Program}, Result: call.Result{Reply: c.Reply[:0]}, Done: c.Done}
	dispatches.Put(m)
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
	// Rest is how much of the reply is left to be pulled.
	Rest int
}

// Code implements wire.Value.
func (m *Outcome) Code(c *wire.Codec) {
	wire.Int(c, &m.Number)
	c.Bool(&m.ForCell)
	c.Bool(&m.Returned)
	wire.Int(c, &m.Clock)
	m.Result.Code(c)
	wire.Int(c, &m.Rest)
	if c.Since(6) {
		wire.Int(c, &m.Result.Strain)
	} else if c.Decoding() {
		m.Result.Strain = call.MaxStrain / 2 // as it is not known
	}
	if c.Since(7) {
		wire.Int(c, &m.Result.Branch)
	}
	c.Require(m.Rest >= 0 && m.Rest <= 2*engine.MaxReplyBytes)
}

// Fresh implements wire.Reused.
func (*Outcome) Fresh() wire.Value { return outcomes.Get().(*Outcome) }

func (m *Outcome) release() {
	*m = Outcome{}
	outcomes.Put(m)
}

// Pull asks for the next Piece of a large reply, or with no Bytes gives the rest up.
type Pull struct {
	Number        uint64
	Offset, Bytes int
}

// Code implements wire.Value.
func (m *Pull) Code(c *wire.Codec) {
	wire.Int(c, &m.Number)
	wire.Int(c, &m.Offset)
	wire.Int(c, &m.Bytes)
	c.Require(m.Offset >= 0 && m.Bytes >= 0)
}

// Piece answers a Pull.
type Piece struct {
	Number uint64
	Offset int
	Data   []byte
}

// Code implements wire.Value.
func (m *Piece) Code(c *wire.Codec) {
	wire.Int(c, &m.Number)
	wire.Int(c, &m.Offset)
	c.Bytes(&m.Data)
}
