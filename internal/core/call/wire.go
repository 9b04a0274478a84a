package call

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// Code implements wire.Value.
func (r *Request) Code(c *wire.Codec) {
	wire.Int(c, &r.Kind)
	wire.Int(c, &r.Stream)
	wire.Int(c, &r.Round)
	c.Bool(&r.Bulk)
	wire.Int(c, &r.Slot)
	c.Bytes(&r.Partition)
	r.Program.Code(c)
	r.After.Code(c)
	if c.Since(5) {
		r.Session.Code(c)
		c.Bool(&r.Promoted)
	}
	if c.Since(6) {
		c.Bool(&r.NoMove)
	}
	wire.Int(c, &r.Region)
	c.Bool(&r.Pin)
	if r.Kind == Move && c.Since(7) {
		c.Bool(&r.KeepPin)
		c.Bool(&r.Fenced)
	}
	if r.Kind == DeclareNodeLost {
		wire.Int(c, &r.Node)
	}
	if r.Kind == StartEmpty && c.Since(5) {
		c.Bool(&r.Founding)
	}
	if r.Kind == StartEmpty && c.Since(8) {
		c.Bool(&r.Again)
	}
	c.Require(r.Kind <= StartEmpty && r.Slot < topology.Slots && r.Region < topology.MaxRegions)
}

// Code implements wire.Value.
func (r *Result) Code(c *wire.Codec) {
	wire.Int(c, &r.Outcome)
	c.Bytes(&r.Reply)
	r.Seen.Code(c)
	r.Marks.Code(c, &r.Seen)
	c.Bool(&r.Remembered)
	skipWatchFlag(c)
	wire.Int(c, &r.Trip)
	wire.Int(c, &r.Age)
	c.Require(r.Outcome <= Unknown)
}

// skipWatchFlag passes over a field that only format 4 has.
func skipWatchFlag(c *wire.Codec) {
	if c.Since(4) && !c.Since(5) {
		c.Bool(new(bool))
	}
}
