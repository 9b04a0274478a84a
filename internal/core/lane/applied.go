package lane

import "slices"

// Keeps reports whether the entry at a position is still in memory, or in the cell's log.
func (l *Log) Keeps(position Position) bool { return position >= l.first() }

// Archived returns the first sources of the applied entries after some positions, for those
// that are not in memory. The logs must keep them.
func (s *State) Archived(after Vector, most int) (sources []Source) {
	for id := range s.Logs {
		if log := &s.Logs[id]; after[id] < log.Applied && log.cached(after[id]+1) == nil {
			cold := log.sourcesFrom(after[id] + 1)
			sources = append(sources, cold[:min(len(cold)-len(log.recent), most)]...)
		}
	}
	slices.Sort(sources)
	sources = slices.Compact(sources)
	return sources[:min(len(sources), most)]
}

// AppliedFrom returns a run of a lane's applied entries from a position on, if the first is in
// memory or in the archive, which may be nil. The run is valid until the state changes.
func (s *State) AppliedFrom(id ID, position Position, archive Archive) (run []Entry) {
	log := &s.Logs[id]
	switch {
	case position > log.Applied || !log.Keeps(position):
		return nil
	case log.cached(position) != nil:
		run = log.recent[len(log.recent)-1-int(log.last-position):]
	case archive != nil:
		run = log.unarchive(id, position, archive)
	}
	for i := range run { // the rest of an old batch may have been replaced
		if run[i].Position > log.Applied || !log.Holds(run[i].Point) {
			return run[:i]
		}
	}
	return run
}
