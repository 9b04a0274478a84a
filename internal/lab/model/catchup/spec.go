// Package catchup models how regions that are behind every log get each other's data: the
// choice of a source for a copy or a merge, and what that leaves if a region is then lost.
//
// A cell is one machine here, of which package copying proves this much. Its data is how far it
// has each of two lanes. All entries are final, as package recovery deals with the rest.
package catchup

import (
	"fmt"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/lab/model"
)

// Rules are the protocol's safeguards.
type Rules struct {
	// Staged keeps a cell's data until the copy is whole. In v0.3.0 the first chunk erased it.
	Staged bool
	// NoOlder takes a copy only if it has all that the cell has, in every lane.
	NoOlder bool
	// Merges lets a cell that no copy suits take just the lanes in which a source is ahead.
	Merges bool
}

// Current are the rules that the code follows.
var Current = Rules{Staged: true, NoOlder: true, Merges: true}

// A Budget bounds how often each thing happens in a run. All else is unbounded.
type Budget struct {
	// Regions is 2 to 4.
	Regions uint8
	Writes  uint8
	// Losses each empty a region, at a time when the last one has been made good.
	Losses uint8
}

// The claims.
const (
	NothingLost = "the loss of one region leaves every confirmed write in some store"
	TwoHolders  = "while no data is lost, two regions hold every confirmed write"

	Converges = "every region can come to have every write"
)

// Spec returns the model, which starts from empty regions.
func Spec(rules Rules, budget Budget) model.Spec[state] {
	return model.Spec[state]{
		Initial: state{left: budget},
		Next:    func(s state, steps *model.Steps[state]) { step{rules, s, steps}.all() },
		Invariants: []model.Predicate[state]{
			{Name: NothingLost, Holds: func(s *state) bool { return s.holders() >= 1 }},
			{Name: TwoHolders, Holds: func(s *state) bool { return s.holders() >= 2 || s.wounded() }},
		},
		Prospects: []model.Prospect[state]{{
			Name: Converges,
			Suppose: func(s state) []state {
				s.left = Budget{Regions: s.left.Regions}
				return []state{s}
			},
			Goal: func(s *state) bool { return s.count(func(c cell) bool { return c.data != s.confirmed }) == 0 },
		}},
		Witnesses: []model.Predicate[state]{
			{Name: "all regions but one load at once", Holds: func(s *state) bool {
				return s.count(func(c cell) bool { return c.loading }) == int(s.left.Regions)-1 && s.left.Regions > 2
			}},
			{Name: "two regions merge at once", Holds: func(s *state) bool { return s.count(func(c cell) bool { return c.merging }) > 1 }},
			{Name: "a region is lost while another loads", Holds: func(s *state) bool {
				return s.wounded() && s.count(func(c cell) bool { return c.loading && c.lost == vector{} }) > 0
			}},
		},
	}
}

// A vector has a position in each lane.
type vector [2]uint8

func (v vector) covers(w vector) bool { return v[0] >= w[0] && v[1] >= w[1] }

func (v vector) merged(w vector) vector { return vector{max(v[0], w[0]), max(v[1], w[1])} }

type cell struct {
	data vector
	// trimmed is how far its log has let go of entries.
	trimmed vector
	// A loading cell takes no entries. It has begun to receive a copy, which makes it staged.
	loading, merging bool
	staged           vector
	// lost, known only to the model, is what it had before it was emptied, until it has that again.
	lost vector
}

type state struct {
	cells     [4]cell
	confirmed vector
	left      Budget
}

func (s *state) count(holds func(cell) bool) int {
	return len(slices.DeleteFunc(slices.Clone(s.cells[:s.left.Regions]), func(c cell) bool { return !holds(c) }))
}

// holders returns how many regions hold the confirmed write that fewest do.
func (s *state) holders() int {
	in := func(lane int) int { return s.count(func(c cell) bool { return c.data[lane] >= s.confirmed[lane] }) }
	return min(in(0), in(1))
}

func (s *state) wounded() bool { return s.count(func(c cell) bool { return c.lost != vector{} }) > 0 }

type region uint8

func (r region) String() string { return string("XYZW"[r]) }

func (s state) String() string {
	var parts []string
	for r, c := range s.cells[:s.left.Regions] {
		part := fmt.Sprintf("%v has %v", region(r), c.data)
		if c.loading {
			part += fmt.Sprintf(", loading %v", c.staged)
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, " | ")
}
