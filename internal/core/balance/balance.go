// Package balance decides when a lead should move to another member, to even out a region's load.
//
// The directory's plan gives each node an equal number of leads. That is not enough when a node is
// down, as its leads fall to its neighbours, or when some shards are much busier than others. So
// members tell their leader how loaded their nodes are, and the leader applies three rules:
//
//   - Spreads passes a lead from a node with at least two more than planned to one with at least two fewer extra.
//   - Relieves passes one from a node that is short of processors to one that has room for it.
//   - Restores gives one back to its planned node, unless either other rule would then undo that.
//
// No promise depends on any of it.
package balance

import "github.com/homestead-db/homestead/internal/base/wire"

// Percent is a share of a node's processors.
type Percent int

const (
	// A node may be given any lead that keeps it within comfortable, and gives one away from hot on.
	// Between the two nothing moves, and margin is the same gap between two nodes.
	comfortable Percent = 65
	hot         Percent = 75
	margin              = hot - comfortable
	// leastShare is the smallest relief that is worth a handover.
	leastShare Percent = 2
)

// Load is how loaded a node is.
type Load struct {
	// Surplus is the number of cells that it leads, less the number that it is planned to.
	Surplus int
	// Usage is what it has lately used of its processors.
	Usage Percent
	// Changing says that it has gained or lost a lead too recently for Usage to show.
	Changing bool
}

// Code implements wire.Value.
func (l *Load) Code(c *wire.Codec) {
	over, under := max(l.Surplus, 0), max(-l.Surplus, 0)
	wire.Int(c, &over)
	if wire.Int(c, &under); c.Decoding() {
		l.Surplus = over - under
	}
	wire.Int(c, &l.Usage)
	c.Bool(&l.Changing)
}

// A Move is a handover that is being considered.
type Move struct {
	From, To Load
	// Share is the most that the lead costs.
	Share Percent
}

// fits reports whether the taker would be comfortable, or at least no busier than the giver is.
func (m Move) fits() bool { return m.To.Usage+m.Share <= max(m.From.Usage, comfortable) }

// Spreads reports whether the move shares out the leads of a node that is away. A node that lacks some
// of its own may be ill, or only just back, and takes no others.
func (m Move) Spreads() bool {
	return m.To.Surplus >= 0 && m.From.Surplus >= m.To.Surplus+2 && m.fits()
}

// Relieves reports whether the move takes load off a hot node, and leaves both cooler than that is.
func (m Move) Relieves() bool {
	known := !m.From.Changing && !m.To.Changing
	return known && m.From.Usage >= hot && m.Share >= leastShare && m.To.Usage+m.Share <= m.From.Usage-margin
}

// Restores reports whether a lead may go back to its planned node.
func (m Move) Restores() bool {
	return (m.To.Surplus <= 0 || m.To.Surplus < m.From.Surplus) && m.fits()
}
