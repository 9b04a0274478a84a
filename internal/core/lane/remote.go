package lane

import (
	"math"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A damaged leader that can commit nothing is rebuilt from another region: see package receiver's remote.go.
// It has no replicator, and so hears no other cell. Its source vouches for the history of the copy instead.

// MayRebuild reports whether the cell may be such a source for a region. Every third one must heed it, as any
// may know that its history was given up.
func (e *Replicator) MayRebuild(region topology.Region) bool {
	now := e.env.Now()
	objects := func(p *peer) bool { return p.region != region && !p.inTouch(now) }
	return e.present(region) && e.Joined() && !e.superseded && !e.WasDeclaredLost() && e.state.rollback >= e.rollback &&
		!slices.ContainsFunc(e.counted, objects)
}

// SummaryWithLineages is Summary, with what Accepts needs.
func (s *State) SummaryWithLineages() *State {
	summary := s.Summary()
	summary.lineages, summary.rollback = slices.Clone(s.lineages), s.rollback
	return summary
}

// Accepts reports whether a copy with such a summary is of the replica's own history.
func (s *State) Accepts(summary *State) bool {
	from := summary.Region
	if !summary.lineages[from].covers(s.lineages[from]) || summary.rollback < s.rollback ||
		summary.lineages[s.Region].Losses > s.lineages[s.Region].Losses {
		return false
	}
	return s.LeadsTo(summary)
}

// LeadsTo reports whether a copy would cost the lanes only entries that it has overruled.
func (s *State) LeadsTo(summary *State) bool {
	for id := range s.Logs {
		if log, copied := &s.Logs[id], summary.Logs[id].Last(); !log.Holds(copied) && copied.Before(log.Last()) {
			return false
		}
	}
	return !s.Tear.Torn && s.Agrees(summary) == nil
}

// Replayable returns the positions after which the replica could apply its entries again. Cells in doubt
// take nothing as final, so it may be that none has applied as much as it has.
func (s *State) Replayable() (after Vector) {
	for id := range s.Logs {
		log := &s.Logs[id]
		after[id] = max(log.first()-1, log.Applied-min(log.Applied, readBackEntries))
	}
	return after
}

// SourcesBeyond returns, in order, where the entries lie that a summary lacks, and that are not in memory.
func (s *State) SourcesBeyond(summary *State) (sources []Source) {
	for id := range s.Logs {
		if log, next := &s.Logs[id], summary.Logs[id].last+1; log.first() <= next && next <= log.Applied && log.cached(next) == nil {
			sources = append(sources, log.sourcesFrom(next)...)
		}
	}
	slices.Sort(sources)
	return slices.Compact(sources)
}

// ContinueFrom is Continue for a summary that may have applied less. It reports whether it had all the entries in between.
func (s *State) ContinueFrom(archive Archive, summary *State) bool {
	s.Continue(summary)
	for id := range s.Logs {
		log, loaded := &s.Logs[id], &summary.Logs[id]
		if loaded.Applied >= log.Applied {
			continue
		}
		if loaded.last+1 >= log.first() {
			loaded.extend(log.read(ID(id), loaded.last, log.last, math.MaxInt, archive), 0)
		}
		if loaded.last < log.last {
			return false
		}
	}
	return true
}

// Stake is the replicator's, for a replica that is in doubt in some generation.
func (s *State) Stake(summary *State, in Generation) {
	lineage := s.lineages[s.Region]
	lineage.RecoveryGeneration = in
	summary.claim = LoadedEnds{Lineage: lineage, Ends: make([]Point, len(s.Logs))}
}
