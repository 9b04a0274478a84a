package renewing

import (
	"math/bits"

	"github.com/homestead-db/homestead/internal/lab/model"
)

// A step works on its own copy of a state.
type step struct {
	Rules
	state
	steps *model.Steps[state]
}

func (s step) add(format string, args ...any) { s.steps.Add(&s.state, format, args...) }

func (s step) all() {
	if s.lost {
		return
	}
	for swapped := range s.everyone() + 1 {
		if s.left.Blackouts > 0 || s.confirmed > 0 {
			s.blackout(swapped)
		}
	}
	for r := range s.left.Regions {
		s.catchUp(r)
		s.lag(r)
		for other := range r {
			s.write(other, r)
		}
		for swapped := range set(1 << size) {
			s.restart(r, swapped<<(r*size))
		}
	}
}

func (s *step) everyone() set { return 1<<(s.left.Regions*size) - 1 }

// serving returns the members that keep up.
func (s *step) serving() set {
	all := s.everyone()
	for r, laggard := range s.laggards {
		if laggard != nobody {
			all &^= 1 << (r*size + int(laggard))
		}
	}
	return all
}

func (s *step) swap(some set) {
	for i := range s.left.Regions * size {
		if m := &s.members[i]; some.has(i) {
			m.folder, m.shelf, m.second = m.shelf, m.folder, !m.second
		}
	}
}

// pooled returns all that some members' folders have.
func (s *step) pooled(some set) (all folder) {
	for i := range s.left.Regions * size {
		if m := &s.members[i]; some.has(i) {
			all.writes, all.stint = max(all.writes, m.writes), max(all.stint, m.stint)
			for j, generation := range m.renewals {
				all.renewals[j] = max(all.renewals[j], generation)
			}
		}
	}
	return all
}

func (s *step) forgotten(known *folder) (some set) {
	for i := range s.left.Regions * size {
		if m := &s.members[i]; m.forgot || m.stint < known.renewals[i] {
			some |= 1 << i
		}
	}
	return some
}

// waits judges cells that are all in doubt.
func (s *step) waits(forgotten set) bool {
	cells, suspect := 0, false
	for r := range s.left.Regions {
		if bits.OnesCount16(uint16(forgotten&cell(r))) >= 2 {
			cells++
			continue
		}
		for i := r * size; i < (r+1)*size; i++ {
			suspect = suspect || s.Hidden && (s.Unknown || forgotten.has(i))
		}
	}
	return cells >= 2 || cells == 1 && s.left.Regions == 2 && suspect
}

// waitsForOneRegion empties the last cell, if every member has kept up.
func (s step) waitsForOneRegion() bool {
	if s.lost || s.serving() != s.everyone() || s.left.Regions == 2 {
		return false
	}
	for i := range uint8(size) {
		s.members[(s.left.Regions-1)*size+i].folder = folder{forgot: true}
	}
	known := s.pooled(s.everyone())
	return s.waits(s.forgotten(&known))
}

// renew adds those of a cell's founders that have forgotten, or that no other could tell that of.
func (s *step) renew(known *folder, founders, forgotten set) {
	for i := range s.left.Regions * size {
		if founders.has(i) && (forgotten.has(i) || founders&^forgotten&^(1<<i) == 0) {
			known.renewals[i] = s.generation
		}
	}
}

func (s *step) regain(i uint8, from folder) { s.members[i].folder = from }

// blackout has all cells recover together. Each may lose a member once it has formed.
func (s step) blackout(swapped set) {
	s.swap(swapped)
	known := s.pooled(s.everyone())
	forgotten := s.forgotten(&known)
	switch {
	case s.waits(forgotten):
	case known.writes < s.confirmed:
		s.lost = true
		s.add("all reboot, %v on their other folders, and recover without a write", swapped)
	case s.left.Blackouts > 0:
		s.left.Blackouts--
		s.generation++
		known.stint = s.generation
		for r := range s.left.Regions {
			s.renew(&known, cell(r), forgotten)
		}
		s.recoverFrom(0, known, swapped)
	}
}

func (s step) recoverFrom(r uint8, known folder, swapped set) {
	if r == s.left.Regions {
		s.add("all reboot, %v on their other folders, and %v commit a recovery", swapped, s.serving())
		return
	}
	// To catch up at once is the same as never to have lagged.
	for laggard := range uint8(size) {
		s := s
		s.laggards[r] = laggard
		for i := r * size; i < (r+1)*size; i++ {
			if i%size != laggard {
				s.regain(i, known)
			} else if s.Shared {
				copy(s.members[i].renewals[r*size:][:size], known.renewals[r*size:])
			}
		}
		s.recoverFrom(r+1, known, swapped)
	}
}

// restart has one cell recover from the others, without its laggard.
func (s step) restart(r uint8, swapped set) {
	serving := s.serving()
	if s.left.Restarts == 0 || swapped&^serving != 0 {
		return
	}
	s.left.Restarts--
	s.generation++
	s.swap(swapped)
	known := s.pooled(serving)
	s.renew(&known, serving&cell(r), s.forgotten(&known))
	known.stint = s.generation
	for i := range s.left.Regions * size {
		if serving.has(i) && cell(r).has(i) {
			s.regain(i, known)
		} else if serving.has(i) {
			s.members[i].renewals, s.members[i].writes = known.renewals, known.writes
		}
	}
	s.add("%v reboot, %v on their other folders, and recover", serving&cell(r), swapped)
}

func (s step) lag(r uint8) {
	for laggard := uint8(0); laggard < size && s.laggards[r] == nobody; laggard++ {
		s := s
		s.laggards[r] = laggard
		s.add("%v goes down", set(1)<<(r*size+laggard))
	}
}

func (s step) catchUp(r uint8) {
	if laggard := s.laggards[r]; laggard != nobody {
		s.regain(r*size+laggard, s.pooled(s.serving()&cell(r)))
		s.laggards[r] = nobody
		s.add("%v catches up", set(1)<<(r*size+laggard))
	}
}

func (s step) write(home, partner uint8) {
	if s.left.Writes == 0 || s.laggards[home] == nobody || s.laggards[partner] == nobody {
		return
	}
	s.left.Writes--
	s.confirmed++
	holders := s.serving() & (cell(home) | cell(partner))
	for i := range s.left.Regions * size {
		if holders.has(i) {
			s.members[i].writes = s.confirmed
		}
	}
	s.add("%v confirm a write", holders)
}
