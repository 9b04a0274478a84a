// Package copying models a cell that loads a copy of another region's data while its
// leaders change: package receiver's loads, and State.Loaded in package lane.
//
// There is one lane, whose owner has made some number of entries final. No disk forgets.
package copying

import (
	"fmt"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/lab/model"
)

// Rules are the protocol's safeguards. Those of v0.2.0 are the zero value.
type Rules struct {
	// Rewind takes a replica that has applied more than a copy back to it.
	Rewind bool
	// Continue has the copy carry the leader's later entries, which that replica has let go of.
	Continue bool
	// Staged puts the chunks in a spare bank, and switches at the last. Otherwise the first erases the data.
	Staged bool
	// BothBanks sends a replica that is rebuilt what its leader has staged too. Package
	// rebuilding has the two copies that this takes.
	BothBanks bool
	// Recheck lets a new leader resume a copy only if that has all that it has applied itself.
	Recheck bool
}

// Current are the rules that the code follows.
var Current = Rules{Rewind: true, Continue: true, Staged: true, BothBanks: true, Recheck: true}

// A Budget bounds how often each thing happens in a run. All else is unbounded.
type Budget struct {
	// Entries is the length of the lane, up to 7, and Records that of the cell's log, up to 16.
	Entries, Records    uint8
	Elections, Restarts uint8
}

// The claims.
const (
	NothingSkipped = "a replica's data has just the entries that it counts as applied"
	NothingDropped = "a replica's log keeps the entries that its cell has confirmed"
	NothingErased  = "a replica's data stays whole while it loads a copy"

	CatchesUp = "every replica can come to apply the whole lane"
)

// Spec returns the model, which starts from an empty cell.
func Spec(rules Rules, budget Budget) model.Spec[state] {
	initial := state{left: budget}
	initial.replicas[0].leads = true
	return model.Spec[state]{
		Initial: initial,
		Next:    func(s state, steps *model.Steps[state]) { step{rules, s, steps}.all() },
		Canonical: func(s state) state {
			model.Sort(s.replicas[:])
			return s
		},
		Invariants: []model.Predicate[state]{
			{Name: NothingSkipped, Holds: every(func(_ *state, r replica) bool { return r.erased || r.data == asOf(r.applied) })},
			{Name: NothingErased, Holds: every(func(_ *state, r replica) bool { return !r.erased })},
			{Name: NothingDropped, Holds: every(func(s *state, r replica) bool { return r.cursor < s.length || r.last >= s.confirmed })},
		},
		Prospects: []model.Prospect[state]{{
			Name: CatchesUp,
			Suppose: func(s state) []state {
				s.left = Budget{Entries: s.left.Entries, Records: s.left.Entries + 4}
				return []state{s}
			},
			Goal: every(func(s *state, r replica) bool { return !r.loading && r.data == asOf(position(s.left.Entries)) }),
		}},
		Witnesses: []model.Predicate[state]{
			{Name: "a copy is older than what a follower has applied", Holds: func(s *state) bool {
				return s.chunks > 0 && slices.ContainsFunc(s.replicas[:], func(r replica) bool { return r.applied > s.copied })
			}},
			{Name: "a copy is beyond the cell's log", Holds: func(s *state) bool { return s.chunks > 0 && s.copied > s.leader().last }},
			{Name: "a new leader resumes a copy", Holds: func(s *state) bool { return s.chunks > 0 && !s.proposed }},
			{Name: "a new leader is ahead of what is staged", Holds: func(s *state) bool {
				return s.leader().staging && s.leader().applied > s.leader().staged
			}},
		},
	}
}

func every(holds func(*state, replica) bool) func(*state) bool {
	return func(s *state) bool {
		return !slices.ContainsFunc(s.replicas[:], func(r replica) bool { return !holds(s, r) })
	}
}

type position uint8

// entries is a set of positions.
type entries uint8

// A bank is a shard's data, as the two halves that a copy's two chunks bring.
type bank [2]entries

func asOf(p position) bank { return bank{1<<p - 1, 1<<p - 1} }

type kind uint8

const (
	batch kind = iota
	freeze
	thaw
	firstChunk
	lastChunk
)

// A record is a committed entry of the cell's Raft log. A batch, and the last chunk of
// a copy, bring entries up to last, of which some are final.
type record struct {
	kind        kind
	last, final position
}

type replica struct {
	leads  bool
	cursor uint8 // how many records it has applied
	// applied ≤ final ≤ last
	applied, final, last position
	data, spare          bank
	loading, erased      bool
	// staging says that it has applied the first chunk of a copy as of some position.
	staging bool
	staged  position
}

type state struct {
	replicas [3]replica
	records  [24]record
	length   uint8
	// The leader is downloading a copy as of some position, and has proposed some of its chunks.
	downloading bool
	copied      position
	chunks      uint8
	// proposed says that the last record is the present leader's.
	proposed  bool
	confirmed position
	left      Budget
}

func (s *state) leader() replica {
	return s.replicas[slices.IndexFunc(s.replicas[:], func(r replica) bool { return r.leads })]
}

func (s state) String() string {
	var parts []string
	for i, r := range s.replicas {
		part := fmt.Sprintf("%v at record %d: last %d, applied %d, data %0*b", id(i), r.cursor, r.last, r.applied, s.left.Entries, r.data[:])
		if r.loading {
			part += ", loading"
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, " | ")
}

type id uint8

func (i id) String() string { return string('A' + rune(i)) }
