// Package rebuilding models the two banks of each member of a cell, which rebuilds and loads both
// stage in: package receiver, and the leader's judgement of who is stale.
//
// It has one generation and one leader at a time, whose log has all that is committed. Package
// rejoining shows that. Package copying shows that a load's last chunk loses nothing.
package rebuilding

import (
	"slices"

	"github.com/homestead-db/homestead/internal/lab/model"
)

// Rules are the protocol's safeguards.
type Rules struct {
	// Staged fills the spare bank. Otherwise a stale member erases its data and its log first.
	Staged bool
	// SavesFirst resets the log only once the checkpoint that switches banks is durable.
	SavesFirst bool
	// Ready has a leader give no copy before it has applied all that it shares with the member.
	Ready bool
	// Presumes lets it get that far without a quorum.
	Presumes bool
	// AppliesAll has a stale member apply its whole log before it drops its part of a load.
	AppliesAll bool
	// Gaps makes a member that lacks its part of a load stale.
	Gaps bool
	// Refreezes has a leader that lacks its part begin the load again.
	Refreezes bool
	// Fingerprints sends the part alone only to a member that has the leader's data.
	Fingerprints bool
	// Yields drops a rebuild when a load's record needs the spare bank.
	Yields bool
	// KeepsLog has a member that is only damaged go on from its own log.
	KeepsLog bool
	// Spares keeps a member's data from being replaced by a damaged leader's.
	Spares bool
}

// Current are the rules that the code follows.
var Current = Rules{
	Staged: true, SavesFirst: true, Ready: true, Presumes: true, AppliesAll: true, Gaps: true,
	Refreezes: true, Fingerprints: true, Yields: true, KeepsLog: true, Spares: true,
}

// A Budget bounds how often each thing happens in a run. Rebuilds are unbounded, and may be
// dropped at any time, as for lack of room.
type Budget struct {
	Writes, Loads, Elections uint8
	// Checkpoints each let a log go. A switch saves one of its own.
	Checkpoints uint8
	// Crashes go back to the last checkpoint. Losses empty a disk, and Damages spoil a store.
	Crashes, Losses, Damages uint8
}

// The claims.
const (
	NothingMixed     = "a member's data is just what it has applied, unless it counts as damaged"
	NothingDiscarded = "only a fault lessens the committed data that a member can restore from its own disk"
	NothingUnlogged  = "only a fault takes a committed write from a member's log"

	AllCatchUp = "every member can come to have sound data, and the whole log"
	TwoCatchUp = "any two members can, if one of them has all that is committed"
)

// Spec returns the model, which starts from a healthy cell.
func Spec(rules Rules, budget Budget) model.Spec[state] {
	initial := state{left: budget}
	initial.committed = initial.committed.with(record{kind: write})
	for i := range initial.members {
		m := &initial.members[i]
		m.log = initial.committed
		m.apply(&m.log)
		m.saved = m.banks
	}
	initial.members[0].leads = true
	return model.Spec[state]{
		Initial: initial,
		Next:    func(s state, steps *model.Steps[state]) { (&step{Rules: rules, from: s, steps: steps}).all() },
		Canonical: func(s state) state {
			model.Sort(s.members[:])
			return s
		},
		Invariants: []model.Predicate[state]{
			{Name: NothingMixed, Holds: none(func(_ *state, m *member) bool { return !m.damaged && m.live != m.log.data(m.applied) })},
			{Name: NothingDiscarded, Holds: func(s *state) bool { return !s.discarded }},
			{Name: NothingUnlogged, Holds: func(s *state) bool { return !s.unlogged }},
		},
		Prospects: []model.Prospect[state]{
			{Name: AllCatchUp, Suppose: func(s state) []state { return []state{s.calmed()} }, Goal: caughtUp},
			{Name: TwoCatchUp, Suppose: withoutAMember, Goal: caughtUp},
		},
		Witnesses: []model.Predicate[state]{
			{Name: "two members are rebuilt at once", Holds: func(s *state) bool {
				return s.count(func(m *member) bool { return m.rebuild.staging }) == 2
			}},
			{Name: "a part of a load is sent alone", Holds: some(func(_ *state, m *member) bool { return m.rebuild.partOnly })},
			{Name: "a gapped member leads another", Holds: func(s *state) bool {
				return s.leader() != nil && s.leader().gapped && s.count(func(m *member) bool { return m.gapped }) > 1
			}},
			{Name: "a member has applied what the leader lacks", Holds: some(func(s *state, m *member) bool {
				return s.leader() != nil && m.log.shared(&s.leader().log) < m.applied
			})},
			{Name: "a damaged member stages a copy of less than it has applied", Holds: some(func(_ *state, m *member) bool {
				return m.rebuild.staging && !m.rebuild.stale && m.rebuild.applied < m.applied
			})},
			{Name: "a member stages a forfeit", Holds: some(func(_ *state, m *member) bool { return m.rebuild.damaged })},
		},
	}
}

func some(holds func(*state, *member) bool) func(*state) bool {
	return func(s *state) bool { return s.count(func(m *member) bool { return holds(s, m) }) > 0 }
}

func none(holds func(*state, *member) bool) func(*state) bool {
	return func(s *state) bool { return !some(holds)(s) }
}

var caughtUp = none(func(s *state, m *member) bool {
	return !m.silent && (s.leader() == nil || m.log != s.leader().log || m.applied < m.log.length || m.damaged || m.loading)
})

// calmed ends the faults, and allows the few steps that a cell needs to come back.
func (s state) calmed() state {
	if s.calm, s.left = true, (Budget{Loads: 1}); s.leader() == nil {
		s.left.Elections = 1
	}
	return s
}

func withoutAMember(s state) (cases []state) {
	for i := range s.members {
		rest := s
		rest.members[i] = member{silent: true}
		if slices.ContainsFunc(rest.members[:], func(m member) bool { return m.log.has(&s.committed) }) {
			cases = append(cases, rest.calmed())
		}
	}
	return cases
}
