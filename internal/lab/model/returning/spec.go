// Package returning models cells that move to other machines with copies of their folders, and return to
// the first ones, whose marks are still whole: lane's endorsement.go, and Admits.
//
// A cell's members move as one, a recovery is one step, and nobody gives an order. What a recovery adopts, and
// when it waits for folders, is left to packages recovery and renewing. Only the wait for an emptied cell is here too.
package returning

import (
	"fmt"
	"strings"

	"github.com/homestead-db/homestead/internal/lab/model"
)

// Rules are the protocol's safeguards.
type Rules struct {
	// Endorsed has two cells that have resumed ignore each other.
	Endorsed bool
	// An endorsement comes from no cell that is in doubt (Sure), answers the present leader (Echoed), and passes on all recoveries (Told).
	Sure, Echoed, Told bool
	// Unanimous has cells that have all resumed wait for one that is silent.
	Unanimous bool
	// Wary holds recoveries up beside an emptied cell, unless some cell is endorsed.
	Wary bool
}

// Current are the rules that the code follows.
var Current = Rules{true, true, true, true, true, true}

// A Budget bounds how often each thing happens in a run. Restarts, reboots and returns are unbounded.
type Budget struct {
	// Movers of the Regions have other machines. Losses empty one of the rest.
	Regions, Movers, Losses, Recoveries uint8
}

// The claims.
const (
	NothingOld  = "no cell heeds one that has since recovered on other machines"
	NeedsNobody = "a cell that restarts on its last folders goes on beside one that has not, whichever regions are lost"
)

// Spec returns the model, which starts from cells that serve.
func Spec(rules Rules, budget Budget) model.Spec[state] {
	return model.Spec[state]{
		Initial: state{left: budget},
		Next:    func(s state, steps *model.Steps[state]) { step{rules, s, steps}.all() },
		Invariants: []model.Predicate[state]{
			{Name: NothingOld, Holds: func(s *state) bool { return !step{Rules: rules, state: *s}.heedsOld() }},
			{Name: NeedsNobody, Holds: func(s *state) bool { return step{Rules: rules, state: *s}.outlivesOneRegion() }},
		},
		Witnesses: []model.Predicate[state]{
			{Name: "two cells have resumed on folders that they had left", Holds: func(s *state) bool {
				return s.old(0) && s.old(1) && s.cells[0].mode == resumed && s.cells[1].mode == resumed
			}},
		},
	}
}

const maxRegions = 4

// recoveries has the generation of each region's last.
type recoveries [maxRegions]uint8

func (r *recoveries) merge(more recoveries) {
	for i := range r {
		r[i] = max(r[i], more[i])
	}
}

type mode uint8

const (
	endorsed mode = iota
	resumed
	inDoubt
)

// A site is three machines, with their folders.
type site struct {
	knows recoveries
	mode  mode
	empty bool
}

type cell struct {
	site
	left  site // the other machines, once it has moved
	moved bool
}

type state struct {
	cells [maxRegions]cell
	left  Budget
	// latest is known only to the model.
	latest recoveries
}

func (s *state) old(r name) bool { return s.cells[r].knows[r] < s.latest[r] }

func (s state) String() string {
	var parts []string
	for r, c := range s.cells[:s.left.Regions] {
		parts = append(parts, fmt.Sprintf("%v %s, knows %v", name(r), [...]string{"is endorsed", "has resumed", "is in doubt"}[c.mode], c.knows[:s.left.Regions]))
	}
	return strings.Join(parts, " | ")
}

type name uint8

func (n name) String() string { return string('W' + rune(n)) }
