package model

import (
	"slices"
	"testing"
)

// jugs hold up to 3 and 5 litres, and can be filled, emptied or poured into each other.
type jugs [2]int

func pouring() Spec[jugs] {
	capacity := jugs{3, 5}
	return Spec[jugs]{Next: func(s jugs, steps *Steps[jugs]) {
		for i := range s {
			filled, emptied, poured := s, s, s
			filled[i], emptied[i] = capacity[i], 0
			litres := min(s[i], capacity[1-i]-s[1-i])
			poured[i], poured[1-i] = s[i]-litres, s[1-i]+litres
			steps.Add(&filled, "fill %d", capacity[i])
			steps.Add(&emptied, "empty %d", capacity[i])
			steps.Add(&poured, "pour %d", capacity[i])
		}
	}}
}

func TestEveryStateIsVisitedOnce(t *testing.T) {
	spec := pouring()
	spec.Witnesses = []Predicate[jugs]{
		{"four litres", func(s *jugs) bool { return s[1] == 4 }},
		{"neither is full or empty", func(s *jugs) bool { return s[0]%3 != 0 && s[1]%5 != 0 }},
	}
	if r := Check(spec); r.States != 16 || r.Violation != nil || !slices.Equal(r.Witnessed, []string{"four litres"}) {
		t.Errorf("got %+v", r)
	}
}

func TestAViolationComesWithTheShortestRun(t *testing.T) {
	spec := pouring()
	spec.Invariants = []Predicate[jugs]{{"no jug has four litres", func(s *jugs) bool { return s[1] != 4 }}}
	want := []string{"fill 5", "pour 5", "empty 3", "pour 5", "fill 5", "pour 5"}
	if v := Check(spec).Violation; v == nil || !slices.Equal(v.Steps, want) || v.States[len(want)] != "[3 4]" {
		t.Errorf("got %v", v)
	}
}

// counters is two that each count to 40, and are alike but for their names.
func counters() Spec[[2]int] {
	return Spec[[2]int]{
		Next: func(s [2]int, steps *Steps[[2]int]) {
			for i := range s {
				if next := s; s[i] < 40 {
					next[i]++
					steps.Add(&next, "%d", i)
				}
			}
		},
		Canonical: func(s [2]int) [2]int { return [2]int{min(s[0], s[1]), max(s[0], s[1])} },
	}
}

func TestSymmetricStatesCountOnceAndKeepTheirNamesInATrace(t *testing.T) {
	spec := counters()
	if r := Check(spec); r.States != 41*42/2 {
		t.Errorf("visited %d states", r.States)
	}
	spec.Invariants = []Predicate[[2]int]{{"both are below 3", func(s *[2]int) bool { return max(s[0], s[1]) < 3 }}}
	if v := Check(spec).Violation; v == nil || !slices.Equal(v.Steps, []string{"0", "0", "0"}) || v.States[3] != "[3 0]" {
		t.Errorf("got %v", v)
	}
}

func TestAProspectFailsWhereItsGoalGoesOutOfReach(t *testing.T) {
	spec := counters()
	spec.Prospects = []Prospect[[2]int]{{
		Name:    "both can be 7",
		Suppose: func(s [2]int) [][2]int { return [][2]int{s} },
		Goal:    func(s *[2]int) bool { return *s == [2]int{7, 7} },
	}}
	if v := Check(spec).Violation; v == nil || len(v.Steps) != 8 {
		t.Errorf("got %v", v)
	}
}

func TestAProspectIsFoundAmongCycles(t *testing.T) {
	spec := pouring()
	spec.Prospects = []Prospect[jugs]{{
		Name:    "four litres can be measured",
		Suppose: func(s jugs) []jugs { return []jugs{s} },
		Goal:    func(s *jugs) bool { return s[1] == 4 },
	}}
	if v := Check(spec).Violation; v != nil {
		t.Error(v)
	}
}
