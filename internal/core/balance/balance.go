// Package balance decides when a lead should move to another member, to even out a region's load.
//
// The directory's plan gives each node an equal number of leads. That is not enough when a node is
// down, as its leads fall to its neighbours, or when some shards are much busier than others. So
// members tell their leader how loaded their nodes are, and the leader applies four rules:
//
//   - Spreads passes a lead from a node with at least two more than planned to one with at least two fewer extra.
//   - Relieves passes one from a node that is short of processors to one that has room for it.
//   - Escapes passes one from a node that is denied much of the processor time it asks for, to one that is not.
//   - Restores gives one back to its planned node, unless another rule would then undo that.
//
// No promise depends on any of it.
package balance

import "github.com/homestead-db/homestead/internal/base/wire"

// Percent is a share of a node's processors.
type Percent float64

const (
	// A node may be given any lead that keeps it within comfortable, and gives one away from hot on.
	// Between the two nothing moves, and margin is the same gap between two nodes.
	comfortable Percent = 65
	hot         Percent = 75
	margin              = hot - comfortable
	// leastShare is the smallest relief that is worth a handover.
	leastShare Percent = 2
	// A node is starved if this much more is withheld from it than from another.
	starved Percent = 25
	// A machine is crowded once this much of it is taken, by whatever.
	crowded Percent = 85
)

// Code implements wire.Value.
func (p *Percent) Code(c *wire.Codec) {
	hundredths := int(100 * *p)
	if wire.Int(c, &hundredths); c.Decoding() {
		*p = Percent(hundredths) / 100
	}
}

// Processors says how a node has lately fared for those.
type Processors struct {
	// Usage is what it has used of them, and Taken what everything on its machine has.
	Usage, Taken Percent
	// Of the time that it asked for, at least Withheld went to others, and at most PeakWithheld. Nodes
	// see a common cause at different times, and the gap keeps one from seeming better for that.
	Withheld, PeakWithheld Percent
	// Saturated says that it is strained, or that one of its threads has no time to spare. So it can use no more than it does.
	Saturated bool
}

// Code implements wire.Value.
func (p *Processors) Code(c *wire.Codec) {
	p.Usage.Code(c)
	p.Taken.Code(c)
	p.Withheld.Code(c)
	p.PeakWithheld.Code(c)
	c.Bool(&p.Saturated)
}

// Swamped reports that others take nearly all the time that the node asks for, so that its turns are prompt only by luck.
func (p *Processors) Swamped() bool { return p.Withheld >= 3*starved }

// Load is how loaded a node is.
type Load struct {
	// Surplus is the number of cells that it leads, less the number that it is planned to.
	Surplus int
	Processors
	// Changing says that it has gained or lost a lead too recently for Usage to show, or that it would
	// have to read this lead's data into memory.
	Changing bool
}

// Code implements wire.Value.
func (l *Load) Code(c *wire.Codec) {
	over, under := max(l.Surplus, 0), max(-l.Surplus, 0)
	wire.Int(c, &over)
	if wire.Int(c, &under); c.Decoding() {
		l.Surplus = over - under
	}
	l.Processors.Code(c)
	c.Bool(&l.Changing)
}

// A Move is a handover that is being considered.
type Move struct {
	From, To Load
	// Share is the most that the lead costs.
	Share Percent
	// Planned is how many leads the giver is planned to have, as is about any other node.
	Planned int
	// Returning is how many of the giver's leads only await their turn to go back to their planned nodes.
	Returning int
}

// fits reports whether the taker would be comfortable, or at least no busier than the giver is.
func (m Move) fits() bool {
	return m.To.Usage+m.Share <= m.From.Usage || m.To.Usage+m.Share <= comfortable && !m.To.Saturated
}

// fed reports that the taker is not much more starved than the giver.
func (m Move) fed() bool { return m.To.Withheld <= m.From.PeakWithheld+margin }

// roomy reports that the taker's machine has room for the lead, and that the last move of each node has shown its effect.
// Only for a saturated giver's sake is it filled so far that a burst would not fit.
func (m Move) roomy() bool {
	limit := hot
	if m.From.Saturated {
		limit = crowded
	}
	return !m.From.Changing && !m.To.Changing && !m.To.Saturated && m.To.Taken+m.Share <= limit
}

// Spreads reports whether the move shares out the leads of a node that is away. A node that lacks some
// of its own may be ill, or only just back, and takes no others. Nor does one on a machine that would be
// crowded, and no less so than the giver's is.
func (m Move) Spreads() bool {
	gains := m.To.Taken+m.Share <= max(crowded, m.From.Taken-leastShare)
	return m.To.Surplus >= 0 && m.From.Surplus-m.Returning >= m.To.Surplus+2 && gains && m.fits() && m.fed()
}

// Relieves reports whether the move takes load off a hot node, and leaves both cooler than that is.
func (m Move) Relieves() bool {
	scale := Percent(1)
	if m.From.Saturated {
		scale = min(m.From.Usage/100, 1)
	}
	return m.roomy() && (m.fed() || m.From.Saturated) && m.From.Usage >= scale*hot && m.Share > scale*leastShare && m.To.Usage+m.Share <= m.From.Usage-scale*margin
}

// Escapes reports whether the move takes a lead from a starved node to one that fares clearly better. The
// share of its last leads is mostly what it spends as a follower, so those count for less. A taker gets
// no more than twice its plan: batching hides how near that is to its limit.
func (m Move) Escapes() bool {
	m.Share /= 1 + Percent(max(-m.From.Surplus, 0))/2
	return m.From.Withheld >= m.To.PeakWithheld+starved && m.To.Surplus < max(m.Planned, 1) && m.roomy() && m.fits()
}

// Restores reports whether a lead may go back to its planned node.
func (m Move) Restores() bool {
	return (m.To.Surplus <= 0 || m.To.Surplus < m.From.Surplus) && m.fits() && m.fed()
}
