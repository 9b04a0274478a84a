package returning

import (
	"slices"

	"github.com/homestead-db/homestead/internal/lab/model"
)

// A step works on its own copy of a state.
type step struct {
	Rules
	state
	steps *model.Steps[state]
}

func (s step) add(format string, args ...any) { s.steps.Add(&s.state, format, args...) }

func (s *step) regions() name { return name(s.left.Regions) }

func (s step) all() {
	for r := range s.regions() {
		s.restart(r)
		s.reboot(r)
		s.move(r)
		s.goBack(r)
		s.empty(r)
		s.recover(r)
		s.hearOldBeacon(r)
		for other := range s.regions() {
			s.hear(r, other)
			s.hearAllBut(r, other)
		}
	}
}

func (s step) restart(r name) {
	s.cells[r].mode = max(s.cells[r].mode, resumed)
	s.add("%v restarts", r)
}

// reboot also stands for word of a later recovery, which puts the cell in doubt just the same.
func (s step) reboot(r name) {
	s.cells[r].mode = inDoubt
	s.add("%v reboots", r)
}

func (s step) move(r name) {
	if c := &s.cells[r]; r < name(s.left.Movers) {
		c.left, c.moved, c.mode = site{c.knows, max(c.mode, resumed), c.empty}, true, inDoubt
		s.add("%v moves to other machines, with copies", r)
	}
}

func (s step) goBack(r name) {
	if c := &s.cells[r]; c.moved {
		c.site, c.left = c.left, site{c.knows, max(c.mode, resumed), c.empty}
		s.add("%v returns to the machines and folders that it left", r)
	}
}

func (s step) empty(r name) {
	if r >= name(s.left.Movers) && s.left.Losses > 0 {
		s.left.Losses--
		s.cells[r].site = site{mode: inDoubt, empty: true}
		s.add("%v is emptied", r)
	}
}

// recover has every region record all that any knows of the others.
func (s step) recover(r name) {
	if s.cells[r].mode != inDoubt || s.left.Recoveries == 0 || s.Wary && s.waitsForFolders() {
		return
	}
	s.left.Recoveries--
	s.latest[r]++
	var known recoveries
	for _, c := range s.cells {
		known.merge(c.knows)
	}
	known[r] = s.latest[r]
	for other := range s.regions() {
		c := &s.cells[other]
		if c.knows[other] < known[other] {
			c.mode = inDoubt
		}
		c.learn(other, known)
	}
	s.cells[r].site = site{knows: known}
	s.add("%v recovers", r)
}

// waitsForFolders reports whether an emptied cell may have had the only record that the others have moved.
func (s *step) waitsForFolders() bool {
	cells := s.cells[:s.regions()]
	return slices.ContainsFunc(cells, func(c cell) bool { return c.empty }) && !slices.ContainsFunc(cells, func(c cell) bool { return c.mode == endorsed })
}

// learn takes in the other regions' recoveries.
func (c *cell) learn(self name, known recoveries) {
	known[self] = 0
	c.knows.merge(known)
}

// admit reports whether neither of two cells knows the other to be superseded. One that is in doubt speaks from a new generation.
func (s *step) admit(a, b name) bool {
	current := func(a, b name) bool { return s.cells[a].mode == inDoubt || s.cells[a].knows[a] >= s.cells[b].knows[a] }
	return a != b && current(a, b) && current(b, a)
}

// answers has a cell that has resumed take another's beacon, and reports whether that counts.
func (s *step) answers(r, other name) bool {
	if s.cells[r].mode != resumed || !s.admit(r, other) || s.Sure && s.cells[other].mode == inDoubt {
		return false
	}
	if s.Told {
		s.cells[r].learn(r, s.cells[other].knows)
	}
	return true
}

func (s step) hear(r, other name) {
	if s.answers(r, other) {
		if s.cells[other].mode != resumed {
			s.cells[r].mode = endorsed
		}
		s.add("%v hears %v", r, other)
	}
}

func (s *step) allAnswer(r, silent name) bool {
	for other := range s.regions() {
		if other != r && (other != silent || s.Unanimous) && !s.answers(r, other) {
			return false
		}
	}
	return s.cells[r].mode == resumed
}

func (s step) hearAllBut(r, silent name) {
	if s.allAnswer(r, silent) {
		s.cells[r].mode = endorsed
		s.add("%v hears all but %v", r, silent)
	}
}

func (s step) hearOldBeacon(r name) {
	if !s.Echoed && s.cells[r].mode == resumed {
		s.cells[r].mode = endorsed
		s.add("%v gets a beacon that was sent before the run began", r)
	}
}

func (s step) heedsOld() bool {
	for a := range s.regions() {
		for b := range s.regions() {
			modes := [...]mode{s.cells[a].mode, s.cells[b].mode}
			if s.old(a) && s.admit(a, b) && max(modes[0], modes[1]) != inDoubt && (!s.Endorsed || min(modes[0], modes[1]) == endorsed) {
				return true
			}
		}
	}
	return false
}

// outlivesOneRegion restarts the first of some cells that serve, and has it hear only the second.
func (s step) outlivesOneRegion() bool {
	for r := range s.regions() {
		if s.cells[r].mode != endorsed || s.old(r) {
			return true
		}
	}
	s.cells[0].mode = resumed
	return s.answers(0, 1)
}
