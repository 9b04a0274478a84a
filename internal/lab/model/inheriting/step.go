package inheriting

import "github.com/homestead-db/homestead/internal/lab/model"

// A step works on its own copy of a state.
type step struct {
	Rules
	state
	steps *model.Steps[state]
}

const home = 0

func (s step) add(format string, args ...any) { s.steps.Add(&s.state, format, args...) }

func (s step) all() {
	if s.taken {
		return
	}
	for partition := range uint8(partitions) {
		s.write(partition)
	}
	s.commit()
	s.apply()
	s.lapse()
	for cell := range s.cells {
		s.takeOverWithout(cell)
		if cell != home {
			s.ship(cell)
			s.confirm(cell)
		}
	}
	for kept := s.cells[home].last; kept <= s.leader.log.last; kept++ {
		s.elect(kept, false)
		s.elect(kept, true)
	}
}

// write builds on what is applied, and on the leader's own entries.
func (s step) write(partition uint8) {
	l := &s.leader
	early := l.applied < l.opening
	switch {
	case s.left.Writes == 0:
		return
	case early && (!l.early || s.Footprint && l.applied < l.footprint[partition]):
		return
	case !l.leased && (s.Lease || !early):
		return
	}
	e := entry{term: l.term, partition: partition, count: 1}
	for position := uint8(1); position <= l.log.last; position++ {
		if seen := l.log.at(position); (position <= l.applied || position > l.opening) && seen.count != 0 && seen.partition == partition {
			e.count = seen.count + 1
		}
	}
	l.log = l.log.with(e)
	s.left.Writes--
	s.writes[s.left.Writes] = write{e, l.log.last, l.opening, l.applied, early}
	s.unfenced = s.unfenced || s.lapsed
	s.add("the leader orders a write to %c", 'a'+partition)
}

func (s step) commit() {
	if last := s.cells[home].last; last < s.leader.log.last {
		s.cells[home] = s.leader.log.upTo(last + 1)
		s.add("the home commits an entry")
	}
}

// ship sends entries whether or not they are committed, once the opening is.
func (s step) ship(cell int) {
	l := s.leader
	for last := l.opening; last <= l.log.last && l.opening <= s.cells[home].last && !s.lapsed; last++ {
		if s := s; s.cells[cell].before(l.log.upTo(last)) {
			s.cells[cell] = l.log.upTo(last)
			s.add("cell %d commits up to %d", cell, last)
		}
	}
}

func (s step) confirm(cell int) {
	both := min(s.cells[home].last, s.cells[cell].last)
	if e := s.cells[cell].at(both); both > s.final.last && e.term == s.leader.term && e == s.cells[home].at(both) {
		s.final = s.cells[cell].upTo(both)
		s.add("cell %d finds entry %d final", cell, both)
	}
}

// apply brings a lease with the opening, as both take one round trip.
func (s step) apply() {
	if l := &s.leader; l.applied < s.final.last {
		l.applied++
		l.leased = l.leased || l.applied >= l.opening && !s.lapsed
		s.add("the leader applies an entry")
	}
}

// lapse ends a lease's time after the home was cut off.
func (s step) lapse() {
	if !s.lapsed {
		s.lapsed, s.leader.leased = true, false
		s.add("the lease runs out")
	}
}

// elect starts a leader whose log has the old one's up to some position. It may have been handed over to, and yet lack some.
func (s step) elect(kept uint8, handover bool) {
	if s.left.Leaders == 0 {
		return
	}
	old := s.leader
	s.left.Leaders--
	s.cells[home] = old.log.upTo(kept)
	l := leader{term: old.term + 1, opening: kept + 1, applied: old.applied}
	l.log = s.cells[home].with(entry{term: l.term, opens: true})
	if whole := kept == old.log.last || !s.Head; handover && whole {
		l.leased, l.early = old.leased, old.applied >= old.opening || !s.Opened
		for position := max(old.applied, old.opening) + 1; position <= old.log.last; position++ {
			if position <= kept {
				l.footprint[old.log.at(position).partition] = position
			}
		}
	}
	s.leader = l
	s.add("a leader begins behind entry %d (handover: %v)", kept, handover)
}

// takeOverWithout adopts the better log of two cells, and goes on until no position of the home's is left.
func (s step) takeOverWithout(absent int) {
	best := s.cells[(absent+1)%len(s.cells)]
	if other := s.cells[(absent+2)%len(s.cells)]; best.before(other) {
		best = other
	}
	s.taken, s.final = true, best.with(entry{term: takeoverTerm, opens: true})
	for s.final.last < maxEntries {
		s.final = s.final.with(entry{term: takeoverTerm})
	}
	s.add("a takeover goes on without cell %d", absent)
}
