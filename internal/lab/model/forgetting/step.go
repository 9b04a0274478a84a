package forgetting

import "github.com/homestead-db/homestead/internal/lab/model"

// A step works on its own copy of a state.
type step struct {
	Rules
	state
	steps *model.Steps[state]
}

func (s step) add(format string, args ...any) { s.steps.Add(&s.state, format, args...) }

func (s step) all() {
	for i := range name(size) {
		s.restart(i)
		s.copy(i)
		s.halve(i)
		s.replace(i)
		s.rejoin(i)
		s.catchUp(i)
		s.writeWithout(i)
		s.formWithout(i)
		s.recoverWithout(i)
		for j := range name(size) {
			s.record(i, j)
		}
	}
	s.formWithout(size)
}

func (s *step) stop(i name) {
	s.members[i].role, s.members[i].floor, s.members[i].down = rejoining, log{}, false
	s.members[i].excusable = s.members[i].excusable && !s.Promptly
}

func (s step) restart(i name) {
	down := s.members[i].down
	s.stop(i)
	if s := s; down {
		s.add("%v gets its part back", i)
	} else if s.left.Reboots > 0 {
		s.left.Reboots--
		s.add("%v reboots", i)
	}
	if m := &s.members[i]; s.left.Swaps > 0 {
		s.left.Swaps--
		s.swapped |= 1 << i
		m.folder, m.shelf = m.shelf, m.folder
		if m.shelf.copied && !s.left.Rosters {
			m.shelf = folder{forgot: true, standIn: true}
		}
		if m.superseded || m.foreign && s.Placed {
			m.forgot, m.stint, m.superseded, m.foreign = true, stint{}, false, false
		}
		s.add("%v starts on its other folder", i)
	}
}

// hear has a member take in the others' sightings.
func (s *step) hear(i, absent name) {
	for j, other := range s.members {
		for k, seen := range other.sightings {
			if own := &s.members[i].sightings[k]; name(j) != absent {
				*own = higher(*own, seen)
			}
		}
	}
}

// record has one member answer another's greeting.
func (s step) record(i, j name) {
	if s.members[i].down || s.members[j].down {
		return
	}
	if m, seen := s.members[i], &s.members[j].sightings[i]; s.Stints && i != j && m.role == rejoining && m.stint.count > 0 && seen.before(m.stint) {
		*seen = m.stint
		s.add("%v records %v's folder", j, i)
	}
}

func (s step) rejoin(i name) {
	m := &s.members[i]
	led := s.count(serving)+s.count(joined) == size-1 && s.count(serving) > 0 && s.best(serving).writes == s.acknowledged
	if m.role != rejoining || m.down || !led && s.count(serving) < size-1 {
		return
	}
	s.hear(i, size)
	s.replaced = s.replaced || m.standIn
	last, recovery := m.sightings[i], s.best().recovery
	if copied := s.CopyJoins && m.copied; copied || s.Stints && (m.stint.before(last) || m.stint.generation < recovery && (s.Missed || m.forgot)) {
		if copied {
			last = higher(last, m.stint)
		}
		if m.excusable = s.Excused && (m.excusable || !m.forgot) && !copied && !m.stint.before(last); m.excusable && s.Former {
			m.missed, m.former = true, m.since()
		}
		m.copied, m.forgot, m.stint = false, true, stint{max(last.generation, recovery), (last.count/2 + 1) * 2}
		if s.Unique && m.standIn {
			m.stint.count++
		}
		s.add("%v takes a stint", i)
		return
	}
	for j, other := range s.members {
		if s.Stints && s.Recorded && name(j) != i && m.forgot && other.sightings[i].before(m.stint) {
			return
		}
	}
	m.forgot, m.excusable = m.forgot && !m.excusable, false
	m.role, m.floor = joined, s.best(serving)
	s.add("%v joins", i)
}

func (s step) catchUp(i name) {
	switch m, best := &s.members[i], s.best(serving); {
	case m.role == founder:
		m.log, m.forgot = s.best(founder), m.forgot && s.Noted
		s.add("%v copies the best of the founders' logs", i)
	case m.role >= joined && best.recovery >= m.floor.recovery && best.writes >= max(m.floor.writes, m.writes):
		s.regain(i, best)
		s.add("%v catches up", i)
	}
}

func (s *step) regain(i name, l log) {
	m := &s.members[i]
	m.log, m.role, m.forgot, m.floor = l, serving, false, log{}
	m.copied, m.shelf.superseded = false, s.Roster && s.left.Rosters
	m.missed, m.former, m.excusable = false, 0, false
	m.stint = higher(higher(m.stint, m.sightings[i]), stint{generation: l.recovery})
}

// writeWithout has two members acknowledge a write, while the third lags.
func (s step) writeWithout(laggard name) {
	if s.left.Writes == 0 {
		return
	}
	for i := range name(size) {
		if m := &s.members[i]; i != laggard {
			if m.role != serving || m.writes != s.acknowledged {
				return
			}
			m.writes++
		}
	}
	s.left.Writes--
	s.acknowledged++
	s.add("all but %v acknowledge a write", laggard)
}

// formWithout puts the cell in doubt.
func (s step) formWithout(absent name) {
	if s.left.Doubts == 0 {
		return
	}
	s.left.Doubts--
	for i := range name(size) {
		m := &s.members[i]
		if m.role, m.floor, s.forgotten[i] = rejoining, (log{}), false; i != absent {
			if m.down {
				return
			}
			s.hear(i, absent)
			m.role, s.forgotten[i] = founder, s.hasForgotten(i, absent)
		}
	}
	if absent == size {
		s.add("the cell forms")
	} else {
		s.add("the cell forms without %v", absent)
	}
}

// recoverWithout has two founders commit a recovery, which brings back every write. Or it gets no further than its second round.
func (s step) recoverWithout(laggard name) {
	if s.left.Recoveries == 0 || s.count(founder) < size-1 || s.count(founder) < size && s.members[laggard].role == founder {
		return
	}
	s.left.Recoveries--
	s.generation++
	for i, m := range s.members {
		if m.role == founder && (s.forgotten[i] || s.CopyFounds && m.copied || s.Unattested && !s.attested(name(i))) && s.Renewals {
			s.renewals[i] = s.generation
			s.share(name(i))
		}
		s.replaced = s.replaced || m.role == founder && m.standIn
	}
	s.add("the other regions record a recovery that never ends")
	for i := range name(size) {
		if m := &s.members[i]; i != laggard {
			s.regain(i, log{s.generation, s.acknowledged})
		} else if m.role == founder {
			m.role, m.floor = joined, log{s.generation, s.acknowledged}
		}
	}
	s.forgotten = [size]bool{}
	s.add("all but %v commit a recovery", laggard)
}

// attested reports whether a member's earlier folders are known to some other founder.
func (s *step) attested(i name) bool {
	for j := range name(size) {
		if j != i && s.members[j].role == founder && !s.forgotten[j] {
			return true
		}
	}
	return false
}

// share has the founders record a renewal.
func (s *step) share(i name) {
	for j := range name(size) {
		if m := &s.members[j]; m.role == founder && s.forgotten[i] && s.Shared {
			m.sightings[i] = higher(m.sightings[i], stint{generation: s.generation})
		} else if j == i && !s.forgotten[i] && s.Spared {
			m.spared = s.generation
		}
	}
}
