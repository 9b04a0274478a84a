package lane

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A history says how far a lane went at each recent tick, oldest first.
type history []mark

func (h *history) note(last Point, now time.Duration) {
	if n := len(*h); n == 0 || now-(*h)[n-1].at >= beaconInterval {
		*h = append((*h)[max(0, n-maxMarks):], mark{now, last})
	}
}

// asOf returns zero for a time before the first mark.
func (h history) asOf(at time.Duration) Position {
	for _, m := range slices.Backward(h) {
		if m.at <= at {
			return m.last.Position
		}
	}
	return 0
}

// allowance is how long a region that keeps up may take to say that it has an entry.
func (p *peer) allowance() time.Duration { return 2*p.rtt + lagAllowance }

// holds returns how far a region has a lane, and how far it would if it kept up with this cell.
func (t *track) holds(p *peer, now time.Duration) (has, due Position) {
	return p.beacon.Lanes[t.id].Last.Position, t.finals.asOf(now - p.allowance())
}

// unproven reports whether an owned lane's tenure is too young to find a region lagging, and that has yet to show that it keeps up.
func (t *track) unproven(p *peer, now time.Duration) bool {
	has, due := t.holds(p, now)
	return has < due && t.tenure.due(p, now) < t.tenure.opening
}

// A Reach says which regions would soon have a handoff.
type Reach uint8

// The new home needs a handoff to write, and each further write of its lane needs a partner that has it.
const (
	// ReachesNoHome means that the new home would not.
	ReachesNoHome Reach = iota
	// ReachesHomes means that the new home would depend on the old, until some third region has caught up.
	ReachesHomes
	// ReachesPartners means that two regions besides the new home would, or all that can confirm writes.
	ReachesPartners
)

// ReachLane is Reach for the owner of a lane. That must be its own region, unless that has been removed.
func (e *Replicator) ReachLane(id, to, from ID, at Position) Reach {
	switch owner, serving := e.Owner(to); {
	case !serving || !e.lanes[to].inhabited || owner != to.Native() && e.present(to.Native()):
		return ReachesNoHome
	case to == id:
		return ReachesPartners
	default:
		return e.Reach(id, owner, from, at)
	}
}

// Reach judges a handoff out of an owned lane. It follows the one that brought the partition, if
// any, at a position of another lane.
func (e *Replicator) Reach(id ID, to topology.Region, from ID, at Position) Reach {
	now, t := e.env.Now(), e.lanes[id]
	partners, laggards := 0, 0
	if to != e.self {
		partners++
	}
	for _, p := range e.peers {
		has, due := e.lanes[from].holds(p, now)
		lags := has < min(at, due) || t.tenure != nil && (t.tenure.lagging(p, now) || t.unproven(p, now))
		switch {
		case p.region == to && lags:
			return ReachesNoHome
		case p.region == to:
		case p.heardAt == 0 && now-e.started < p.allowance(): // a new leader cannot tell yet
			laggards++
		case !p.live(now) || !p.beacon.Able:
		case lags:
			laggards++
		default:
			partners++
		}
	}
	if partners < 2 && laggards > 0 {
		return ReachesHomes
	}
	return ReachesPartners
}
