package splitting

import "github.com/homestead-db/homestead/internal/lab/model"

// step lists what can happen in one state.
type step struct {
	Rules
	from  state
	steps *model.Steps[state]
}

// offer adds the step that a change makes, if that is allowed and makes any.
func (x step) offer(allowed bool, change func(*state), format string, args ...any) {
	if !allowed {
		return
	}
	s := x.from
	if change(&s); s != x.from {
		x.steps.Add(&s, format, args...)
	}
}

func (x step) all() {
	for id := range uint8(len(x.from.lanes)) {
		x.lane(id)
	}
	for i := range x.from.movers {
		x.move(i)
		x.offer(x.from.movers[i].proposal.sent && !x.from.child.hidden, func(s *state) { x.arrive(s, &s.movers[i]) }, "mover %d's step arrives", i)
	}
	x.useChild()
	x.fail()
	x.giveUp()
}

func (l *log) add(e entry) { l.entries[l.head], l.head = e, l.head+1 }

func (x step) lane(id uint8) {
	f := &x.from
	l := &f.lanes[id]
	owns := !l.closed && !x.withholds(f) && f.home(f.final()) == id && l.count(handoff, l.head) == 0
	x.offer(owns && f.left.Writes > 0, func(s *state) { s.left.Writes--; s.lanes[id].add(write) }, "lane %d takes a write", id)
	x.offer(owns && id == 0 && f.left.Handoffs > 0, func(s *state) { s.left.Handoffs--; s.lanes[id].add(handoff) }, "the partition is handed off")
	x.offer(l.final < l.head, func(s *state) { s.lanes[id].final++ }, "lane %d's next entry is final", id)
	x.offer(id == 0 || l.count(write, l.final) == 0 || f.home(f.replica.applied) == id, func(s *state) {
		s.replica.applied[id], s.replica.fresh[id] = l.final, true
	}, "the replica catches up in lane %d", id)
}

func (x step) useChild() {
	f := &x.from
	x.offer((!f.noted || !x.StartOnce) && (!f.child.begun || f.child.hidden), func(s *state) {
		s.child = child{begun: true, writes: s.child.writes}
	}, "a leader of the parent, in any region, starts the child empty")
	x.offer(x.serves(&f.child) && f.left.Writes > 0, func(s *state) {
		s.left.Writes--
		s.child.writes++
		s.child.data = after(s.child.data.counter + 1)
	}, "the child takes a write")
	x.offer(f.child.writes > 0, func(s *state) { s.replica.copied = true }, "the replica applies the copy")
	x.offer(f.child.writes > 0 && (f.replica.copied || !f.child.linked), func(s *state) { s.replica.written = true }, "the replica applies the child's write")
}

// closed reports whether a mover takes the parent to have stopped, and where.
func (x step) closed() (at cursor, all bool) {
	f := &x.from
	seen := f.final()
	if !x.CloseIsFinal {
		seen = cursor{f.lanes[0].head, f.lanes[1].head}
	}
	if !x.CloseEvery {
		return f.final(), f.lanes[0].count(closing, seen[0]) > 0
	}
	return f.final(), int(f.count(closing, seen)) == len(f.lanes)
}

func (x step) move(i int) {
	f := &x.from
	m := &f.movers[i]
	if !m.runs || m.proposal.sent {
		return
	}
	x.offer(f.child.begun, func(s *state) { s.noted = true }, "mover %d notes that the child has begun", i)
	x.offer(f.noted && !m.knows && !f.child.hidden, func(s *state) { s.movers[i].knows, s.movers[i].record = true, s.child.record }, "mover %d reads the child", i)
	switch r := m.record; {
	case !m.knows:
	case r.stage < filled && r.rollback < f.rollback && x.DropOlder:
		x.propose(i, true, proposal{record: record{stage: clearing, rollback: f.rollback}}, "gives up a copy from before the rollback")
	case r.stage < filled && f.passed < f.rollback:
		x.offer(true, func(s *state) { s.passed = s.rollback }, "mover %d lets the parent serve the range again", i)
	default:
		x.fill(i)
		x.switchOver(i)
	}
}

func (x step) propose(i int, allowed bool, p proposal, what string) {
	r := x.from.movers[i].record
	p.serial, p.rollback, p.sent = r.serial+1, max(p.rollback, r.rollback), true
	x.offer(allowed, func(s *state) {
		if s.movers[i].proposal = p; p.stage == clearing && r.stage == following && p.rollback == r.rollback {
			s.left.Gaps--
		}
	}, "mover %d %s", i, what)
}

func (x step) fill(i int) {
	f := &x.from
	m := &f.movers[i]
	switch r := m.record; r.stage {
	case empty:
		x.propose(i, true, proposal{record: record{stage: copying, cursor: f.final()}, snapshot: !f.deleted, writes: f.count(write, f.final())}, "sends half of a snapshot")
	case copying:
		x.propose(i, m.copies, proposal{record: record{stage: following, cursor: r.cursor}, snapshot: m.proposal.snapshot, writes: m.proposal.writes}, "sends the rest")
		x.propose(i, !m.copies, proposal{record: record{stage: clearing}}, "gives the copy up")
	case clearing:
		x.propose(i, true, proposal{}, "has the child emptied")
	case following:
		next := proposal{record: record{stage: following, cursor: f.final()}, writes: f.count(write, f.final()) - f.count(write, r.cursor)}
		x.propose(i, r.cursor != f.final(), next, "sends entries")
		x.propose(i, f.left.Gaps > 0, proposal{record: record{stage: clearing}}, "meets a gap")
	case filled, linked, open:
	}
}

func (x step) switchOver(i int) {
	f := &x.from
	m := &f.movers[i]
	r := m.record
	for id := range f.lanes {
		l := &f.lanes[id]
		x.offer(r.stage >= following && l.count(closing, l.head) == 0, func(s *state) {
			s.lanes[id].add(closing)
			s.lanes[id].closed = true
		}, "mover %d closes lane %d", i, id)
	}
	at, closed := x.closed()
	x.propose(i, r.stage == following && closed && (r.cursor == at || !x.Drain), proposal{record: record{stage: filled}}, "ends the copy")
	x.offer(closed && !m.waited, func(s *state) {
		s.movers[i].waited = true
		for id, applied := range s.replica.applied {
			s.replica.fresh[id] = s.replica.fresh[id] && applied == at[id]
		}
	}, "mover %d waits out the staleness bound", i)
	x.offer(closed && !m.waited && f.replica.applied == at, func(s *state) { s.movers[i].waited = true }, "mover %d hears that the replica has the closes", i)
	x.offer(r.stage == filled && !f.child.hidden, func(s *state) { s.child.linked = true }, "mover %d links the child's lanes", i)
	x.propose(i, r.stage == filled && (f.child.linked || !x.Link), proposal{record: record{stage: linked}}, "stores that they are linked")
	x.propose(i, r.stage == linked && (m.waited || !x.WaitOut), proposal{record: record{stage: open}}, "opens the child")
	x.offer(closed && (r.stage == open || !x.DeleteLast), func(s *state) { s.deleted = true }, "mover %d deletes the parent's copy", i)
}

func (x step) arrive(s *state, m *mover) {
	c, p := &s.child, m.proposal
	if m.proposal.sent = false; x.CompareSerial && p.serial != c.serial+1 {
		*m = mover{runs: m.runs && m == &s.movers[0], waited: m.waited}
		return
	}
	switch {
	case p.stage == empty && x.ClearFirst:
		c.data = data{}
	case p.stage == copying:
		c.data.key = c.data.key || p.snapshot && p.writes == 0
	case p.snapshot:
		c.data.counter = p.writes
	case p.writes > 0 && c.stage != copying:
		c.data = after(c.data.counter + p.writes)
	}
	if c.record = p.record; !m.runs || m != &s.movers[0] { // one that is deposed learns of that by now
		*m = mover{}
	} else if m.record, m.copies = p.record, p.stage == copying; !m.copies {
		m.proposal = proposal{}
	}
}

// replaceOwner drops what a lane has that is not final. The first lane's owner runs the mover, and the next starts another.
func (x step) replaceOwner(s *state, id int, survives bool) {
	l := &s.lanes[id]
	clear(l.entries[l.final:])
	l.head, l.closed = l.final, x.CloseIsStored && l.count(closing, l.final) > 0
	if old := s.movers[0]; id == 0 {
		if !survives {
			old = mover{proposal: old.proposal}
		}
		s.movers = [2]mover{{runs: true}, old}
	}
}

func (x step) fail() {
	f := &x.from
	for id := range f.lanes {
		x.offer(f.left.Takeovers > 0, func(s *state) { s.left.Takeovers--; x.replaceOwner(s, id, true) }, "lane %d is taken over", id)
		x.offer(f.left.Losses > 0, func(s *state) {
			s.left.Losses--
			s.replica = replica{}
			x.replaceOwner(s, id, false)
		}, "the region of lane %d is lost", id)
	}
	for position := range f.replica.applied[0] + 1 {
		x.offer(f.left.OldDisks > 0, func(s *state) {
			s.left.OldDisks--
			s.replica = replica{applied: cursor{position}}
			x.replaceOwner(s, 0, false)
		}, "a region comes back on disks from entry %d", position)
	}
	x.offer(f.left.Outages > 0 && f.child.begun, func(s *state) { s.left.Outages--; s.child.hidden = true }, "the child's disks go missing")
	x.offer(true, func(s *state) { s.child.hidden = false }, "the child's disks return")
}

// giveUp lists an operator's orders. A step that is on its way to the child outlasts them.
func (x step) giveUp() {
	f := &x.from
	for kept := range f.lanes[0].final + 1 {
		x.offer(f.left.Rollbacks > 0, func(s *state) {
			s.left.Rollbacks--
			s.rollback++
			s.lanes[0].final, s.lanes[1] = kept, log{}
			s.givenUp = f.count(write, f.final()) - s.count(write, s.final())
			s.noted, s.deleted, s.replica = s.noted && kept > 0, false, replica{}
			x.replaceOwner(s, 0, false)
		}, "the parent is rolled back to entry %d", kept)
	}
	// Once a mover has seen the child open, it may delete the only other copy.
	x.offer(f.left.Wipes > 0 && f.child.begun && f.movers[0].record.stage < open && !f.deleted, func(s *state) {
		s.left.Wipes--
		s.child, s.replica.copied, s.replica.written = child{begun: true}, false, false
	}, "the child is given up, and started empty")
}
