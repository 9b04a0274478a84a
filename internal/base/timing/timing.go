// Package timing has the timeouts that depend on each other, each derived from the one that
// it must outlast. They form a ladder: a cell replaces its leader before other regions
// replace the cell, and they do that before reads go stale and calls run out of time.
//
// Timeouts that only pace one package's retries stay in that package.
package timing

import "time"

// Within a region, a cell's leader holds a lease from its followers.
const (
	Heartbeat = 50 * time.Millisecond
	// LeaderLease runs from when a heartbeat was sent, and outlasts the loss of three more.
	LeaderLease = 5 * Heartbeat
	// Loyalty is how long a follower helps no rival, from when the heartbeat arrived. The
	// difference covers clocks' rates several times over.
	Loyalty = LeaderLease + 3*LeaderLease/25
	// Election is how long a follower hears no heartbeat before it campaigns.
	Election = LeaderLease + Heartbeat
	// Isolation is how long a leader that has lost its lease tries to get it back.
	Isolation = LeaderLease
	// Failover is the longest that a cell lacks a leader for one node's fault: that gives up,
	// and the others may need several tries to elect another.
	Failover = LeaderLease + Isolation + 4*Heartbeat
)

// Between regions, a lane's owner holds a lease from the other cells.
const (
	Beacon = 2 * Heartbeat
	// Suspicion without a letter makes a link suspect, after two beacons are lost.
	Suspicion = 2*Beacon + Beacon/2
	// Silence without a beacon, by any way, is taken as a sign that a cell is down.
	Silence = Suspicion + Beacon
	// LaneLease outlasts a failover, the beacon before it, and the new leader's way to a far region.
	LaneLease = Failover + 3*Beacon
	// Staleness is the oldest that a cell's copy of a lane may be for it to serve reads.
	Staleness = LaneLease + 2*Beacon
)

const (
	// Call is how long a call may take. A write through another region is held for Staleness,
	// and needs its trips too. That leaves room to reply within the 1.8 s that are promised.
	Call = Staleness + 500*time.Millisecond
	// Steady is how long a member or a region keeps up before it is given back what it had. A
	// fault that comes and goes then causes a failover less often than it takes to get over one.
	Steady = 3 * LaneLease
)

// InTurn returns how long a shard's member keeps up before it is given back its lead.
// That holds the shard's calls up for a moment, so the shards of a node take turns.
func InTurn(shard int) time.Duration { return Steady + Spread(shard, 2*Steady) }

// LaneInTurn is the same for a cell and its lane. The turns are closer, as the region's users wait for the last.
func LaneInTurn(shard int) time.Duration { return Steady + Spread(shard, Steady/2) }

// Spread returns a part of a span for each number. Any run of numbers divides the span about evenly.
func Spread(number int, span time.Duration) time.Duration {
	const golden, unit = 40503, 1 << 16
	return span * time.Duration(number*golden%unit) / unit
}

// Shorten returns a span on another machine's clock as one that is no longer on
// this machine's, if their rates are within 3% of each other.
func Shorten(d time.Duration) time.Duration { return d - d/32 }
