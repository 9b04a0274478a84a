// Package rejoining models one cell of three members whose disks may forget: package
// group's rejoining, bootstraps, marks and Raft, and the verdicts that end a doubt.
//
// The other regions are taken to be right: a recovery brings back all that was
// confirmed. Package recovery checks that, and assumes what is claimed here.
package rejoining

import "github.com/homestead-db/homestead/internal/lab/model"

// Rules are the protocol's safeguards. Those of v0.2.0 are the zero value.
type Rules struct {
	// Bootstraps makes each generation a Raft group of its own, which members enter only
	// by founding it or once it is established. Otherwise a term is a term.
	Bootstraps bool
	// Standing ranks logs without their provisional tails.
	Standing bool
	// Marks lets a quorum that has forgotten nothing go on without the other regions.
	Marks bool
	// MarkedLog makes a mark name the log, which the disk must hold. Otherwise any data will do.
	MarkedLog bool
	// MarkedTerm keeps the term in the mark.
	MarkedTerm bool
	// Roots ranks logs first by the last generation that took a recovery or an order to establish.
	Roots bool
	// Fence has the other regions turn away a cell whose root is lower than they know.
	Fence bool
	// Renounce stops a member with provisional records from counting as unbroken.
	Renounce bool
	// Begun keeps a generation that has such records from being found intact after all.
	Begun bool
	// Lapse, without Rootless, renews a dismissal in a later generation only if no region has heard of its root.
	Lapse bool
	// Accepted counts a founder only once it has been heard in the generation.
	Accepted bool
	// Absence keeps a cell that was formed without a member from speaking for it.
	Absence bool
	// Witnessed has another region record a generation before an order makes it a root.
	Witnessed bool
	// Rootless makes a dismissal no verdict. The member counts as present and empty, in that
	// generation only, and the cell's log outranks it once a recovery has ended.
	Rootless bool
	// SameRoot counts a founder as broken if its root is not the best log's.
	SameRoot bool

	// Staged has a stale or outranked member keep its data and its log until it has a whole copy.
	// Otherwise it erases them first.
	Staged bool
	// Ready has a leader give no copy before it has applied all that its log can share with the member's.
	Ready bool
	// Tentative counts provisional entries in that, as a verdict may yet establish them.
	Tentative bool
	// Recovered adds the leader's last recovery to that, if the member has missed it.
	Recovered bool
	// KeepsTails makes such a member stale, rather than let Raft overwrite its established entries.
	KeepsTails bool
	// Presumes lets a leader get that far without a quorum.
	Presumes bool
	// Voids drops a copy if the member's log changes meanwhile.
	Voids bool
	// Spares keeps a member's data from being replaced by a damaged leader's.
	Spares bool
	// Attended has an operator end the wait that this can cause.
	Attended bool
	// Humble keeps an outranked log out of elections and floors.
	Humble bool
}

// Current are the rules that the code follows.
var Current = Rules{
	Bootstraps: true, Standing: true, Marks: true, MarkedLog: true, MarkedTerm: true,
	Roots: true, Fence: true, Renounce: true, Begun: true, Accepted: true, Absence: true,
	Witnessed: true, Rootless: true, SameRoot: true,
	Staged: true, Ready: true, Tentative: true, Recovered: true, KeepsTails: true, Presumes: true, Voids: true, Spares: true, Attended: true, Humble: true,
}

// A Budget bounds how often each thing happens in a run. All else is unbounded.
type Budget struct {
	// Restarts may each be a crash or a reboot. EmptyDisks of them may find the disk
	// empty, and OldDisks may find it as it was at any earlier time.
	Restarts, EmptyDisks, OldDisks uint8
	// Reboots is how many of the restarts may lose the mark.
	Reboots uint8
	// Timeouts make a running member ask the others, as if it had restarted.
	Timeouts uint8
	// Delays each let any number of steps overtake one message: an answer, a bootstrap,
	// a request for votes along with the vote, part of an append, or a copy. It may never arrive.
	// There is room for two.
	Delays uint8
	// Amnesias make all other regions forget the cell's roots, which is beyond the promise.
	Amnesias uint8
	// Checkpoints each fix what a member has applied, and let its log go up to there.
	Checkpoints uint8
	// Damages each spoil a member's store.
	Damages uint8
	// Orders are an operator's.
	Orders                        uint8
	Bootstraps, Elections, Writes uint8
}

// The claims.
const (
	NothingForgotten = "a cell that is not in doubt has all that it confirmed"
	NothingErased    = "a confirmed write is on some disk, unless a fault or an order took each that had it"
	NothingDiscarded = "a rebuild costs a member's disk no confirmed write"
	NothingWithheld  = "a cell that reports to other regions has every confirmed write on its disks"
	OneHistory       = "a generation has one entry at each point, and commits one history"

	ServesOnceAllAreBack = "the cell can serve once everybody is back"
	ServesWithoutAMember = "the cell can serve with one member silent"
	ServesInTheDark      = "two members that forgot nothing can serve with a region dark"
)

// Spec returns the model, which starts from a healthy cell.
func Spec(rules Rules, budget Budget) model.Spec[state] {
	return model.Spec[state]{
		Initial:   healthy(rules, budget),
		Next:      func(s state, steps *model.Steps[state]) { (&step{Rules: rules, from: s, steps: steps}).all() },
		Canonical: canonical,
		Invariants: []model.Predicate[state]{
			{Name: NothingForgotten, Holds: func(s *state) bool {
				return !s.testifies || s.tree.inDoubt(s.committed) || s.tree[s.committed].facts.include(s.confirmed)
			}},
			{Name: NothingErased, Holds: func(s *state) bool { return s.onDisks().include(s.held) }},
			{Name: NothingDiscarded, Holds: func(s *state) bool { return !s.lowered }},
			{Name: NothingWithheld, Holds: func(s *state) bool {
				return !s.testifies || s.tree[s.committed].facts.include(s.held)
			}},
			{Name: OneHistory, Holds: func(s *state) bool { return !s.forked }},
		},
		Prospects: []model.Prospect[state]{
			{Name: ServesOnceAllAreBack, Suppose: func(s state) []state { return []state{s.calmed()} }, Goal: (*state).serves},
			{Name: ServesWithoutAMember, Suppose: withoutAMember, Goal: (*state).serves},
			{Name: ServesInTheDark, Suppose: inTheDark, Goal: (*state).serves},
		},
		Witnesses: witnesses,
	}
}

// healthy returns a cell that has recovered once, and has since formed again by itself.
func healthy(rules Rules, budget Budget) state {
	const root generation = counterUnit + counterUnit/2
	s, first := state{left: budget, known: root, fence: root}, term{root + counterUnit, 1}
	s.tree[0].doubt = true
	if rules.Marks {
		s.committed = s.tree.extend(s.tree.extend(0, term{root, 1}, recovered, 0), first, intact, 0)
	} else { // it had to recover again
		s.committed, s.known, s.fence = s.tree.extend(0, first, recovered, 0), first.generation, first.generation
	}
	s.tree.commit(s.committed)
	for i := range s.members {
		s.members[i] = member{role: follower, log: s.committed, term: first, trust: unbroken, proven: true}
	}
	s.members[0].role = serving
	s.tidy()
	return s
}

func (s *state) onDisks() (all facts) {
	for i := range s.members {
		all |= s.readable(&s.members[i])
	}
	return all
}

// calmed ends the faults, loses the messages on their way, and allows the few steps
// that a cell needs to come back.
func (s state) calmed() state {
	s.calm, s.left = true, Budget{Timeouts: 3, Bootstraps: 3, Elections: 3}
	s.testifies, s.confirmed, s.held, s.ordered, s.lowered = false, 0, 0, false, false
	for i := range s.members {
		m := &s.members[i]
		m.invitations, m.ticket, m.said, m.forgot, m.proven, m.named = [2]bootstrap{}, 0, [2]answer{}, false, false, false
		m.copy = dataCopy{}
	}
	for l := range s.tree {
		s.tree[l].facts = 0
	}
	s.tidy()
	return s
}

func (s state) without(i id) state {
	s.members[i] = member{role: silent}
	return s.calmed()
}

func withoutAMember(s state) []state { return []state{s.without(0), s.without(1), s.without(2)} }

// inTheDark supposes any two members that forgot nothing, unless a recovery or an order is under way.
func inTheDark(s state) (cases []state) {
	s.dark = true
	root := s.tree[s.committed].root
	if root < s.known || s.tree[s.committed].doubt || some(&s, func(m member) bool { return s.tree[m.log].root > root }) {
		return nil
	}
	able := func(i id) bool {
		m := s.members[i]
		return m.proven && !s.tree[m.log].doubt && s.tree[m.log].root == root
	}
	for _, i := range everyone {
		if able(i.others()[0]) && able(i.others()[1]) {
			cases = append(cases, s.without(i), s.calmed())
		}
	}
	return cases
}

// serves reports that the cell is out of doubt, and all who are there keep up with its leader.
func (s *state) serves() bool {
	for _, l := range s.members {
		if l.role == serving && l.log == s.committed && !s.tree.inDoubt(l.log) && s.tree[l.log].root >= s.known {
			for _, m := range s.members {
				if m.role != silent && (m.role == asking || m.term != l.term || m.log != l.log || m.damaged) {
					return false
				}
			}
			return true
		}
	}
	return false
}
