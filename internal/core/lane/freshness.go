package lane

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
)

// maxMarks bounds what a cell that is far behind remembers.
const maxMarks = 32

// freshness tracks how recent this cell's applied copy of a lane is.
type freshness struct {
	// asOf is a time such that every write confirmed before it is applied here.
	asOf  time.Duration
	marks []mark
}

// markOf is the owner's word that at some time the lane ended at some point.
type mark struct {
	at   time.Duration
	last Point
}

func (f *freshness) expect(at time.Duration, last Point) {
	if len(f.marks) == maxMarks {
		f.marks = f.marks[:maxMarks-1]
	}
	f.marks = append(f.marks, mark{at, last})
}

// advance passes the marks that the log has reached. A later epoch reaches an
// earlier one's marks, as it starts from all that was confirmed before it.
func (f *freshness) advance(log *Log) {
	applied, waiting := log.PointAt(log.Applied), f.marks[:0]
	for _, m := range f.marks {
		if applied.Before(m.last) {
			waiting = append(waiting, m)
		} else {
			f.asOf = max(f.asOf, m.at)
		}
	}
	f.marks = waiting
}

// FreshUntil returns the time until which the applied copy of a lane may be
// read. That copy includes all that the cell's earlier leaders have shown to callers.
func (e *Replicator) FreshUntil(id ID) time.Duration {
	if asOf := e.lanes[id].fresh.asOf; asOf != 0 && e.active() {
		return asOf + timing.Staleness
	}
	return 0
}

// ClosedEverywhere reports that no cell can serve the slots from one on, without waiting for their copies to get stale.
//
// Each leader has said under its lease that it has applied every lane's close. No lane is fresh for a later one before
// that has applied its close, as both an owner's beacon and a predecessor's Proof name a later entry. A cell that is steady
// has long been its region's only one to be heard.
func (e *Replicator) ClosedEverywhere(from topology.Slot) bool {
	now := e.env.Now()
	closed := func(first topology.Slot) bool { return first != 0 && first <= from }
	settled := e.membership == e.founding || e.membership.Changing() == 0 && e.settled(now) != 0
	return settled && e.steady(now) && e.env.Leads() && closed(e.env.ClosedFrom()) && !slices.ContainsFunc(e.peers, func(p *peer) bool {
		b := &p.beacon
		return !closed(b.ClosedFrom) || !b.Steady || b.Echo.Replicator != e.id || !p.inTouch(now)
	})
}

// HeardOf returns how far each lane goes in this cell's log, or in another's by its
// last beacon.
func (e *Replicator) HeardOf() (ends Vector) {
	for _, t := range e.lanes {
		ends[t.id] = t.log.Last().Position
		for _, p := range e.peers {
			ends[t.id] = max(ends[t.id], p.beacon.Lanes[t.id].Last.Position)
		}
	}
	return ends
}
