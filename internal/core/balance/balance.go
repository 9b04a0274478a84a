// Package balance decides when a lead should move to another member, to even out a region's load.
//
// The directory's plan gives each node an equal number of leads. That is not enough when a node is
// down, as its leads fall to its neighbours, or when some shards are much busier than others. So
// members tell their leader how loaded their nodes are, and the leader applies these rules:
//
//   - Spreads passes a lead from a node with at least two more than planned to one with at least two fewer extra.
//   - Relieves passes one from a node that is short of processors to one that has room for it.
//   - Offloads passes one from a machine that cannot keep up to any that can, and would still be less full.
//   - Escapes passes one from a node that is denied much of the processor time it asks for, to one that is not.
//   - Quiets passes one that is in use from a machine that stalls to one that does so far less, and has room.
//   - Shelters lets one leave a node that keeps being stopped, for one that has room.
//   - Restores gives one back to its planned node, once that has room for it or its holder has none.
//   - Evens gives one back to a planned node that leads next to nothing, if neither has room.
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
	// A node that is in trouble for this much more of the time than another is so by more than chance.
	clearTrouble Percent = 25
	// Saturation counts from lastingTrouble on. A checkpoint causes some that is over before a move could show its effect.
	lastingTrouble Percent = 9
	// A machine is noisy if it stalls for half as long again as another, and for this much more of the time.
	clearStalls Percent = 3
	// A machine is crowded once this much of it is taken, by whatever.
	crowded Percent = 85
)

// Starved is how much more must be withheld from a node than from another, for it to count as that.
const Starved Percent = 25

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
	// It has stood still for at least Stalled of the time, and at most PeakStalled.
	Stalled, PeakStalled Percent
	// Saturated says that it is strained, or that one of its threads has no time to spare. So it can use no more than it does.
	Saturated bool
	// Trouble is the share of the last minute in which it was saturated or starved.
	Trouble Percent
	// Passing says that any starvation is likely to end soon, as the last spell of it did. It is not sent.
	Passing bool
}

// Code implements wire.Value.
func (p *Processors) Code(c *wire.Codec) {
	p.Usage.Code(c)
	p.Taken.Code(c)
	p.Withheld.Code(c)
	p.PeakWithheld.Code(c)
	c.Bool(&p.Saturated)
	if c.Since(8) {
		p.Trouble.Code(c)
		p.Stalled.Code(c)
		p.PeakStalled.Code(c)
	}
}

// swamped reports that others take nearly all the time that the node asks for, so that its turns are prompt only by luck.
func (p *Processors) swamped() bool { return p.Withheld >= 3*Starved }

// Doubtful reports that the node has lately been in trouble, and that its own leads may not all fit. They about
// double what it spends as a follower, and cost more while they are new.
func (p *Processors) Doubtful() bool { return p.Trouble > 0 && 3*p.Taken >= hot }

// Load is how loaded a node is.
type Load struct {
	// Surplus is the number of cells that it leads, less the number that it is planned to.
	Surplus int
	Processors
	// Changing says that it has gained or lost a lead too recently for Usage to show, or that it is Cold:
	// it would have to read this lead's data into memory.
	Changing, Cold bool
	// Resting says that it has lately given this lead up for lack of room, or awaits its turn to have it back.
	Resting bool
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
	if c.Since(8) {
		c.Bool(&l.Resting)
		c.Bool(&l.Cold)
	}
}

// A Move is a handover that is being considered.
type Move struct {
	From, To Load
	// Share is the most that the lead costs.
	Share Percent
	// Planned is how many leads the giver is planned to have, as is about any other node.
	Planned int
	// Borrowed is how many of the giver's leads are soon to go back to their planned nodes, or were given to it for
	// its room. To pass others on for their sake would take twice as many handovers.
	Borrowed int
	// Idle says that no call or write has lately passed through the lead.
	Idle bool
}

// fits reports whether the taker would be comfortable, or at least no busier than the giver is.
func (m Move) fits() bool {
	return m.To.Usage+m.Share <= m.From.Usage || m.To.Usage+m.Share <= comfortable && !m.To.Saturated
}

// Fed reports that the taker is neither much more starved than the giver, nor stalls much more.
func (m Move) Fed() bool {
	return m.supplied() && m.To.PeakStalled <= 1.25*m.From.PeakStalled+clearStalls
}

func (m Move) supplied() bool { return m.To.Withheld <= m.From.PeakWithheld+margin }

// calm is what a planned node's stalls must be for its lead to go back. One without leads looks seldom and wakes slowly, so
// its worst span may be twice a leader's on the same machine. Its best tells more, and no bad spell of the holder's excuses that.
// The limit is well below that of Quiets, or one lull would bring back a lead that must leave again.
func (m Move) calm() bool {
	return m.To.Stalled < m.From.Stalled+clearStalls && m.To.PeakStalled <= 2.5*m.From.PeakStalled+2*clearStalls
}

// bears reports that the taker would have at most half as many leads again as it is planned to. Batching hides how
// near a node is to its limit, and the two other members can still take all of the giver's.
func (m Move) bears() bool { return 2*m.To.Surplus < max(m.Planned, 1) }

// coming is the lead's share, with those of any that the taker has had too recently for them to show.
func (m Move) coming() Percent {
	if m.To.Changing {
		return m.Share * Percent(1+max(m.To.Surplus, 0))
	}
	return m.Share
}

// lastLeads corrects the share of a node's last leads, which is mostly what it spends as a follower.
func (m Move) lastLeads() Move {
	m.Share /= 1 + Percent(max(-m.From.Surplus, 0))/2
	return m
}

// steadier reports that the taker is in trouble far less often than the giver. Near a region's limit all nodes
// are by turns, and one that has room just now will soon have none.
func (m Move) steadier() bool {
	return m.From.Trouble >= m.To.Trouble+min(m.To.Trouble-margin, clearTrouble)
}

// roomy reports that the taker's machine has room for the lead, and that the last move of each node has shown its effect.
// Only for a saturated giver's sake is it filled so far that a burst would not fit.
func (m Move) roomy() bool {
	limit := hot
	if m.From.Saturated {
		limit = crowded
	}
	return !m.From.Changing && !m.To.Changing && !m.To.Resting && !m.To.Saturated && m.steadier() && m.To.Taken+m.Share <= limit
}

// Spreads reports whether the move shares out the leads of a node that is away. A node that lacks some
// of its own may be ill, or only just back, and takes no others. Nor does one on a machine that would be
// crowded, and no less so than the giver's is.
func (m Move) Spreads() bool {
	gains := m.To.Taken+m.Share <= max(crowded, m.From.Taken-leastShare)
	return m.To.Surplus >= 0 && m.From.Surplus-m.Borrowed >= m.To.Surplus+2 && gains && !m.To.Resting && m.To.Trouble <= m.From.Trouble+margin && m.fits() && m.Fed()
}

// Relieves reports whether the move takes load off a hot node, and leaves both cooler than that is.
func (m Move) Relieves() bool {
	scale := Percent(1)
	if m.From.Saturated && m.From.Trouble >= lastingTrouble {
		scale = min(m.From.Usage/100, 1)
	}
	return m.roomy() && (m.Fed() || m.From.Saturated) && m.From.Usage >= scale*hot && m.Share > scale*leastShare && m.To.Usage+m.Share <= m.From.Usage-scale*margin
}

// Offloads reports whether the move takes load off a full machine, whose node is about to refuse calls. That is worse than
// any stall, so the taker's past does not count. Nor does its usage, as a slow or robbed machine is full at less.
// About half of a lead's share is what the taker already spends as a follower. A lead that makes most of the load would take the trouble along.
func (m Move) Offloads() bool {
	full := m.From.Saturated && m.From.Taken >= hot && m.From.Trouble >= lastingTrouble && !m.From.Passing
	stays := 2*m.Share <= m.From.Usage || m.From.Withheld >= m.To.Withheld+Starved
	room := !m.To.Saturated && m.To.Taken+m.Share/2 <= m.From.Taken-leastShare
	return full && stays && room && m.Share > leastShare && !m.From.Changing && !m.To.Changing
}

// Escapes reports whether the move takes a lead from a starved node to one that fares clearly better.
func (m Move) Escapes() bool {
	m = m.lastLeads()
	return m.From.Withheld >= m.To.PeakWithheld+Starved && !m.From.Passing && m.bears() && m.roomy() && m.fits() && m.Fed()
}

// Quiets reports whether the move takes a lead from a noisy machine to a quiet one. That cuts the tail of the waits, and
// adds no capacity, so the taker must have had room for a while. Stalls do not follow a lead, so all can leave at once.
func (m Move) Quiets() bool {
	m = m.lastLeads()
	m.Share = m.coming()
	room := !m.To.Saturated && m.To.Trouble <= m.From.Trouble && m.To.Taken+m.Share <= hot
	return !m.Idle && m.From.Stalled >= 1.5*m.To.PeakStalled+clearStalls && !m.To.Cold && !m.To.Resting && room && m.bears() && m.fits() && m.Fed()
}

// Shelters reports whether the taker can have a lead of a node that keeps being stopped. Those all leave at once.
func (m Move) Shelters() bool {
	return !m.From.Passing && !m.To.swamped() && !m.To.Saturated && m.To.Taken+m.coming() <= crowded
}

// Evens reports whether a lead may go back to its planned node although that is saturated, as is the holder. Leads are
// not what saturates a node that has hardly any, so it would otherwise get none for as long as its region is flooded.
func (m Move) Evens() bool {
	bare := -m.To.Surplus >= max(m.Planned-1, 1) && !m.To.Resting && !m.To.Changing
	alike := m.From.Saturated && m.To.Saturated && m.To.Usage <= m.From.Usage && m.To.Trouble <= m.From.Trouble+margin && m.Fed()
	return m.From.Surplus > 0 && !m.From.Changing && bare && alike
}

// Restores reports whether a lead may go back to its planned node. A holder that is saturated does not wait for
// that to rest or to be fed, unless it has fared clearly worse, but only for the last move of each to show.
func (m Move) Restores() bool {
	welcome := !m.To.Resting && m.fits() && m.supplied() && m.calm()
	burden := m.From.Saturated && !m.To.Saturated && m.From.Trouble+margin >= m.To.Trouble && !m.From.Changing && !m.To.Changing
	return (m.To.Surplus <= 0 || m.To.Surplus+2 <= m.From.Surplus) && (welcome || burden)
}
