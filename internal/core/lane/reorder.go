package lane

import "slices"

// A reorderBuffer is where a lane's batches wait, between being taken in and being proposed, for the
// handoffs that they follow. Two lanes may wait for each other in turn, so a batch leaves in parts.
type reorderBuffer struct {
	batches []*Batch
	bytes   int
	// passed is the highest end of the batches that have left, for as long as some are yet to be stored.
	passed Point
}

// enter takes a batch that would be accepted under the present promise.
func (l *reorderBuffer) enter(b *Batch, promised Epoch) {
	b.Promised = max(b.Promised, promised)
	l.batches, l.bytes = append(l.batches, b), l.bytes+b.weight()
}

// leave returns the first batch, or only its first n entries if it has more.
func (l *reorderBuffer) leave(n int) *Batch {
	b := l.batches[0]
	if n < len(b.Entries) {
		rest := *b
		b.Entries = b.Entries[:n:n]
		rest.Prev, rest.Entries = b.End(), rest.Entries[n:]
		l.batches[0] = &rest
	} else {
		l.batches = slices.Delete(l.batches, 0, 1)
	}
	if l.bytes -= b.weight(); l.passed.Before(b.End()) {
		l.passed = b.End()
	}
	return b
}

// awaits reports whether a handoff is neither in the cell's log nor proposed for it. A log
// that ends no lower than a final entry contains it.
func (e *Replicator) awaits(h Handoff) bool {
	return e.state.lacks(h) && e.lanes[h.Lane].intake.lobby.passed.Before(h.Point)
}

// admit proposes all that need wait no longer.
func (e *Replicator) admit() {
	for more := true; more; {
		more = false
		for _, t := range e.lanes {
			for len(t.intake.lobby.batches) > 0 && e.admitFirst(t) {
				more = true
			}
		}
	}
}

func (e *Replicator) admitFirst(t *track) (admitted bool) {
	l := &t.intake.lobby
	b := l.batches[0]
	n := firstLacking(b.Entries, e.awaits)
	if n < 0 {
		n = len(b.Entries)
	} else if n == 0 {
		return false
	}
	e.env.Propose(l.leave(n))
	return true
}

// clearLobby drops the batches that may wait in vain. A handoff is lost only with a recovery that seals
// every lane, and a cell in doubt fetches no more than it has to adopt. What is still wanted is fetched again.
func (e *Replicator) clearLobby(t *track) {
	in := &t.intake
	l := &in.lobby
	if len(l.batches) == 0 {
		return
	}
	sealed := t.log.Promised > max(l.batches[0].Epoch, l.batches[0].Promised)
	if !sealed && !e.superseded && !e.state.Loading && (!e.InDoubt() || in.adopt != nil) {
		return
	}
	e.logger.Debug("dropping entries that waited for a handoff")
	if in.expected = t.log.Last(); in.expected.Before(l.passed) {
		in.expected = l.passed
	}
	in.proposedBytes, in.matched = in.proposedBytes-l.bytes, Point{}
	l.batches, l.bytes = nil, 0
}

// keepBidding gives more time to the takeovers whose entries wait for a lane that has just grown.
func (e *Replicator) keepBidding(grown ID) {
	for _, t := range e.lanes {
		if o, waiting := t.takeover, t.intake.lobby.batches; o != nil && o.phase == adopting && len(waiting) > 0 &&
			firstLacking(waiting[0].Entries, func(h Handoff) bool { return h.Lane == grown && e.awaits(h) }) == 0 {
			o.deadline = e.env.Now() + phaseTimeout
		}
	}
}
