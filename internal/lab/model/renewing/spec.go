// Package renewing models two or three cells whose members each have two folders: who records a
// change of folders, and when a recovery waits. That is lane's amnesia.go, and group's Renew.
//
// Package forgetting takes the other regions' record of renewals to last. Here it is in folders too, which
// may go missing in turn. A recovery is one step, every start follows a reboot, and nobody gives an order.
package renewing

import (
	"fmt"
	"strings"

	"github.com/homestead-db/homestead/internal/lab/model"
)

// Rules are the protocol's safeguards.
type Rules struct {
	// Shared has every founder record its own cell's renewals, when several cells are in doubt.
	Shared bool
	// With two regions, a cell with amnesia waits beside one that is in doubt (Hidden), even if none of its members is known to have forgotten (Unknown).
	Hidden, Unknown bool
}

// Current are the rules that the code follows.
var Current = Rules{true, true, true}

// A Budget bounds how often each thing happens in a run. All else is unbounded.
type Budget struct {
	Regions uint8
	// Blackouts start every member on either folder. Restarts do so in one cell, which may go on without a member.
	// One more blackout is always tried.
	Blackouts, Restarts, Writes uint8
}

// The claims.
const (
	NothingForgotten = "no recovery goes on without a confirmed write"
	NeedsNobody      = "one emptied region of three holds nothing up, beside members that are on the folders that they last served from"
)

// Spec returns the model, which starts from cells that serve.
func Spec(rules Rules, budget Budget) model.Spec[state] {
	initial := state{left: budget}
	for i := range initial.members {
		initial.members[i].shelf.forgot = true
	}
	for r := range initial.laggards {
		initial.laggards[r] = nobody
	}
	return model.Spec[state]{
		Initial: initial,
		Next:    func(s state, steps *model.Steps[state]) { step{rules, s, steps}.all() },
		Invariants: []model.Predicate[state]{
			{Name: NothingForgotten, Holds: func(s *state) bool { return !s.lost }},
			{Name: NeedsNobody, Holds: func(s *state) bool { return !step{Rules: rules, state: *s}.waitsForOneRegion() }},
		},
		Witnesses: []model.Predicate[state]{
			{Name: "a stand-in has a write that its volume lacks", Holds: func(s *state) bool {
				m := s.members[0]
				return m.second && m.writes > m.shelf.writes
			}},
		},
	}
}

const (
	size       = 3
	maxRegions = 3
	nobody     = size
)

type folder struct {
	forgot bool
	// stint is the last recovery that it has caught up with, and renewals are those that it has recorded.
	stint    uint8
	renewals [maxRegions * size]uint8
	writes   uint8
}

type member struct {
	folder
	shelf  folder
	second bool // the folder is the one that started empty
}

type state struct {
	members [maxRegions * size]member
	// laggards are the members that have been down since their cells last recovered, or since a write.
	laggards   [maxRegions]uint8
	generation uint8
	left       Budget

	// The rest is known only to the model.
	confirmed uint8
	lost      bool
}

// A set has a bit for each member.
type set uint16

func (s set) has(i uint8) bool { return s>>i&1 != 0 }

func cell(r uint8) set { return (1<<size - 1) << (r * size) }

func (s set) String() string {
	var names []string
	for i := range uint8(maxRegions * size) {
		if s.has(i) {
			names = append(names, fmt.Sprintf("%c%d", 'X'+i/size, i%size+1))
		}
	}
	return "{" + strings.Join(names, " ") + "}"
}

func (s state) String() string {
	var parts []string
	for _, m := range s.members[:s.left.Regions*size] {
		parts = append(parts, fmt.Sprintf("has %d, stint %d", m.writes, m.stint))
	}
	return strings.Join(parts, " | ")
}
