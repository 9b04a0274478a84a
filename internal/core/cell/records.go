package cell

import (
	"math"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/snapshot"
)

// freeze is the record that begins a load, or begins it again.
type freeze struct{}

func (*freeze) Code(*wire.Codec) {}

// Chunk is the record that stages a part of another region's data in every replica.
type Chunk struct {
	Snapshot snapshot.ID
	// Cursor is empty on the first chunk, and Next on the last.
	Cursor, Next []byte
	Effects      []byte
	// Checkpoint comes with the last chunk, and describes the copy.
	Checkpoint []byte
	// From and End say where to ask for the next. Version 1 could not resume a load.
	From topology.Region
	End  int64
	// Merges says that only this leader can go on, as the rest comes from its own data.
	Merges bool

	inPlace bool // it is of a format that staged nothing
}

// Code implements wire.Value.
func (r *Chunk) Code(c *wire.Codec) {
	wire.Int(c, &r.Snapshot)
	c.Bytes(&r.Cursor)
	c.Bytes(&r.Next)
	c.Bytes(&r.Effects)
	c.Bytes(&r.Checkpoint)
	if c.Since(2) {
		wire.Int(c, &r.From)
		wire.Int(c, &r.End)
		c.Bool(&r.Merges)
	}
	if c.Decoding() {
		r.inPlace = !c.Since(3)
	}
}

// thaw is the record that calls a load off, and drops what was staged.
type thaw struct{}

func (*thaw) Code(*wire.Codec) {}

// barrier is the record that follows an operator's order.
type barrier struct{}

func (*barrier) Code(*wire.Codec) {}

// records are the data of one entry of the cell's Raft log. Members pass it on as
// it was written, however many releases ago.
type records []wire.Value

var recordKinds = wire.NewUnion(
	&lane.Batch{}, &lane.Seal{}, &lane.Recovered{}, &lane.Drain{}, &lapsed{}, &freeze{}, &Chunk{},
	&lane.Spread{}, &thaw{},
).Since(2, &barrier{}, &lane.LostRegion{}, &lane.LostNode{}, &lane.Doubt{}, &lane.Forsaken{}, &lane.Merge{}, &prune{}, &lane.Level{})

func (r *records) Code(c *wire.Codec) {
	c.Stamp()
	wire.Slice(c, (*[]wire.Value)(r), math.MaxInt, func(v *wire.Value, c *wire.Codec) { recordKinds.Code(c, v) })
}
