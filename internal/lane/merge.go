package lane

import (
	"github.com/homestead-db/homestead/internal/topology"
	"github.com/homestead-db/homestead/internal/wire"
)

// Disks can lose the entries that retention keeps, and yet keep the data that those made.
// Two cells may then each be ahead in a lane that neither can send, so that no copy of one
// could replace the other. One of them merges: it loads just the partitions in which the
// other is ahead. Only the lower region does, so that no two spoil each other as sources.
// One that has begun is no source any more, and may go on with any region.

// Merge is the record that a cell which has applied Own begins to merge with one that has
// applied Source. There is no way back from it.
type Merge struct{ Own, Source Vector }

// Code implements wire.Value.
func (m *Merge) Code(c *wire.Codec) {
	m.Own.Code(c)
	m.Source.Code(c)
}

// Floor returns how far another source must have applied each lane, to send every partition
// that this merge may have deleted. It has to be ahead in the same lanes, but not by as much.
func (m *Merge) Floor() (v Vector) {
	for id := range v {
		v[id] = min(m.Source[id], m.Own[id]+1)
	}
	return v
}

// Level is the record that has every replica of a loading cell apply as much as its leader,
// which learns what is final ahead of them.
type Level struct{ Applied Vector }

// Code implements wire.Value.
func (l *Level) Code(c *wire.Codec) { l.Applied.Code(c) }

// Frozen returns how far a cell that waits for a copy has applied each lane, if its data
// is still whole. It waits for a Level, since a merge depends on later leaders having as much.
func (s *State) Frozen() (v Vector) {
	if s.Loading && !s.Erased && s.level == s.Applied() {
		v = s.level
	}
	return v
}

// Merging reports whether the data is partly the cell's own, and partly erased.
func (s *State) Merging() bool { return s.merging != Vector{} }

// Erase notes that none of the data is the cell's own any more.
func (s *State) Erase() { s.Erased, s.merging = true, Vector{} }

// NextUpTo is Next for the entries that a loading cell's leader had applied, and this replica has not.
func (s *State) NextUpTo(applied Vector) (ID, Entry, bool) {
	for id := range s.Logs {
		s.Logs[id].finalize(s.Logs[id].PointAt(applied[id]))
	}
	return s.next(applied, 0)
}

// MergeSource returns a cell that this one could merge with, if there is any. It must
// have some entry that is gone. One that is only a little ahead may be the other holder of
// this cell's writes, and would be the only one while they were deleted here.
func (e *Envoy) MergeSource(needs Vector) (source topology.Region, m *Merge) {
	own, now := e.state.Applied(), e.env.Now()
	if e.state.Erased && !e.state.Merging() {
		return 0, nil
	}
	for _, p := range e.peers {
		frozen := p.beacon.Frozen
		suits := frozen.Covers(&e.state.merging)
		if !e.state.Merging() {
			suits = p.region > e.self && fillsGap(frozen, own, needs)
		}
		if suits && p.live(now) {
			return p.region, &Merge{own, frozen}
		}
	}
	return 0, nil
}

// fillsGap reports whether a copy meets a cell's needs in some lane where its own data does not.
func fillsGap(frozen, own, needs Vector) bool {
	for id, need := range needs {
		if own[id] < need && need <= frozen[id] {
			return true
		}
	}
	return false
}
