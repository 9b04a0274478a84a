// Package lanepos names a shard's lanes, and places in them: epochs, terms and positions.
package lanepos

import (
	"cmp"
	"fmt"
	"math"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// ID names one of a shard's lanes by its native region, which owns the lane
// whenever it is healthy.
type ID uint8

// Native returns the region that the lane belongs with.
func (id ID) Native() topology.Region { return topology.Region(id) }

// Epoch numbers one ownership of a lane. Its low bits name the owner, so no
// two regions can pick the same one. Zero is before the first owner.
type Epoch uint64

// Owner returns the only region that may append under the epoch.
func (e Epoch) Owner() topology.Region { return topology.Region(e % topology.MaxRegions) }

// Next returns an epoch above e that belongs to the region.
func (e Epoch) Next(owner topology.Region) Epoch {
	return (e/topology.MaxRegions+1)*topology.MaxRegions + Epoch(owner)
}

const (
	// leapTakeovers is how many attempts at a takeover one leap passes over in an epoch's Count.
	leapTakeovers = 4096
	// From format 7, the bits above countBits count leaps too. A leap then passes over more attempts than decades have room for.
	countBits = 36
)

// Leap returns an epoch of the region's whose Count is a leap above e's.
func (e Epoch) Leap(owner topology.Region) Epoch {
	return (e + leapTakeovers*topology.MaxRegions).Next(owner)
}

// HighBits returns what some leaps add to an epoch beside its Count.
func HighBits(leaps uint64) Epoch { return Epoch(leaps) << countBits }

// Count returns the part of the epoch that clients see. It stops growing at 32 bits, which takes some 130,000 leaps.
func (e Epoch) Count() uint32 { return uint32(min(e.count(), math.MaxUint32)) }

// count goes by the leaps, should its own bits wrap around.
func (e Epoch) count() uint64 {
	return uint64(max(e%(1<<countBits), e>>countBits*leapTakeovers*topology.MaxRegions))
}

// Era grows with each leap, and otherwise hardly ever.
func (e Epoch) Era() uint64 { return e.count() / (leapTakeovers * topology.MaxRegions) }

// FarAbove reports whether e is the higher, and more lies between the two than takeovers and a leap can explain.
func (e Epoch) FarAbove(other Epoch) bool {
	return e > other && (e.Era() > other.Era()+2 || other.Era() > e.Era()+2)
}

// Position counts a lane's entries, from 1.
type Position uint64

// Reaches reports whether a position is set, and no later than another.
func (p Position) Reaches(q Position) bool { return p != 0 && p <= q }

// Term orders the leaders of an owning cell, which keeps its epoch when they change.
type Term uint64

// Point identifies an entry. Two logs that hold the same point hold the same
// entries up to it.
//
// That takes the term. An old disk can bring back entries that a leader never committed,
// at the very positions where the next one went on.
type Point struct {
	Epoch    Epoch
	Term     Term
	Position Position
}

// Before orders logs by their last points: by epoch, then by term, then by position.
func (p Point) Before(q Point) bool {
	return cmp.Or(cmp.Compare(p.Epoch, q.Epoch), cmp.Compare(p.Term, q.Term), cmp.Compare(p.Position, q.Position)) < 0
}

// At returns the point that the same leader's entry has at another position.
func (p Point) At(position Position) Point { return Point{p.Epoch, p.Term, position} }

func (p Point) String() string { return fmt.Sprintf("%d/%d", p.Epoch, p.Position) }

// Code implements wire.Value.
func (p *Point) Code(c *wire.Codec) {
	wire.Int(c, &p.Epoch)
	if c.Since(2) {
		wire.Int(c, &p.Term)
	}
	wire.Int(c, &p.Position)
}

// A Date is in milliseconds since 1970, by the clock that the nodes agree on. Zero is none.
type Date int64

// Vector holds a position in each lane of one shard.
type Vector [topology.MaxRegions]Position

// Merge raises each position to at least the other vector's.
func (v *Vector) Merge(other *Vector) {
	for i, p := range other {
		v[i] = max(v[i], p)
	}
}

// Covers reports whether no position is below the other vector's.
func (v *Vector) Covers(other *Vector) bool {
	for i, p := range other {
		if v[i] < p {
			return false
		}
	}
	return true
}

// Code implements wire.Value. Zero positions take no space.
func (v *Vector) Code(c *wire.Codec) {
	var present uint8
	for i, p := range v {
		if p != 0 {
			present |= 1 << i
		}
	}
	wire.Int(c, &present)
	if c.Decoding() {
		*v = Vector{}
	}
	for i := range v {
		if present&(1<<i) != 0 {
			wire.Int(c, &v[i])
		}
	}
}
