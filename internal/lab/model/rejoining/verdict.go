package rejoining

// declaration is the fact that an operator has given up on the absent member. If it lasts
// like a confirmed write, that member's log never comes back.
const declaration facts = 1 << 7

// testifies reports whether other regions rely on a leader's log, up to a point.
func (x *step) testifies(s *state, l *member, point log) bool {
	e := s.tree[point]
	switch {
	case !s.tree.inDoubt(point):
		return !x.Fence || e.root >= s.fence
	case e.standing == point:
		return true
	}
	return !x.Absence || l.founding.all == size || x.Rootless && e.dismissed == l.term.generation
}

// settled reports whether a member leads, and has committed all of its log.
func (s *state) settled(l *member) bool { return l.role == serving && l.log == s.committed }

// recover ends a doubt, once every other region has recorded the generation and reported.
func (x *step) recover(i id) {
	if l := &x.from.members[i]; x.from.settled(l) && x.led(l) && x.from.tree.inDoubt(l.log) && !x.from.dark && x.from.known <= l.term.generation {
		s, l := x.begin(i)
		s.known, s.fence = l.term.generation, l.term.generation
		s.append(l, recovered, s.confirmed)
		x.offer("%v ends a recovery from the other regions", i)
	}
}

// hearOfLaterRoot acts on another region's word that it knows of one.
func (x *step) hearOfLaterRoot(i id) {
	l := &x.from.members[i]
	if !x.from.settled(l) {
		return
	}
	switch s, l := x.begin(i); {
	case !s.tree.inDoubt(l.log) && x.Fence && s.known > s.tree[l.log].root:
		s.append(l, refusal, 0)
	case s.known <= l.term.generation:
		return
	case x.Bootstraps:
		s.leave(l)
		l.above = s.known
	default:
		l.role, l.term = follower, term{generation: s.successors(s.known)[0]}
	}
	x.offer("%v hears that another region knows of %v", i, x.from.known)
}

// obey takes an operator's order, with the help of a follower. One that vouches for the
// disks is true. A dismissal may instead be found in the log.
func (x *step) obey(i id) {
	l, ordering := &x.from.members[i], x.from.left.Orders > 0
	if !x.from.settled(l) || x.from.established(l) {
		return
	}
	for _, j := range i.others() {
		m, third, last := &x.from.members[j], size-i-j, x.from.tree[l.log]
		if !m.inRaft() || m.term != l.term || x.diverged(m, l) { // which takes no entries
			continue
		}
		// Any one region will do, so it may know only what all of them do.
		witnessed := !x.Witnessed || x.from.fence <= l.term.generation
		if ordering && witnessed && l.founding.honest >= quorum && !last.doubt {
			s, l := x.commitOrder(i, j, order)
			x.witness(l)
			s.append(l, vouched, 0)
			x.offer("an operator vouches to %v for the rebooted disks, and %v logs the order", i, j)
		}
		if l.founding.all == size {
			continue
		}
		if x.Rootless {
			if ordering {
				s, l := x.commitOrder(i, j, excuse)
				s.held &= s.tree[l.log].facts
				x.offer("an operator declares to %v that %v is lost, and %v logs the order", i, third, j)
			}
			continue
		}
		if !witnessed {
			continue
		}
		if ordering {
			s, l := x.commitOrder(i, j, dismissal)
			s.members[third].named, s.ordered = true, true
			x.witness(l)
			s.declare(l)
			x.offer("an operator declares to %v that %v is lost, and %v logs the order", i, third, j)
		}
		open := last.dismissed == l.term.generation || !x.Lapse || !x.from.dark && x.from.known < last.dismissed
		if last.dismissed != 0 && x.from.members[third].named && open {
			s, l := x.begin(i)
			x.witness(l)
			s.declare(l)
			x.offer("%v finds that %v was declared lost, and goes on without it", i, third)
		}
	}
}

// witness has some other region record a leader's generation.
func (x *step) witness(l *member) {
	if x.Witnessed {
		x.next.known = max(x.next.known, l.term.generation)
	}
}

// commitOrder begins a step with the record that must precede an order's root.
func (x *step) commitOrder(leader, follower id, k kind) (*state, *member) {
	s, l := x.begin(leader)
	s.left.Orders--
	s.append(l, k, 0)
	s.setLog(&s.members[follower], l.log)
	x.commit(l, l.log)
	return s, l
}

// declare gives up what only the absent member has. That is excused while the order is in force.
func (s *state) declare(l *member) {
	if s.ordered {
		s.held &= s.tree[l.log].facts
	}
	s.append(l, declared, declaration)
}
