package rebuilding

import "github.com/homestead-db/homestead/internal/lab/model"

// step lists what can happen in one state. Each method tests the state in from,
// changes a copy, and offers it.
type step struct {
	Rules
	from, next state
	steps      *model.Steps[state]
}

func (x *step) all() {
	for _, act := range [...]func(*step, id){
		(*step).apply, (*step).replicate, (*step).finish, (*step).ask, (*step).presume, (*step).propose, (*step).elect,
		(*step).unblock, (*step).drop, (*step).checkpoint, (*step).crash, (*step).lose, (*step).spoil,
	} {
		for i := range id(len(x.from.members)) {
			if !x.from.members[i].silent {
				act(x, i)
			}
		}
	}
}

// begin starts a step by a member, and returns the state and the member to change.
func (x *step) begin(i id) (*state, *member) {
	x.next = x.from
	return &x.next, &x.next.members[i]
}

// offer ends a step that is no fault of a disk's, and so must cost the member nothing.
func (x *step) offer(i id, format string) {
	s, was, m := &x.next, &x.from.members[i], &x.next.members[i]
	if !s.calm {
		s.discarded = m.restorable(&s.committed) < was.restorable(&s.committed)
		s.unlogged = m.logged(&s.committed) < was.logged(&s.committed)
	}
	x.steps.Add(s, format, i)
}

func (x *step) elect(i id) {
	c := &x.from.members[i]
	favours := func(m *member) bool { return !m.silent && !c.log.last().before(m.log.last()) }
	if x.from.left.Elections == 0 || !c.log.has(&x.from.committed) || x.from.count(favours) < 2 {
		return
	}
	s, c := x.begin(i)
	if l := s.leader(); l != nil {
		l.leads, l.began = false, 0
	}
	s.left.Elections--
	s.term++
	c.leads, c.began, c.rebuild, c.log = true, c.applied, rebuild{}, c.log.with(record{s.term, opening})
	x.offer(i, "%v is elected")
}

// propose has a leader that has applied its whole log add to it.
func (x *step) propose(i id) {
	l, left := &x.from.members[i], x.from.left
	if !l.leads || l.applied < l.log.length {
		return
	}
	add := func(k kind, left Budget, format string) {
		s, l := x.begin(i)
		s.left, l.log = left, l.log.with(record{s.term, k})
		x.offer(i, format)
	}
	if l.loading && (!l.gapped || !x.Refreezes) {
		add(lastChunk, left, "%v logs the load's last chunk")
	}
	if left := left; left.Loads > 0 && (!x.from.calm || l.gapped || l.damaged && !l.loading) {
		left.Loads--
		add(firstChunk, left, "%v begins a load")
	}
	if left.Writes > 0 && !l.loading {
		left.Writes--
		add(write, left, "%v logs a write")
	}
}

// replicate gives a follower the next of its leader's records, which commits any of the leader's own.
func (x *step) replicate(i id) {
	l, m := x.from.leader(), &x.from.members[i]
	if l == nil || m.log.has(&l.log) || x.stale(m, l) {
		return
	}
	s, m := x.begin(i)
	if m.log = l.log.upTo(m.log.shared(&l.log) + 1); m.log.last().term == s.term && m.log.length > s.committed.length {
		s.committed = m.log
	}
	if m.rebuild.stale {
		m.rebuild = rebuild{}
	}
	x.offer(i, "%v takes a record")
}

// apply takes a member on by a record that its leader knows to be committed.
func (x *step) apply(i id) {
	l, m := x.from.leader(), &x.from.members[i]
	if l == nil {
		return
	}
	known := l.applied
	if x.from.committed.last().term == x.from.term {
		known = x.from.committed.length
	}
	if m.applied < min(known, m.log.shared(&l.log)) {
		_, m := x.begin(i)
		x.applyUpTo(m, m.applied+1)
		x.offer(i, "%v applies a record")
	}
}

func (x *step) applyUpTo(m *member, index uint8) {
	for m.applied < index {
		m.apply(&m.log)
		switch k := m.log.records[m.applied-1].kind; {
		case k < firstChunk:
		case x.Yields:
			m.rebuild = rebuild{}
		case m.rebuild.staging:
			m.rebuild.live, m.part = garbage, garbage
		}
	}
}

// checkpoint makes a member's banks durable, and lets its log go. A rebuild that keeps the log holds that.
func (x *step) checkpoint(i id) {
	if m := &x.from.members[i]; x.from.left.Checkpoints > 0 && (m.saved != m.banks || m.base < m.applied) {
		s, m := x.begin(i)
		s.left.Checkpoints--
		if m.saved = m.banks; !m.rebuild.staging || m.rebuild.stale {
			m.base = m.applied
		}
		x.offer(i, "%v saves a checkpoint")
	}
}

func (x *step) crash(i id) {
	if x.from.left.Crashes > 0 {
		s, m := x.begin(i)
		s.restart(m)
		x.offer(i, "%v crashes")
	}
}

func (s *state) restart(m *member) {
	s.left.Crashes--
	*m = member{log: m.log, base: m.base, banks: m.saved, saved: m.saved}
}

// lose empties a disk. The cell would recover from other regions if that had the last whole log.
func (x *step) lose(i id) {
	if x.from.left.Losses == 0 {
		return
	}
	s, m := x.begin(i)
	s.left.Losses--
	if *m = (member{}); s.count(func(m *member) bool { return m.log.has(&s.committed) }) > 0 {
		x.steps.Add(s, "%v's disk is emptied", i)
	}
}

func (x *step) spoil(i id) {
	if x.from.left.Damages > 0 && !x.from.members[i].damaged {
		s, m := x.begin(i)
		s.left.Damages--
		m.damaged = true
		m.saved = m.banks // or else the damage might be to a bank that a crash would take back
		x.steps.Add(s, "%v's store is damaged", i)
	}
}
