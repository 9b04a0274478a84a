package lane

import (
	"slices"
	"time"
)

// A cell that is behind every log loads a copy of another region's data, which
// must be no older than its own in any lane. After a split into two halves that
// both went on writing, no copy is. So entries that two regions lack are kept
// whatever the logs' budget, and only a region that lags alone has to load.
//
// Two regions may each take the other for the one that lags. If the rest then lose
// their data, again no copy will do. So a cell lets entries go only once it has
// itself caught up, in every lane, with the time at which it found them spread.
// Of any two cells, one then has all that either has let go.

const (
	// spreadInterval is how often a cell records what it no longer has to keep.
	spreadInterval = time.Second
	// confinementTime is how long two regions may make no progress in a lane before
	// they are taken to be out of reach.
	confinementTime = 10 * time.Second
)

// finding is how far the lanes were spread at some time.
type finding struct {
	spread Vector
	at     time.Duration
}

// spread returns how far each lane is known to be final here and in some other regions, but for so many.
func (e *Replicator) spread(others []*peer, exceptions int) (v Vector) {
	finals := make([]Position, 0, len(e.lanes))
	for _, t := range e.lanes {
		finals = append(finals[:0], t.log.Final)
		for _, p := range others {
			finals = append(finals, p.beacon.Lanes[t.id].Final.Position)
		}
		slices.Sort(finals)
		v[t.id] = finals[exceptions]
	}
	return v
}

func (e *Replicator) tickSpread(now time.Duration) {
	if now < e.spreadAt || e.InDoubt() {
		return
	}
	e.spreadAt = now.Truncate(spreadInterval) + spreadInterval
	spread, recorded := e.state.spread, &e.state.spread
	if !slices.ContainsFunc(e.lanes, func(t *track) bool { return t.inhabited && t.fresh.asOf < e.found.at }) {
		spread, e.found = e.found.spread, finding{e.spread(e.counted, 1), now}
	}
	for _, t := range e.lanes {
		if spread[t.id] > recorded[t.id] || recorded[t.id] >= t.log.Applied {
			t.spreadAt = now
		}
	}
	if !recorded.Covers(&spread) {
		e.env.Propose(&RetentionPoint{spread})
	}
}

// Confined reports whether a lane has entries that two regions have long lacked.
func (e *Replicator) Confined(id ID) bool {
	return e.env.Now()-max(e.started, e.lanes[id].spreadAt) > confinementTime
}

// Retained returns the first source that the cell's log must keep for the other
// regions, if any.
func (s *State) Retained() (first Source, found bool) { return s.firstAfter(s.spread) }

// Retains reports whether this replica's log has all that the cell must keep. One that
// began with a copy of the data has not, until the entries before that are spread.
func (s *State) Retains() bool {
	for id := range s.Logs {
		if log := &s.Logs[id]; s.spread[id] < min(log.Applied, log.last-Position(len(log.sources))) {
			return false
		}
	}
	return true
}

// Lacked returns the first source that some region may yet fetch, if any. It is
// worth keeping for as long as there is room.
func (e *Replicator) Lacked() (first Source, found bool) {
	return e.state.firstAfter(e.spread(e.peers, 0))
}

// firstAfter returns the first source of an applied entry beyond some positions.
func (s *State) firstAfter(v Vector) (first Source, found bool) {
	for id := range s.Logs {
		if log := &s.Logs[id]; v[id] >= log.Applied {
			v[id] = log.last
		}
	}
	return s.SourceAfter(v)
}

// SourceAfter returns the first source of any entry beyond some positions.
func (s *State) SourceAfter(v Vector) (first Source, found bool) {
	for id := range s.Logs {
		log := &s.Logs[id]
		if v[id] >= log.last || len(log.sources) == 0 {
			continue
		}
		source := log.sources[max(0, len(log.sources)-int(log.last-v[id]))]
		if !found || source < first {
			first, found = source, true
		}
	}
	return first, found
}
