package recovery

import (
	"slices"

	"github.com/homestead-db/homestead/internal/lab/model"
)

var witnesses = []model.Predicate[state]{
	{Name: "a new owner's entry is confirmed on top of a write", Holds: func(s *state) bool {
		e := s.tree[s.held]
		return e.position > 2 && e.epoch > s.tree[e.parent].epoch
	}},
	{Name: "only an absent member has a confirmed write", Holds: func(s *state) bool {
		return s.tree[s.held].position > 1 && !some(s, func(c cell) bool { return s.tree.holds(c.log, s.held) })
	}},
	{Name: "only folders that are not mounted have a confirmed write", Holds: func(s *state) bool {
		return some(s, func(c cell) bool { return c.shelved }) && !some(s, func(c cell) bool { return s.tree.holds(c.log, s.held) })
	}},
	{Name: "two cells in doubt are in their second rounds at once", Holds: func(s *state) bool {
		first := slices.IndexFunc(s.cells[:], sealsInDoubt)
		return first >= 0 && slices.ContainsFunc(s.cells[first+1:], sealsInDoubt)
	}},
	{Name: "a partial cell fetches from the others", Holds: func(s *state) bool {
		return some(s, func(c cell) bool { return c.status == partial && c.phase == adopting })
	}},
	{Name: "an old disk brings back a write that was never committed", Holds: func(s *state) bool {
		return some(s, func(c cell) bool { return s.tree[c.log].position > 1 && !s.tree[c.log].shipped && !s.tree[c.log].early })
	}},
	{Name: "a write that its owner never committed is adopted and confirmed", Holds: func(s *state) bool {
		e := s.tree[s.tree[s.held].parent]
		return e.early && !e.shipped
	}},
	{Name: "a cell holds an early entry where another is confirmed", Holds: func(s *state) bool {
		return some(s, func(c cell) bool { return s.tree[c.log].early && s.tree.conflict(c.log, s.held) })
	}},
	{Name: "an operator could vouch for a cell in its second round", Holds: func(s *state) bool {
		return some(s, func(c cell) bool { return c.vouchable && sealsInDoubt(c) })
	}},
	{Name: "a write is forfeited", Holds: func(s *state) bool { return s.forfeited }},
	{Name: "a region that was given up erases its data and recovers", Holds: func(s *state) bool {
		for r, c := range s.cells {
			if s.condemned.has(region(r)) && c.status == certain && !c.declared {
				return true
			}
		}
		return false
	}},
}

func some(s *state, holds func(cell) bool) bool { return slices.ContainsFunc(s.cells[:], holds) }

func sealsInDoubt(c cell) bool { return c.status != certain && c.phase == sealing }
