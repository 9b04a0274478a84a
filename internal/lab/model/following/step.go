package following

import "github.com/homestead-db/homestead/internal/lab/model"

// step lists what can happen in one state.
type step struct {
	Rules
	from  state
	steps *model.Steps[state]
}

// offer adds the step that a change makes, if it makes any.
func (x step) offer(change func(*state), format string, args ...any) {
	s := x.from
	if change(&s); s != x.from {
		x.steps.Add(&s, format, args...)
	}
}

func (x step) all() {
	x.write()
	for r := range int(x.from.left.Regions) {
		for id := range x.from.cells[r] {
			x.advance(r, id)
		}
		x.offer(func(s *state) {
			for id := range s.cells[r] {
				l := &s.cells[r][id]
				l.known, l.applied = l.recorded, l.applied && l.recorded
			}
		}, "region %d changes its leader", r)
	}
	for lost := 1; x.from.left.Losses > 0 && lost < 1<<x.from.left.Regions; lost++ {
		x.offer(func(s *state) { x.lose(s, lost) }, "regions %04b are emptied, and recover", lost)
	}
}

func (x step) write() {
	if n, _ := x.from.holders(former); n == 0 {
		x.offer(func(s *state) {
			if s.cells[former][former].entry = unrelated; !s.written[former] {
				s.cells[former][former].entry, s.written[former] = handoff, true
			}
		}, "the first lane gets an entry")
	}
	if l := x.from.cells[next][former]; l.entry == handoff && l.applied && !x.from.written[next] {
		x.offer(func(s *state) {
			s.written[next] = true
			x.accept(&s.cells[next], next, follower)
		}, "the new home writes")
	}
}

func (x step) accept(c *cell, id int, e entry) {
	held := c[former].entry == handoff
	if e == follower && x.HoldFirst && !held {
		return
	}
	if c[id].entry = e; e == follower && x.ProvesFinal && held {
		c[former].known, c[former].recorded = true, true
	}
}

// advance takes a cell's copy of a lane one step on.
func (x step) advance(r, id int) {
	c := x.from.cells[r]
	switch n, e := x.from.holders(id); {
	case c[id].entry == none:
		x.offer(func(s *state) { x.accept(&s.cells[r], id, e) }, "region %d accepts lane %d", r, id)
	case !c[id].known:
		x.offer(func(s *state) { s.cells[r][id].known = n >= 2 }, "region %d learns that lane %d is final", r, id)
	default:
		x.offer(func(s *state) { s.cells[r][id].recorded = true }, "region %d records that lane %d is final", r, id)
		if id == former || c[former].applied {
			x.offer(func(s *state) {
				s.cells[r][id].applied, s.disordered = true, s.disordered || id == next && c[former].entry != handoff
			}, "region %d applies lane %d", r, id)
		}
	}
}

func (x step) lose(s *state, lost int) {
	s.left.Losses--
	for r := range s.cells {
		if lost>>r&1 == 1 {
			s.cells[r] = cell{}
		}
	}
	for id := range s.written {
		_, best := s.holders(id)
		for r := range s.cells {
			if lost>>r&1 == 1 {
				x.accept(&s.cells[r], id, best)
			}
		}
	}
}
