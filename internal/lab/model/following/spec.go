// Package following models a handoff in one lane, and the entry in another that follows it, while
// leaders change and any regions lose their data.
//
// A recovery is one step here, in which every cell adopts each lane's best log. Package recovery has the rest.
package following

import (
	"fmt"

	"github.com/homestead-db/homestead/internal/lab/model"
)

// Rules are the protocol's safeguards.
type Rules struct {
	// HoldFirst has a cell accept an entry only once it holds the handoff that it follows.
	HoldFirst bool
	// ProvesFinal has it then record that the handoff is final.
	ProvesFinal bool
}

// Current are the rules that the code follows.
var Current = Rules{HoldFirst: true, ProvesFinal: true}

// A Budget bounds a run. Entries travel, and leaders change, at any time.
type Budget struct {
	// Regions is 3 or 4. Losses each empty any of them at once.
	Regions, Losses uint8
}

// The claims.
const (
	InOrder = "an entry is applied only after its handoff"
	NoWait  = "a new leader can apply all that its cell has recorded as final"
	NoHang  = "every cell can apply every entry"
)

// The lanes, each owned by the region of the same number.
const former, next = 0, 1

// An entry is what a log has at the one position that is modelled.
type entry uint8

const (
	none entry = iota
	handoff
	follower
	unrelated // in the place of a handoff that was lost
)

type log struct {
	entry entry
	// known says that the leader takes it to be final, and recorded that the cell's log does.
	known, recorded, applied bool
}

type cell [2]log

type state struct {
	cells      [4]cell
	left       Budget
	written    [2]bool
	disordered bool
}

func (s state) String() string { return fmt.Sprint(s.cells[:s.left.Regions]) }

func (s *state) holders(id int) (n int, e entry) {
	for _, c := range s.cells {
		if c[id].entry != none {
			n, e = n+1, c[id].entry
		}
	}
	return n, e
}

// Spec returns the model, which starts before the handoff.
func Spec(rules Rules, budget Budget) model.Spec[state] {
	every := func(holds func(*state, cell) bool) func(*state) bool {
		return func(s *state) bool {
			for _, c := range s.cells[:s.left.Regions] {
				if !holds(s, c) {
					return false
				}
			}
			return true
		}
	}
	return model.Spec[state]{
		Initial: state{left: budget},
		Next:    func(s state, steps *model.Steps[state]) { step{rules, s, steps}.all() },
		Invariants: []model.Predicate[state]{
			{Name: InOrder, Holds: func(s *state) bool { return !s.disordered }},
			{Name: NoWait, Holds: every(func(_ *state, c cell) bool { return !c[next].recorded || c[former].recorded })},
		},
		Prospects: []model.Prospect[state]{{
			Name: NoHang,
			Suppose: func(s state) []state {
				s.left.Losses = 0
				return []state{s}
			},
			Goal: every(func(s *state, c cell) bool { n, _ := s.holders(next); return n == 0 || c[next].applied }),
		}},
		Witnesses: []model.Predicate[state]{
			{Name: "a handoff that was followed is lost", Holds: func(s *state) bool {
				_, e := s.holders(former)
				return s.written[next] && e == unrelated
			}},
		},
	}
}
