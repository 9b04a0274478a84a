package rebuilding

// stale reports whether a leader's log cannot take a member on from where it is.
func (x *step) stale(m, l *member) bool {
	unfit := x.Gaps && m.gapped && (!l.gapped || m.applied < l.began)
	return m != l && (m.log.shared(&l.log) < max(m.applied, l.base) || unfit)
}

// ready reports whether a leader may give a member a copy.
func (x *step) ready(l, m *member) bool {
	return !x.Ready || l.log.point(l.applied).term == x.from.term || x.stale(m, l) && l.applied >= m.log.shared(&l.log)
}

// refuses reports whether a member keeps its data from a leader that has only a forfeit for it.
func (x *step) refuses(m, l *member) bool {
	return x.Spares && l.damaged && m.live != point{} && !x.sendsPart(l, m)
}

func (x *step) sendsPart(l, m *member) bool {
	return m.gapped && l.loading && !l.gapped && (m.live == l.live || !x.Fingerprints)
}

// presume has a leader apply records without a quorum, to have a copy to give. It is elected
// again after that, which the model does not count.
func (x *step) presume(i id) {
	l, m := x.from.leader(), &x.from.members[i]
	if !x.Presumes || l == nil || !x.stale(m, l) || x.ready(l, m) {
		return
	}
	s, _ := x.begin(i)
	next := s.leader()
	x.applyUpTo(next, m.log.shared(&l.log))
	next.began = next.applied
	x.offer(i, "the leader presumes what it shares with %v")
}

// ask begins a rebuild, as far as its first chunk.
func (x *step) ask(i id) {
	l, m := x.from.leader(), &x.from.members[i]
	if l == nil || l == m || m.rebuild.staging {
		return
	}
	// One that is damaged may be stale too, and not have heard.
	if m.damaged && !m.loading && !l.damaged && !l.loading && x.ready(l, m) {
		_, next := x.begin(i)
		next.rebuild = rebuild{staging: true, log: l.log.upTo(l.applied), banks: l.banks}
		x.offer(i, "%v begins to mend itself from the leader")
	}
	switch {
	case !x.stale(m, l):
	case !x.Staged && m.log.length > 0:
		_, m := x.begin(i)
		*m = member{}
		x.offer(i, "%v erases its data")
	case x.AppliesAll && !m.gapped && m.applied < m.log.length:
		_, m := x.begin(i)
		x.applyUpTo(m, m.log.length)
		x.offer(i, "%v is stale, and presumes its whole log")
	case x.ready(l, m) && !x.refuses(m, l):
		_, next := x.begin(i)
		r := rebuild{staging: true, stale: true, partOnly: x.sendsPart(l, m), log: l.log.upTo(l.applied), banks: l.banks}
		if !r.partOnly {
			r.part, r.gapped = point{}, l.loading
		}
		next.rebuild, next.part, next.gapped = r, point{}, m.loading
		x.offer(i, "%v begins to stage the leader's data")
	}
}

func (x *step) drop(i id) {
	if x.from.members[i].rebuild.staging {
		_, m := x.begin(i)
		m.rebuild = rebuild{}
		x.offer(i, "%v drops its copy")
	}
}

// finish stages the rest of a copy, saves the checkpoint that switches banks, and resets the log.
func (x *step) finish(i id) {
	was := &x.from.members[i]
	r := was.rebuild
	if !r.staging {
		return
	}
	if r.partOnly {
		r.live, r.damaged = was.live, was.damaged
	}
	switched := member{log: r.log, base: r.applied, banks: r.banks, saved: r.banks}
	continued := switched
	if was.log.has(&r.log) {
		continued.log = was.log
	}
	_, m := x.begin(i)
	if *m = switched; x.KeepsLog && !r.stale {
		*m = continued
	}
	x.offer(i, "%v switches to its copy")
	if x.from.left.Crashes == 0 {
		return
	}
	// The reset is not written down, so a tail that follows the copy comes back until it is overwritten.
	s, m := x.begin(i)
	*m = continued
	s.restart(m)
	x.offer(i, "%v switches to its copy, and crashes")
	if !x.SavesFirst {
		s, m := x.begin(i)
		m.log = m.log.upTo(m.saved.applied)
		s.restart(m)
		x.offer(i, "%v resets its log, and crashes before the checkpoint is durable")
	}
}

// unblock has an operator empty a member whose data keeps a damaged leader from its quorum.
func (x *step) unblock(i id) {
	l, m := x.from.leader(), &x.from.members[i]
	waits := func(m *member) bool { return m.silent || x.stale(m, l) && x.refuses(m, l) }
	if x.from.calm && l != nil && waits(m) && x.from.count(waits) == 2 {
		_, m := x.begin(i)
		*m = member{}
		x.offer(i, "an operator empties %v")
	}
}
