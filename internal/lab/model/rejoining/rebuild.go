package rejoining

// A member is stale if it cannot go on from its leader's log, and then needs a copy of the
// leader's data. Package rebuilding has what happens in its banks meanwhile.

// A dataCopy is a leader's data as of some point.
type dataCopy struct {
	staged  bool
	point   log
	forfeit bool // its source was damaged, so it has no data
}

// checkpoint saves what a member has applied. Its log may then begin there.
func (x *step) checkpoint(i id) {
	m, t := &x.from.members[i], &x.from.tree
	if x.from.left.Checkpoints == 0 {
		return
	}
	for point := m.log; point != m.applied; point = t[point].parent {
		if t[point].committed && t[point].kept == point {
			s, m := x.begin(i)
			s.left.Checkpoints--
			m.applied = point
			x.offer("%v saves a checkpoint at entry %d", i, t[point].index)
		}
	}
}

// diverged reports whether a leader's log lacks what a member has applied, or else established
// entries that may have been committed before a recovery went on without them.
func (x *step) diverged(m, l *member) bool {
	t := &x.from.tree
	return !t.holds(l.log, m.applied) || x.KeepsTails && t[m.log].root < t[l.log].root && !t.holds(l.log, t[m.log].standing)
}

// lags reports whether a member needs entries that a leader may have let go of.
func (s *state) lags(m, l *member) bool { return !s.tree.holds(m.log, l.applied) }

// follows reports whether a member would answer a leader's heartbeat.
func (x *step) follows(m, l *member) bool {
	return l.role >= leader && x.hears(m, l.term) && m.term.rank() <= l.term.rank()
}

// stale reports whether a member may be told so by a leader.
func (x *step) stale(m, l *member) bool {
	return x.follows(m, l) && (x.diverged(m, l) || x.from.lags(m, l))
}

// needed returns how far a leader must have applied its log, for a copy to have all that
// counts in a member's. The leader knows only where the member's entries end, and its established ones.
func (x *step) needed(m, l *member) log {
	t, shared, recovery := &x.from.tree, l.log, log(0)
	if !x.Ready {
		return 0
	}
	end := t[t[m.log].standing]
	if x.Tentative {
		end = t[t[m.log].kept]
	}
	for t[shared].term == l.term || t[shared].term.rank() > end.term.rank() || t[shared].index > end.index {
		shared = t[shared].parent
	}
	if !t.holds(l.log, t[m.log].standing) { // its tail may have been logged again, anywhere
		for shared = l.log; t[shared].term == l.term; {
			shared = t[shared].parent
		}
		if !x.Tentative {
			shared = t[shared].standing
		}
	}
	if x.Recovered && t[m.log].root != t[l.log].root {
		for recovery = l.log; recovery != 0 && t[recovery].kind <= intact; {
			recovery = t[recovery].parent
		}
	}
	return t[t.highest(shared, recovery)].kept
}

// presume has a leader that cannot commit apply entries without a quorum, to have a copy to give.
func (x *step) presume(i id) {
	l := &x.from.members[i]
	for _, j := range i.others() {
		if m := &x.from.members[j]; x.Presumes && l.role == leader && x.stale(m, l) && !x.from.tree.holds(l.applied, x.needed(m, l)) {
			s, next := x.begin(i)
			s.left.Elections++ // or else a budget would not reach as far as one without rebuilds
			next.role = follower
			next.term.election++
			next.applied = x.needed(m, next) // in its next term, or it might have to presume for ever
			x.offer("%v steps down, and presumes its log as far as %v needs it", i, j)
		}
	}
}

// rebuild gives a stale member a copy of what its leader has applied.
func (x *step) rebuild(i id) {
	l, t := &x.from.members[i], &x.from.tree
	for _, j := range i.others() {
		m := &x.from.members[j]
		switch {
		case !x.stale(m, l) || x.refuses(m, l):
			continue
		case !x.Staged && m.log != 0:
			s, m := x.begin(j)
			s.erase(m)
			x.offer("%v erases its data, to be rebuilt from %v", j, i)
			continue
		}
		for point := l.log; t.holds(point, l.applied) && t.holds(point, x.needed(m, l)); point = t[point].parent {
			// It learns of a commit only by one of its own, and perhaps late.
			if point == l.applied || t[point].committed && t[point].term == l.term {
				x.send(i, j, dataCopy{true, t[point].kept, l.damaged})
			}
			if point == 0 {
				break
			}
		}
	}
}

// refuses reports whether a member keeps its data, sound or not, from a leader that has none to give.
func (x *step) refuses(m, l *member) bool { return x.Spares && l.damaged && m.log != 0 }

func (x *step) send(from, to id, c dataCopy) {
	stage := func() (*state, *member) {
		s, m := x.begin(to)
		m.role, m.term, m.copy = follower, s.members[from].term, c
		return s, m
	}
	s, m := stage()
	s.switchBanks(m)
	x.offer("%v switches to %v's data as of entry %d", to, from, x.from.tree[c.point].index)
	if x.from.left.Delays > 0 {
		s, _ := stage()
		s.left.Delays--
		x.offer("%v stages %v's data as of entry %d", to, from, x.from.tree[c.point].index)
	}
}

// finishCopy ends a slow one.
func (x *step) finishCopy(i id) {
	if x.from.members[i].copy.staged {
		s, m := x.begin(i)
		s.switchBanks(m)
		x.offer("%v switches to its copy", i)
	}
}

// voidCopy drops one that was asked for with another log, or in another generation.
func (x *step) voidCopy(m, was *member) {
	if m.copy == was.copy && (x.Voids && m.log != was.log || m.term.generation != was.term.generation || m.role >= leader) {
		m.copy = dataCopy{}
	}
}

func (s *state) switchBanks(m *member) {
	c, had, t := m.copy, s.holdings(m), &s.tree
	if !m.outranked {
		m.floor = t.highest(m.floor, m.log)
	}
	marked := t[m.log].kept
	if passed := t[c.point].term.generation == t[marked].term.generation && !t.before(c.point, marked); !passed && !t.holds(c.point, marked) {
		m.trust, m.proven = broken, false
	}
	s.setLog(m, c.point)
	m.applied, m.damaged, m.copy, m.outranked = c.point, c.forfeit, dataCopy{}, false
	if lost := had & s.held &^ s.readable(m); lost != 0 {
		m.discarded, s.lowered = m.discarded|lost, true
	}
}

// erase is a switch to nothing, after which the member counts as an empty disk.
func (s *state) erase(m *member) {
	floor := m.floor
	m.copy = dataCopy{}
	s.switchBanks(m)
	m.floor = floor
	m.trust, m.forgot, m.proven = broken, true, false
}

// spoil damages a member's store, and leaves its log sound.
func (x *step) spoil(i id) {
	if x.from.left.Damages > 0 && !x.from.members[i].damaged {
		s, m := x.begin(i)
		s.left.Damages--
		m.damaged, m.discarded = true, 0
		s.excuseLosses()
		x.offer("%v's store is damaged", i)
	}
}

// mend gives a damaged member the data of a sound leader whose log it has, or a leader another region's.
func (x *step) mend(i id) {
	s, m := &x.from, &x.from.members[i]
	relieves := func(l member) bool { return !l.damaged && s.settled(&l) && m.log == l.log && x.follows(m, &l) }
	if m.damaged && (some(s, relieves) || s.settled(m) && x.commits(i) && !s.tree.inDoubt(m.log)) {
		_, m := x.begin(i)
		m.damaged = false
		x.offer("%v's data is mended", i)
	}
}

// commits reports whether a leader has a follower that takes its entries.
func (x *step) commits(i id) bool {
	l := &x.from.members[i]
	takes := func(j id) bool { m := &x.from.members[j]; return x.follows(m, l) && !x.stale(m, l) }
	return takes(i.others()[0]) || takes(i.others()[1])
}

// unblock has an operator empty a member whose data keeps a damaged leader from its quorum.
func (x *step) unblock(i id) {
	l := &x.from.members[i]
	for _, j := range i.others() {
		if m := &x.from.members[j]; x.from.calm && x.Attended && x.stale(m, l) && x.refuses(m, l) && !x.commits(i) {
			s, m := x.begin(j)
			s.erase(m)
			x.offer("an operator empties %v", j)
		}
	}
}

// readable returns the writes that a member's disk has.
func (s *state) readable(m *member) facts {
	if m.damaged {
		return 0
	}
	return s.tree[m.log].facts
}

// holdings leaves out those that a recovery has fetched, until it is committed.
func (s *state) holdings(m *member) facts {
	l := m.log
	for l != 0 && !s.tree[l].committed {
		l = s.tree[l].parent
	}
	return s.tree[l].facts & s.readable(m)
}

// excuseLosses gives up the writes that faults have taken from every disk. What a member has
// discarded by itself is no excuse.
func (s *state) excuseLosses() {
	left := s.onDisks()
	for _, m := range s.members {
		left |= m.discarded
	}
	s.held &= left
}
