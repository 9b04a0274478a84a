package lane

import (
	"math"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// A Batch is a run of a lane's entries. It is both the message that carries
// them between cells and the record that stores them.
type Batch struct {
	Lane ID
	// Epoch is the authority for entries that are not yet final. A cell that has
	// promised a higher one takes the batch only if all of it is final.
	Epoch   Epoch
	Prev    Point
	Entries []Entry
	// Final is how far the sender knew the lane to be final, and Promised is the
	// sender's promise, which comes with that knowledge: see Log.Final.
	Final    Position
	Promised Epoch
	// Shipped says that the owner of Epoch holds these entries and sent them, as one voter to another.
	Shipped bool
	// Early says that it has only proposed them, and may never hold them: see finality.go.
	Early bool
	// Urgent says that the owner awaits this cell's answer. For an early batch that is not, only callers in this region wait.
	Urgent bool
	// Request is the nonce of the Fetch that the batch answers, if any.
	Request uint64
}

// Code implements wire.Value.
func (b *Batch) Code(c *wire.Codec) {
	wire.Int(c, &b.Lane)
	wire.Int(c, &b.Epoch)
	b.Prev.Code(c)
	wire.Refill(c, &b.Entries, math.MaxInt, (*Entry).Code)
	wire.Int(c, &b.Final)
	wire.Int(c, &b.Promised)
	c.Bool(&b.Shipped)
	c.Bool(&b.Urgent)
	wire.Int(c, &b.Request)
	if c.Since(4) {
		c.Bool(&b.Early)
	}
	if c.Decoding() {
		prev := b.Prev
		for i := range b.Entries {
			next := b.Entries[i].Point
			c.Require(next.Position == prev.Position+1 && prev.Before(next))
			prev = next
		}
	}
}

// Reset implements wire.Resettable. It releases the entries.
func (b *Batch) Reset() {
	release(b.Entries)
	clear(b.Entries)
	*b = Batch{Entries: b.Entries[:0]}
}

// End returns the point of the batch's last entry, or Prev if it has none.
func (b *Batch) End() Point {
	if n := len(b.Entries); n > 0 {
		return b.Entries[n-1].Point
	}
	return b.Prev
}

func (b *Batch) weight() (bytes int) {
	for i := range b.Entries {
		bytes += b.Entries[i].weight()
	}
	return bytes
}

// Seal is the record of a promise to accept nothing from a lower epoch.
type Seal struct {
	Lane  ID
	Epoch Epoch
}

// Code implements wire.Value.
func (s *Seal) Code(c *wire.Codec) {
	wire.Int(c, &s.Lane)
	wire.Int(c, &s.Epoch)
}

// Recovered is the record that a region's cell has recovered: this cell, which is then no
// longer in doubt, or another.
type Recovered struct {
	Region  topology.Region
	Lineage Lineage
}

// Code implements wire.Value.
func (r *Recovered) Code(c *wire.Codec) {
	wire.Int(c, &r.Region)
	r.Lineage.Code(c)
}

// Doubt is the record that the cell has to recover, though its members forgot nothing.
type Doubt struct{}

// Code implements wire.Value.
func (*Doubt) Code(*wire.Codec) {}

// Reset is the record that the cell's region, or the folders that its log is from, were declared lost. It empties the cell.
type Reset struct{ Losses uint32 }

// Code implements wire.Value.
func (f *Reset) Code(c *wire.Codec) { wire.Int(c, &f.Losses) }

// RetentionPoint is the record that all regions but one have the lanes up to some
// positions, so that the cell need not keep those entries beyond its budget.
type RetentionPoint struct{ Positions Vector }

// Code implements wire.Value.
func (s *RetentionPoint) Code(c *wire.Codec) { s.Positions.Code(c) }

// Drain is the record of an operator's wish that the cell own no lanes, or of
// its withdrawal.
type Drain struct{ On bool }

// Code implements wire.Value.
func (d *Drain) Code(c *wire.Codec) { c.Bool(&d.On) }
