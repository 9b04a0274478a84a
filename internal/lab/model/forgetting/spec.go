// Package forgetting models one cell whose members each have two folders, and may start on
// either: group's memory.go, and the renewals of lane's amnesia.go.
//
// It shows what package recovery assumes: a cell whose running members lack a write that it
// acknowledged has amnesia. The other regions are only a place for renewals, and a source of
// every write once a recovery is allowed. Every start follows a reboot, so no mark helps.
package forgetting

import (
	"fmt"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/lab/model"
)

// Rules are the protocol's safeguards. Those of v0.5.0 are the zero value.
type Rules struct {
	// Noted keeps a folder that started empty marked as such, until it has caught up with a cell that is not in doubt.
	Noted bool
	// Stints has the other members record a folder that takes another's place, and Recorded makes it wait for both.
	Stints, Recorded bool
	// Unique keeps two folders from taking the same stint.
	Unique bool
	// Missed has a folder that missed a recovery take a stint, as it may have been replaced there.
	Missed bool
	// Renewals has the other regions record the folders that a recovery goes on with.
	Renewals bool
	// Unattested has them also record a founder that no other could tell to have forgotten.
	Unattested bool
	// Spared keeps that record from counting against the folder that the founder ran on.
	Spared bool
	// Shared has the founders record those that have forgotten too. Package renewing shows when all of them must.
	Shared bool
	// A restored backup knows that it is one. It takes a stint before it joins (CopyJoins), or is renewed in a recovery (CopyFounds).
	CopyJoins, CopyFounds bool
	// Roster has a machine note which folder has caught up last, so that the other has forgotten.
	Roster bool
	// Placed has a folder count as having forgotten if it is a copy, or on another machine than it last served on.
	Placed bool
	// Labels keeps a node down whose store and log are of different folders.
	Labels bool
	// Excused has a folder that took a stint only for a missed recovery stop counting as having forgotten, once both others have recorded that.
	// Nor does it count so in a cell that forms before then.
	// Former goes on judging it by the generation that it had, and Promptly excuses it only before it next stops.
	Excused, Former, Promptly bool
}

// Current are the rules that the code follows.
var Current = Rules{true, true, true, true, true, true, true, true, true, true, true, true, true, true, true, true, true}

// A Budget bounds how often each thing happens in a run. All else is unbounded.
type Budget struct {
	// Swaps start a member on its other folder, and Reboots on the same.
	Swaps, Reboots uint8
	// Doubts make the cell form again.
	Writes, Doubts, Recoveries uint8
	// Moves start a member on a restored copy of its own folder, which is dropped if it is left before it has been recorded.
	// Clones are kept, need not be used at once, and cannot be told from their originals.
	// Exports are clones that are taken to another machine, whose roster knows nothing of the first's.
	Moves, Clones, Exports uint8
	// Halves start a member with only the store or the log of its other folder. Replacements put a new node in a member's place.
	Halves, Replacements uint8
	// Rosters says that the machines can keep one.
	Rosters bool
}

// The claims.
const (
	AmnesiaShows = "a cell that forms without a write that it acknowledged has amnesia"
	NoFalseAlarm = "a cell has no amnesia on its own folders, if no other has served"
	NoneIsBlamed = "no renewal counts against a folder that its member has never left, unless that has missed a recovery"
)

// Spec returns the model, which starts from a cell that serves.
func Spec(rules Rules, budget Budget) model.Spec[state] {
	initial := state{left: budget, generation: 1}
	for i := range initial.members {
		own := folder{log: log{recovery: 1}, stint: stint{generation: 1}}
		initial.members[i] = member{folder: own, shelf: folder{forgot: true, standIn: true}, role: serving}
	}
	return model.Spec[state]{
		Initial: initial,
		Next:    func(s state, steps *model.Steps[state]) { step{rules, s, steps}.all() },
		Invariants: []model.Predicate[state]{
			{Name: AmnesiaShows, Holds: func(s *state) bool { return s.hasAmnesia() || s.best().writes == s.acknowledged }},
			{Name: NoneIsBlamed, Holds: func(s *state) bool {
				for i, m := range s.members {
					if s.swapped&(1<<i) == 0 && !m.forgot && !m.missed && s.hasForgotten(name(i), size) {
						return false
					}
				}
				return true
			}},
			{Name: NoFalseAlarm, Holds: func(s *state) bool {
				return !s.hasAmnesia() || s.replaced || slices.ContainsFunc(s.members[:], func(m member) bool { return m.standIn })
			}},
		},
		Witnesses: []model.Predicate[state]{
			{Name: "only folders that are not mounted have a write", Holds: func(s *state) bool { return s.best().writes < s.acknowledged }},
			{Name: "a stand-in has acknowledged a write", Holds: func(s *state) bool {
				m := s.members[0]
				return m.standIn && m.role == serving && m.writes > m.shelf.writes
			}},
		},
	}
}

const size = 3

type stint struct{ generation, count uint8 }

func (s stint) before(t stint) bool {
	return s.generation < t.generation || s.generation == t.generation && s.count < t.count
}

func higher(s, t stint) stint {
	if s.before(t) {
		return t
	}
	return s
}

// A log has some writes, and the end of some recovery.
type log struct{ recovery, writes uint8 }

type folder struct {
	log
	forgot    bool
	stint     stint
	sightings [size]stint
	spared    uint8
	// copied says that it still has its original's imprint, and superseded that the machine's roster is ahead of it.
	copied, superseded bool
	// foreign says that it has noted another machine than the one that it is on.
	foreign bool
	// missed says that it has yet to catch up with its stint's generation, and former is the last that it did.
	missed bool
	former uint8
	// excusable says that it took its stint only for having missed a recovery.
	excusable bool
	// standIn, known only to the model, says that it is the one that started empty.
	standIn bool
}

type role uint8

const (
	rejoining role = iota
	founder        // of a generation that is in doubt
	joined         // one that is not, and has yet to catch up
	serving
)

type member struct {
	folder
	shelf folder
	role  role
	floor log // that one which has joined must reach
	down  bool
}

type state struct {
	members    [size]member
	generation uint8 // of the last recovery that was begun
	// forgotten are the founders that have, and renewals are what the other regions know.
	forgotten [size]bool
	renewals  [size]uint8
	left      Budget

	// The rest is known only to the model. Replaced says that a stand-in has been about to serve.
	acknowledged uint8
	replaced     bool
	swapped      uint8 // a bit for each member that ever has
}

// best returns the best log of the members that have some role, or else of all.
func (s *state) best(roles ...role) (best log) {
	for _, m := range s.members {
		if len(roles) == 0 || m.role == roles[0] {
			best = log{max(best.recovery, m.recovery), max(best.writes, m.writes)}
		}
	}
	return best
}

// hasForgotten judges a member as the founders and the other regions would, if the cell formed now.
func (s *state) hasForgotten(i, absent name) bool {
	m := &s.members[i]
	for j := range name(size) {
		if j != absent && m.stint.before(s.members[j].sightings[i]) {
			return true
		}
	}
	return m.forgot && !m.excusable || max(m.since(), m.spared) < s.renewals[i]
}

func (f *folder) since() uint8 {
	if f.missed {
		return f.former
	}
	return f.stint.generation
}

func (s *state) hasAmnesia() bool {
	forgotten := 0
	for i := range name(size) {
		if s.hasForgotten(i, size) {
			forgotten++
		}
	}
	return forgotten >= 2
}

func (s *state) count(r role) (n int) {
	for _, m := range s.members {
		if m.role == r {
			n++
		}
	}
	return n
}

func (s state) String() string {
	var parts []string
	for i, m := range s.members {
		parts = append(parts, fmt.Sprintf("%v %s, has %d, stint %v, forgot %t",
			name(i), [...]string{"rejoins", "founds", "has joined", "serves"}[m.role], m.writes, m.stint, m.forgot))
	}
	return strings.Join(parts, " | ")
}

type name int

func (n name) String() string { return string('A' + rune(n)) }
