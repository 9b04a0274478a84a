// Package mobility decides when a partition's home should follow its user.
//
// A move costs one log entry, so the policy is eager: an idle partition moves on
// a visitor's first read, and any other on the first write. What it guards
// against is thrashing. A partition may go out and back, and then stays where it
// is until one region has it to itself, or makes most of its writes.
//
// The policy remembers a fixed number of partitions, by hash. Forgetting one
// can only cause a needless move, or delay a useful one.
package mobility

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

const (
	// idleTime without a rival frees a partition to move.
	idleTime = 10 * time.Second
	// quickMoves are allowed before a partition counts as contested.
	quickMoves = 2
	// A visitor who makes streakWrites in a row, over at least streakTime, gets
	// even a contested partition.
	streakWrites = 3
	streakTime   = 2 * time.Second
	// So does one that gains winningLead, at a point for each of its writes less
	// rivalPoints for each of anyone else's.
	winningLead = 16
	rivalPoints = 2
	// guestTime without a write ends the expectation that a traveller will return.
	guestTime = time.Minute
)

// A Reason says why a partition moves. It travels with the handoff, so that the
// new home knows how soon the partition may move again.
type Reason uint8

// These values are stored in lanes' entries.
const (
	Stay      Reason = iota // no move
	Ordered                 // by HS.MOVE
	Placed                  // by the first write, away from a home that its hash picked
	Followed                // after its user
	Contested               // after its user, and not long since the last move
	Emptied                 // back to its first lane, to give up its header there
)

// A Policy serves one cell's leader. Read and Ask may be called from any
// goroutine, and the rest from only one.
type Policy struct {
	cluster    *topology.Cluster
	home       topology.Region
	partnerRTT time.Duration

	reads  readTable
	asks   askLimit
	uses   useTable
	budget moveBudget
}

// New returns a policy for a cell in the home region. It remembers size
// partitions, which must be a power of two.
func New(cluster *topology.Cluster, home topology.Region, now time.Duration, size int) *Policy {
	return &Policy{
		cluster: cluster, home: home, partnerRTT: nearest(cluster, home),
		reads: make(readTable, size), uses: newUseTable(size, now),
	}
}

// Worthwhile reports whether a visitor's writes would be confirmed sooner with
// the home in their own region. They already are if the home is the region that
// would be their partner.
func Worthwhile(cluster *topology.Cluster, home, visitor topology.Region) bool {
	return nearest(cluster, visitor) < cluster.RTT[visitor][home]
}

// nearest returns the round trip from a region to its partner.
func nearest(cluster *topology.Cluster, region topology.Region) time.Duration {
	least := time.Hour
	for other, rtt := range cluster.RTT[region] {
		if topology.Region(other) != region {
			least = min(least, rtt)
		}
	}
	return least
}

// Read notes a read of a partition that is homed here.
func (p *Policy) Read(hash uint64, now time.Duration) { p.reads.note(hash, now) }

// Ask notes a read of a partition that is homed elsewhere, and reports whether
// to tell its home. One that was last homed here is asked for more often, as its
// user may be back.
func (p *Policy) Ask(hash uint64, wasHere bool, now time.Duration) bool {
	interval := askInterval
	if wasHere {
		interval = returnAskInterval
	}
	if p.reads.within(hash, interval, now) || !p.asks.allow(now) {
		return false
	}
	p.reads.note(hash, now)
	return true
}

// Idle reports whether a partition that is homed here has gone unused for a time, as far as
// the policy remembers.
func (p *Policy) Idle(hash uint64, d, now time.Duration) bool {
	return !p.uses.touchedWithin(hash, d, now) && !p.reads.within(hash, d, now)
}

// Arrived notes that a partition has just moved here.
func (p *Policy) Arrived(hash uint64, from topology.Region, why Reason, now time.Duration) {
	u := p.uses.touch(hash, now)
	*u = use{
		fingerprint: u.fingerprint, touchedAt: u.touchedAt,
		moves: 1, switchedAt: at(now), writer: p.home, wroteAt: at(now), guest: why == Followed, origin: from,
	}
	if why == Ordered || why == Contested {
		u.moves = quickMoves
	}
	u.early = why == Followed || why == Contested
}

// Visit notes that another region reads a partition that is homed here, and
// says whether the partition should move there.
func (p *Policy) Visit(hash uint64, from topology.Region, now time.Duration) Reason {
	u := p.uses.touch(hash, now)
	idle := p.idleGap(u, from)
	u.age(idle, now)
	usedWithin := func(d time.Duration) bool { return p.reads.within(hash, d, now) || u.rivalWroteWithin(from, d, now) }

	// A region that asks twice, with nobody else in between, has the user.
	repeated := u.askedAt.within(idleTime, now)
	sinceAsked := u.askedAt.age(now)
	if repeated && (u.reader != from || usedWithin(sinceAsked)) {
		u.sharedAt = at(now)
	}
	u.reader, u.askedAt = from, at(now)

	switch {
	case u.sharedAt.within(idleTime, now) || u.moves >= quickMoves:
		return Stay
	case u.rivalWroteWithin(from, idle, now) || u.switchedAt.within(idle, now):
		// Reads take a partition from its writer only to undo a trip: its user was
		// reading here, and now reads where the trip began.
		if !repeated || !u.guest || u.origin != from || !p.reads.within(hash, sinceAsked+streakTime, now) {
			return Stay
		}
	case !repeated && p.reads.within(hash, idleTime, now):
		return Stay
	}
	if !p.budget.spend(from, repeated, now) {
		return Stay
	}
	return u.reason()
}

// Write notes a write to a partition that is homed here, and says whether the
// partition should move to the writer.
func (p *Policy) Write(hash uint64, from topology.Region, now time.Duration) Reason {
	p.budget.writes++
	u := p.uses.touch(hash, now)
	idle := p.idleGap(u, from)
	u.age(idle, now)
	u.noteWrite(from, idle, now)
	if from == p.home {
		u.homeWroteAt = at(now)
		return Stay
	}
	// One user cannot have sent this while a write at home was still unconfirmed.
	overlaps := u.homeWroteAt.within(p.transit(from)+p.confirmation(p.home)/2, now)
	switch {
	case !Worthwhile(p.cluster, p.home, from):
		return Stay
	case u.moves < quickMoves && !overlaps:
		return u.reason()
	case u.streak >= streakWrites && !u.switchedAt.within(streakTime, now), u.leader == from && u.lead >= winningLead:
		return Contested
	}
	return Stay
}

// idleGap returns how long the home hears nothing, if a user is idle for idleTime
// between the reply to the partition's last write and a request from a region.
func (p *Policy) idleGap(u *use, from topology.Region) time.Duration {
	return p.confirmation(u.writer) + idleTime + p.transit(from)
}

func (p *Policy) transit(from topology.Region) time.Duration { return p.cluster.RTT[from][p.home] / 2 }

// confirmation returns the time from ordering a region's write to its reply there.
func (p *Policy) confirmation(writer topology.Region) time.Duration {
	if writer == p.home {
		return p.partnerRTT
	}
	return p.transit(writer)
}
