package rejoining

import (
	"math/bits"
	"slices"
)

// timeOut makes a running member ask the others. One whose generation has run out of
// elections, or whose cell has been erased, does so in order to form a new one.
func (x *step) timeOut(i id) {
	m := &x.from.members[i]
	if x.from.left.Timeouts == 0 || !m.inRaft() {
		return
	}
	ask := func(above generation, format string) {
		s, m := x.begin(i)
		s.left.Timeouts--
		s.leave(m)
		m.above = above
		x.offer(format, i)
	}
	if x.astray(m) {
		ask(0, "%v asks the others")
	}
	if x.Bootstraps && !x.from.calm {
		ask(m.term.generation, "%v asks the others, to form again")
	}
}

// astray reports whether a member could give up waiting for a leader, or meet another generation.
func (x *step) astray(m *member) bool {
	switch s := &x.from; {
	case !s.sure(m):
		return true
	case !x.Bootstraps:
		return false
	case !s.established(m) && (!s.calm || !x.led(m)):
		return true
	}
	return slices.ContainsFunc(x.from.members[:], func(n member) bool {
		return n.inRaft() && (n.term.generation > m.term.generation || n.role >= leader && n.term.generation < m.term.generation)
	})
}

// leave takes a member out of Raft, and makes it deaf to earlier answers.
func (s *state) leave(m *member) {
	if m.ticket != 0 {
		for i := range s.members {
			s.members[i].said[m.ticket-1] = answer{}
		}
	}
	m.role, m.ticket = asking, 0
}

func (x *step) describe(m *member) answer {
	s := &x.from
	a := answer{given: true, term: m.term, log: m.log, trust: m.trust, joined: m.inRaft(), sure: s.sure(m), humble: m.outranked, forgot: m.forgot}
	if x.Bootstraps {
		a.log, a.sure = s.tree[m.log].kept, a.sure && s.established(m)
		// A lease rules out a later leader.
		a.current = m.role == serving && s.tree.establishes(s.committed, m.term.generation) && s.tree[s.committed].term == m.term &&
			!slices.ContainsFunc(s.members[:], func(n member) bool { return x.hears(&n, m.term) && n.term.election > m.term.election })
	}
	return a
}

// answerSlowly fixes a member's answer now, for an asker that acts on it later.
func (x *step) answerSlowly(i id) {
	for _, j := range i.others() {
		asker := &x.from.members[j]
		if x.from.left.Delays > 0 && asker.role == asking && (asker.ticket == 0 || !x.from.members[i].said[asker.ticket-1].given) {
			s, m := x.begin(i)
			s.left.Delays--
			if asker = &s.members[j]; asker.ticket == 0 {
				asker.ticket = 1 + s.left.Delays%2
			}
			m.said[asker.ticket-1] = x.describe(&x.from.members[i])
			x.offer("%v answers %v, slowly", i, j)
		}
	}
}

// conclude acts on the answers of both other members, or of either.
func (x *step) conclude(i id) {
	asker := &x.from.members[i]
	if asker.role != asking {
		return
	}
	var answers [size]answer
	for j := range x.from.members {
		switch m := &x.from.members[j]; {
		case asker.ticket != 0 && m.said[asker.ticket-1].given:
			answers[j] = m.said[asker.ticket-1]
		case m.role != silent:
			answers[j] = x.describe(m)
		}
	}
	j, k := i.others()[0], i.others()[1]
	if answers[j].given && answers[k].given {
		if !x.join(i, answers[j], answers[k]) {
			x.form(i, answers, "all three")
		}
		if x.from.calm {
			return
		}
	}
	for _, absent := range i.others() {
		two := answers
		if two[absent] = (answer{}); two[j].given || two[k].given {
			x.form(i, two, [...]string{"B and C", "A and C", "A and B"}[absent])
		}
	}
}

// join enters the others' generation, if they can say what the member may have
// promised in it. It reports whether that is all that the member can do.
func (x *step) join(i id, a, b answer) (settled bool) {
	t, at := &x.from.tree, later(a.term, b.term)
	sound := a.sure && b.sure
	if x.Bootstraps {
		current := a.current && a.term == at || b.current && b.term == at
		sound = a.joined && b.joined && a.term.generation == b.term.generation && (sound || current)
	}
	if !sound {
		return false
	}
	s, m := x.begin(i)
	settled, floor := m.above < at.generation, t.highest(a.floor(), b.floor())
	if !x.Bootstraps {
		floor = t.highest(floor, m.log)
	}
	if !x.Bootstraps || m.term.generation == at.generation {
		at = later(at, m.term)
	}
	s.beginLife(m)
	x.enter(m, at, floor, t[t[m.log].kept].term.generation > at.generation)
	x.offer("%v joins the others", i)
	return settled
}

func (a answer) floor() log {
	if a.humble {
		return 0
	}
	return a.log
}

// form founds a generation with the members that have answered.
func (x *step) form(i id, answers [size]answer, founders string) {
	if x.from.left.Bootstraps == 0 {
		return
	}
	for j := range x.from.members {
		if m := &x.from.members[j]; x.from.calm && x.from.established(m) && x.led(m) {
			return
		}
	}
	f, heard := x.draft(answers)
	for _, f.generation = range x.from.successors(max(heard, x.from.members[i].above)) {
		var invited []id
		for _, j := range i.others() {
			a, n := answers[j], &x.from.members[j]
			if x.Bootstraps && a.given && !a.outlived && a.log == x.from.tree[n.log].kept && n.term.generation < f.generation {
				invited = append(invited, j)
			}
		}
		for slow := range uint8(1) << len(invited) {
			if delays := uint8(bits.OnesCount8(slow)); delays <= x.from.left.Delays {
				s, m := x.begin(i)
				s.left.Bootstraps--
				s.left.Delays -= delays
				x.found(m, f)
				for n, j := range invited {
					if founder := &s.members[j]; slow&(1<<n) == 0 {
						x.found(founder, f)
					} else {
						founder.invitations = [2]bootstrap{f, founder.invitations[0]}
					}
				}
				x.offer("%v forms %v of %s", i, f.generation, founders)
			}
		}
	}
}

// draft returns a bootstrap but for its generation, and the highest that was heard of.
func (x *step) draft(answers [size]answer) (f bootstrap, heard generation) {
	for _, a := range answers {
		if x.outranks(a.log, f.floor) {
			f.floor = a.log
		}
		if heard = max(heard, a.term.generation, x.from.tree[a.log].term.generation); a.given && !x.Accepted {
			f.founding = f.with(a.trust, a.forgot)
		}
	}
	return f, heard
}

func (x *step) outranks(l, m log) bool {
	switch t := &x.from.tree; {
	case x.Roots && t[l].root != t[m].root:
		return t[l].root > t[m].root
	case x.Standing && t[l].standing != t[m].standing:
		return t.before(t[m].standing, t[l].standing)
	default:
		return t.before(m, l)
	}
}

// successors returns the generations that may follow one. They have the next counter,
// and random bits that fall before, between or after those that it already has.
func (s *state) successors(g generation) (next []generation) {
	base := (g/counterUnit + 1) * counterUnit
	var taken [counterUnit]bool
	note := func(g generation) {
		if g/counterUnit == base/counterUnit {
			taken[g%counterUnit] = true
		}
	}
	note(s.known)
	note(s.fence)
	for _, e := range s.tree {
		note(e.term.generation)
	}
	for _, m := range s.members {
		note(m.term.generation)
		for j := range m.said {
			note(m.said[j].term.generation)
			note(m.invitations[j].generation)
		}
	}
	var low generation
	for high := generation(1); high <= counterUnit; high++ {
		if high == counterUnit || taken[high] {
			if high-low > 1 {
				next = append(next, base+(low+high)/2)
			}
			low = high
		}
	}
	return next
}

// accept takes a bootstrap whose description of the member is still true. Loyalty to a
// leader could only delay that.
func (x *step) accept(i id) {
	for _, f := range x.from.members[i].invitations {
		if f.generation > x.from.members[i].term.generation {
			_, m := x.begin(i)
			x.found(m, f)
			x.offer("%v accepts %v", i, f.generation)
		}
	}
}

// found enters a new generation. The other founders hear of it at once, which is the
// soonest that they could act on it.
func (x *step) found(m *member, f bootstrap) {
	s := &x.next
	if x.SameRoot && s.tree[m.log].root != s.tree[f.floor].root {
		m.trust, m.proven = broken, false
	}
	x.enter(m, term{generation: f.generation}, f.floor, s.tree.before(f.floor, s.tree[m.log].kept))
	if m.founding = f.founding; !x.Accepted {
		return
	}
	for _, n := range s.members {
		if n.term.generation == f.generation && n.founding.all > f.all {
			f.founding = n.founding
		}
	}
	for i := range s.members {
		if n := &s.members[i]; n.inRaft() && n.term.generation == f.generation {
			n.founding = f.with(m.trust, m.forgot)
		}
	}
}

// enter starts Raft in a term, with the vote in it spent.
func (x *step) enter(m *member, at term, floor log, outranked bool) {
	s := &x.next
	switch {
	case !x.Bootstraps:
	case outranked && !x.Staged:
		s.erase(m)
	case at.generation != m.term.generation:
		m.log = s.tree[m.log].kept
	}
	if m.outranked = outranked && x.Staged && x.Humble; outranked && x.Bootstraps {
		m.trust, m.forgot, m.proven = broken, true, false
	}
	s.leave(m)
	m.role, m.term, m.floor, m.above, m.founding = follower, at, floor, 0, founding{}
	for j, f := range m.invitations {
		if f.generation <= at.generation {
			m.invitations[j] = bootstrap{}
		}
	}
}
