package history

import "slices"

// checkDurability finds a confirmed write that the true order lacks.
func checkDurability(p *partition) *finding {
	for _, op := range p.ops {
		if op.confirmed() && p.byID[op.ID].position == 0 {
			return found("a confirmed write is missing from the longest audit", op, p.audit)
		}
	}
	return nil
}

// checkExactlyOnce finds a write that took effect twice, or whose attempts were
// told different things.
func checkExactlyOnce(p *partition) *finding {
	for i, id := range p.audit.Journal {
		if w := p.byID[id]; w != nil && w.position != i+1 {
			return found("a write took effect twice", slices.Concat(w.attempts, w.refusals, []*Op{p.audit})...)
		}
	}
	for _, w := range p.writes {
		for _, op := range w.attempts {
			if op.answered() && (op.Outcome != w.answer.Outcome || op.Position != w.answer.Position) {
				return found("a repeat did not get the first outcome", w.answer, op)
			}
		}
	}
	return nil
}

// checkRefusals finds a write that took effect although its client was told that
// it had not.
func checkRefusals(p *partition) *finding {
	for _, w := range p.writes {
		switch {
		case w.position == 0:
		case len(w.attempts) == 0:
			return found("every attempt was refused, yet the write took effect", w.refusals[0], p.audit)
		case w.answer != nil && w.answer.Outcome == Aborted:
			return found("an aborted write took effect", w.answer, p.audit)
		}
	}
	return nil
}

// checkOneHome finds an epoch in which two regions were named as the home.
func checkOneHome(p *partition) *finding {
	byEpoch := map[string]*Op{}
	for _, op := range p.ops {
		if op.Kind != Route || op.Outcome != OK {
			continue
		}
		if earlier := byEpoch[op.Epoch]; earlier != nil && earlier.Home != op.Home {
			return found("one epoch has two homes", earlier, op)
		}
		byEpoch[op.Epoch] = op
	}
	return nil
}

// checkAnswers finds a reply that the interface does not allow, or one that a
// healthy node kept its client waiting for.
func checkAnswers(p *partition) *finding {
	for _, op := range p.ops {
		if op.Outcome == Invalid {
			return found("a reply is not one that the request can have", op)
		}
		excuses := func(f Fault) bool { return f.Overlaps(op) && slices.Contains(f.Down, op.Node) }
		if op.End-op.Start-op.Distance > AnswerBound+p.AnswerSlack && !slices.ContainsFunc(p.faults, excuses) {
			return found("a healthy node took longer than "+AnswerBound.String(), op)
		}
	}
	return nil
}
