package rejoining

import (
	"slices"

	"github.com/homestead-db/homestead/internal/lab/model"
)

// step lists what can happen in one state. Each method tests the state in from,
// changes a copy, and offers it.
type step struct {
	Rules
	from  state
	next  state
	steps *model.Steps[state]
}

func (x *step) all() {
	for _, act := range [...]func(*step, id){
		(*step).replicate, (*step).rebuild, (*step).mend, (*step).open, (*step).recover, (*step).vote, (*step).accept, (*step).conclude,
		(*step).presume, (*step).unblock, (*step).campaign, (*step).hearOfLaterRoot, (*step).timeOut, (*step).answerSlowly,
		(*step).finishCopy, (*step).checkpoint, (*step).write, (*step).obey, (*step).restart, (*step).spoil,
	} {
		for _, i := range everyone {
			if x.from.members[i].role != silent {
				act(x, i)
			}
		}
	}
	if x.from.left.Amnesias > 0 {
		s, _ := x.begin(0)
		s.left.Amnesias--
		s.known, s.fence = 0, 0
		x.offer("all other regions forget the cell's roots")
	}
}

// begin starts a step by a member, and returns the state and the member to change.
func (x *step) begin(i id) (*state, *member) {
	x.next = x.from
	return &x.next, &x.next.members[i]
}

// offer ends a step, and adds what follows at once.
func (x *step) offer(format string, args ...any) {
	s := &x.next
	// The latest leader's entry comes last, whatever the members' names.
	order := everyone
	slices.SortFunc(order[:], func(i, j id) int { return s.members[i].term.rank() - s.members[j].term.rank() })
	for _, i := range order {
		x.establishIfIntact(&s.members[i])
		x.mark(&s.members[i])
		x.voidCopy(&s.members[i], &x.from.members[i])
	}
	s.tidy()
	x.steps.Add(s, format, args...)
}

// establishIfIntact lets a leader go on without asking, if a quorum of founders forgot nothing.
func (x *step) establishIfIntact(l *member) {
	s := &x.next
	begun := x.Begun && s.tree[s.tree[l.log].kept].term.generation == l.term.generation
	if x.Marks && l.role >= leader && l.founding.unbroken >= quorum && !s.established(l) && !begun {
		s.append(l, intact, 0)
	}
}

// mark keeps a member's trust up to date. The rest of its mark is its term and its log.
func (x *step) mark(m *member) {
	switch s, e := &x.next, x.next.tree[m.log]; {
	case x.Renounce && e.kept != e.standing:
		m.trust, m.proven = min(m.trust, rebooted), false
	case s.sure(m) && s.established(m):
		m.trust, m.forgot, m.proven = unbroken, false, true
	}
}

func (m *member) inRaft() bool { return m.role != asking && m.role != silent }

// sure reports whether a member holds all that it may have promised.
func (s *state) sure(m *member) bool {
	return m.inRaft() && !m.outranked && !s.tree.before(m.log, m.floor)
}

func (s *state) established(m *member) bool { return s.tree.establishes(m.log, m.term.generation) }

// setLog changes a member's log, which voids the bootstraps that list the old one.
func (s *state) setLog(m *member, l log) {
	if s.tree[l].kept != s.tree[m.log].kept {
		m.invitations, m.outranked = [2]bootstrap{}, false
	}
	m.discarded |= s.holdings(m) &^ s.tree[l].facts
	m.log = l
}

// restart stops a member and starts it again. That it may stay down, or be cut off or
// paused, needs no step: nobody is ever made to move.
func (x *step) restart(i id) {
	left, m := x.from.left, &x.from.members[i]
	if left.Restarts == 0 {
		return
	}
	for _, reboot := range [...]bool{false, true} {
		if reboot && (left.Reboots == 0 || !x.Marks) {
			break
		}
		how := "crashes"
		if reboot {
			how = "reboots"
		}
		x.start(i, m.log, reboot)
		x.offer("%v "+how, i)
		if left.EmptyDisks > 0 && m.log != 0 {
			x.start(i, 0, reboot).left.EmptyDisks--
			x.offer("%v "+how+", and its disk is emptied", i)
		}
		for old := log(1); m.past>>old != 0; old++ {
			if m.past.has(old) && old != m.log {
				x.start(i, old, reboot).left.OldDisks--
				x.offer("%v "+how+", and its disk is old", i)
			}
		}
	}
}

func (x *step) start(i id, disk log, reboot bool) *state {
	s, m := x.begin(i)
	t, was := &s.tree, *m
	s.left.Restarts--
	s.leave(m)
	s.beginLife(m)
	m.log, m.term, m.above = disk, t[disk].term, 0
	m.applied, m.copy = t[t.common(m.applied, disk)].kept, dataCopy{}
	if disk != was.log {
		m.discarded, m.damaged = 0, m.damaged && disk != 0
	}
	m.forgot = m.forgot || !t.holds(disk, was.log)

	reached := disk != 0 && !x.MarkedLog || t.holds(disk, t[was.log].kept)
	switch {
	case reboot:
		s.left.Reboots--
		if m.trust, m.proven = rebooted, false; t[disk].standing == 0 {
			m.trust = broken
		}
	case !reached:
		m.trust, m.proven = broken, false
	}
	if x.MarkedTerm && !reboot {
		m.term = later(m.term, was.term)
	}
	s.excuseLosses()
	return s
}

// beginLife voids every bootstrap that lists the member as it has been.
func (s *state) beginLife(m *member) {
	m.invitations = [2]bootstrap{}
	for i := range m.said {
		m.said[i].outlived = m.said[i].given
	}
}
