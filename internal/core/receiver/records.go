package receiver

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/dispute"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/snapshot"
)

// A Checkpoint describes the data that it is saved with, or sent with.
type Checkpoint struct {
	Group  group.Checkpoint
	Lanes  *lane.State
	Loaded ResumePoint
	// Forfeit says that a copy comes without the data, which is damaged.
	Forfeit bool
	// Gapped says that the cell has staged a part of a load, and that this replica lacks it.
	Gapped bool
	// Part says that a copy is of that part alone.
	Part bool
	// Dispute is the replica's own affair, and not the receiver's.
	Dispute dispute.State
}

// Code implements wire.Value.
func (cp *Checkpoint) Code(c *wire.Codec) {
	c.StampNumbered()
	cp.Group.Code(c)
	cp.Lanes.Code(c)
	if c.Since(2) {
		cp.Loaded.Code(c)
	}
	if c.Since(3) {
		c.Bool(&cp.Forfeit)
	} else if c.Decoding() {
		cp.Loaded = ResumePoint{} // nothing was staged
	}
	if c.Since(4) {
		c.Bool(&cp.Gapped)
		c.Bool(&cp.Part)
	}
	if c.Since(5) {
		cp.Dispute.Code(c)
	} else if c.Decoding() {
		cp.Dispute = dispute.Unchecked()
	}
}

// A ResumePoint says how far a load has got. Every replica has it, so the next leader goes on from there.
type ResumePoint struct {
	From topology.Region
	snapshot.Position
}

// Code implements wire.Value.
func (m *ResumePoint) Code(c *wire.Codec) {
	wire.Int(c, &m.From)
	m.Position.Code(c)
}

// Freeze is the record that begins a load, or begins it again.
type Freeze struct{}

// Code implements wire.Value.
func (*Freeze) Code(*wire.Codec) {}

// Thaw is the record that calls a load off, and drops what was staged.
type Thaw struct{}

// Code implements wire.Value.
func (*Thaw) Code(*wire.Codec) {}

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

	inPlace bool
}

// InPlace reports whether the chunk is of a format that staged nothing.
func (r *Chunk) InPlace() bool { return r.inPlace }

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
