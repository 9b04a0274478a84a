package rejoining

import (
	"slices"

	"github.com/homestead-db/homestead/internal/lab/model"
)

var witnesses = []model.Predicate[state]{
	{Name: "a write outlives an intact formation", Holds: outlives(intact)},
	{Name: "a write outlives an order to vouch", Holds: outlives(vouched)},
	{Name: "a write outlives a declaration", Holds: outlives(excuse)},
	{Name: "a recovery brings a write back", Holds: func(s *state) bool {
		e := s.tree[s.committed]
		return e.kind == recovered && e.facts != s.tree[e.parent].facts
	}},
	{Name: "a cell waits while only an absent member has a write", Holds: func(s *state) bool {
		return !s.testifies && !s.tree[s.committed].facts.include(s.held)
	}},
	{Name: "a cell in doubt makes a promise", Holds: func(s *state) bool {
		return s.testifies && s.tree.inDoubt(s.committed) && s.tree[s.committed].kind == write
	}},
	{Name: "a later root has a lower generation", Holds: func(s *state) bool {
		e := s.tree[s.committed]
		return some(s, func(m member) bool {
			return s.tree[m.log].root < e.root && s.tree[s.tree[m.log].standing].term.generation > e.term.generation
		})
	}},
	{Name: "a member votes as if it held a floor", Holds: func(s *state) bool {
		return some(s, func(m member) bool { return m.inRaft() && !s.sure(&m) && m.term.election > 1 })
	}},
	{Name: "a leader must get past a forgotten generation", Holds: func(s *state) bool {
		return some(s, func(m member) bool { return m.above > m.term.generation })
	}},
	{Name: "a formation is overtaken by a commit", Holds: func(s *state) bool {
		return some(s, func(m member) bool {
			return m.invitations[0].generation != 0 && s.tree[s.committed].term.generation == m.invitations[0].generation
		})
	}},
	{Name: "an answer outlives the member that gave it", Holds: func(s *state) bool {
		return some(s, func(m member) bool { return m.said[0].outlived || m.said[1].outlived })
	}},
	{Name: "an outranked member keeps its data in a generation that has a leader", Holds: func(s *state) bool {
		return some(s, func(m member) bool {
			return m.outranked && m.applied != 0 && some(s, func(l member) bool { return l.role >= leader && l.term.generation == m.term.generation })
		})
	}},
	{Name: "a member has applied an entry that was never committed", Holds: func(s *state) bool {
		return some(s, func(m member) bool { return m.applied != 0 && !s.tree[m.applied].committed })
	}},
	{Name: "two members stage a copy at once", Holds: func(s *state) bool {
		return slices.ContainsFunc(everyone[:], func(i id) bool {
			return s.members[i.others()[0]].copy.staged && s.members[i.others()[1]].copy.staged
		})
	}},
	{Name: "a member takes a forfeit", Holds: func(s *state) bool { return some(s, func(m member) bool { return m.copy.forfeit }) }},
}

func some(s *state, holds func(member) bool) bool { return slices.ContainsFunc(s.members[:], holds) }

// outlives reports whether a verdict is committed on top of a confirmed write.
func outlives(verdict kind) func(*state) bool {
	return func(s *state) bool {
		e := s.tree[s.committed]
		return e.kind == verdict && s.tree[e.parent].facts&s.held != 0
	}
}
