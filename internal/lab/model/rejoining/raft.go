package rejoining

// hears reports whether a member's Raft would see a message of some term.
func (x *step) hears(m *member, t term) bool {
	return m.inRaft() && (!x.Bootstraps || m.term.generation == t.generation)
}

// favours reports whether a member finds a candidate's log good enough.
func (x *step) favours(m, c *member) bool {
	t := &x.from.tree
	return x.hears(m, c.term) && (m.outranked || !t.before(c.log, m.log)) && !t.before(c.log, m.floor)
}

// campaign follows a pre-vote, which tells the candidate of any higher term. A leader
// may do it too, having given up.
func (x *step) campaign(i id) {
	c := &x.from.members[i]
	if x.from.left.Elections == 0 || !x.from.sure(c) {
		return
	}
	for _, j := range i.others() {
		voter := &x.from.members[j]
		lapsed := c.role == serving && !x.commits(i) // a stale member renews no lease of one that serves
		if !x.favours(voter, c) || x.from.calm && x.led(voter) && !lapsed {
			continue
		}
		stand := func() *state {
			s, c := x.begin(i)
			s.left.Elections--
			c.role, c.term = candidate, later(c.term, voter.term)
			c.term.election++
			return s
		}
		s := stand()
		s.elect(i, j)
		s.open(&s.members[i])
		x.offer("%v is elected by %v", i, j)
		if x.from.left.Delays > 0 {
			stand().left.Delays--
			x.offer("%v campaigns", i)
		}
	}
}

// led reports whether a member is a leader or a follower in a term that has both.
func (x *step) led(m *member) bool {
	leaders, all := 0, 0
	for _, n := range x.from.members {
		if n.inRaft() && n.term == m.term {
			if all++; n.role >= leader {
				leaders++
			}
		}
	}
	return m.inRaft() && leaders > 0 && all > 1
}

// vote answers a slow request. A vote on its way is a leader that has yet to do anything.
func (x *step) vote(i id) {
	m := &x.from.members[i]
	for _, j := range i.others() {
		if c := &x.from.members[j]; c.role == candidate && x.favours(m, c) && m.term.rank() < c.term.rank() {
			s, _ := x.begin(i)
			s.elect(j, i)
			x.offer("%v votes for %v", i, j)
		}
	}
}

func (s *state) elect(winner, voter id) {
	c, m := &s.members[winner], &s.members[voter]
	c.role, m.role, m.term = elected, follower, c.term
}

func (x *step) open(i id) {
	if x.from.members[i].role == elected {
		s, l := x.begin(i)
		s.open(l)
		x.offer("%v learns that it leads", i)
	}
}

func (s *state) open(l *member) {
	l.role = leader
	s.append(l, opening, 0)
}

func (s *state) append(l *member, k kind, learned facts) {
	for _, e := range s.tree {
		s.forked = s.forked || e.term == l.term && e.index > s.tree[l.log].index
	}
	s.setLog(l, s.tree.extend(l.log, l.term, k, learned))
}

// replicate gives a follower some of its leader's log. Two members then have it, which
// commits it if it ends in the leader's term, however late the leader may learn so.
func (x *step) replicate(i id) {
	l, t := &x.from.members[i], &x.from.tree
	if l.role < leader {
		return
	}
	for _, j := range i.others() {
		m := &x.from.members[j]
		// The leader may still have the entries that a laggard needs, but nothing rests on that.
		if !x.follows(m, l) || x.diverged(m, l) || x.from.calm && x.from.lags(m, l) {
			continue
		}
		for sent := l.log; sent != 0 && (!t.holds(m.log, sent) || sent == l.log && m.term != l.term); sent = t[sent].parent {
			s, m := x.begin(j)
			if sent != l.log {
				if s.left.Delays == 0 {
					break
				}
				s.left.Delays--
			}
			m.role, m.term = follower, l.term
			s.setLog(m, sent)
			if t[sent].term != l.term || t.holds(s.committed, sent) {
				x.offer("%v copies from %v", j, i)
			} else {
				x.commit(&s.members[i], sent)
				x.offer("%v copies from %v, which commits", j, i)
			}
		}
	}
}

func (x *step) commit(l *member, point log) {
	s, t := &x.next, &x.next.tree
	s.forked = s.forked || t[s.committed].term.generation == l.term.generation && !t.holds(point, s.committed)
	earlier := t.prefixes(s.committed)
	t.commit(point)
	s.ordered = s.ordered && t.inDoubt(point)
	l.role, s.committed, s.testifies = serving, point, x.testifies(s, l, point)
	if !s.testifies {
		return
	}
	// Only the leader that proposed a write confirms it.
	for ; t[point].term == l.term && !earlier.has(point); point = t[point].parent {
		if e := t[point]; e.kind == write || e.kind == declared {
			fact := e.facts &^ t[e.parent].facts
			if !t.inDoubt(point) { // the region that it was confirmed with has heard of the root
				s.known = max(s.known, e.root)
			}
			if s.confirmed |= fact; !t.inDoubt(point) || e.kind == declared {
				s.held |= fact
			}
		}
	}
	if !t.inDoubt(s.committed) {
		s.held = s.confirmed
	}
	if some(s, func(m member) bool { return m.damaged }) {
		s.excuseLosses()
	}
}

// write appends a lane's entry, or while the cell is in doubt, a promise. A partial cell
// makes one only to itself, in the second round of its own recovery.
func (x *step) write(i id) {
	if l := &x.from.members[i]; l.role == serving && x.from.left.Writes > 0 {
		s, l := x.begin(i)
		if s.left.Writes--; s.tree.inDoubt(l.log) && !x.testifies(s, l, l.log) {
			s.known = max(s.known, l.term.generation)
		}
		s.append(l, write, 1<<s.left.Writes)
		x.offer("%v proposes a write", i)
	}
}
