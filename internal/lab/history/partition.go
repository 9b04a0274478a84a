package history

import (
	"cmp"
	"slices"
)

// partition is one partition's share of a history, indexed for the checkers.
type partition struct {
	Options
	faults []Fault
	ops    []*Op // by start
	writes []*write
	byID   map[ID]*write
	// audit is the longest one, whose journal is taken as the true order.
	audit *Op
}

// write gathers the attempts that share an ID.
type write struct {
	// attempts were not refused, so any of them may be the one that took effect.
	attempts []*Op
	refusals []*Op
	// answer is the attempt that first ended as OK or Aborted, if any did.
	answer *Op
	// position counts from 1 in the true order. Zero means absent.
	position int
}

func newPartition(ops []*Op, faults []Fault, options Options) *partition {
	slices.SortStableFunc(ops, func(a, b *Op) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.Step, b.Step))
	})
	p := &partition{Options: options, faults: faults, ops: ops, byID: map[ID]*write{}}
	for _, op := range ops {
		switch {
		case op.Kind == Write:
			p.addAttempt(op)
		case op.Kind == Audit && op.Outcome == OK:
			if p.audit == nil || len(op.Journal) >= len(p.audit.Journal) {
				p.audit = op
			}
		}
	}
	if p.audit != nil {
		for i, id := range p.audit.Journal {
			if w := p.byID[id]; w != nil && w.position == 0 {
				w.position = i + 1
			}
		}
	}
	return p
}

func (p *partition) addAttempt(op *Op) {
	w := p.byID[op.ID]
	if w == nil {
		w = &write{}
		p.byID[op.ID] = w
		p.writes = append(p.writes, w)
	}
	if op.Outcome == Refused {
		w.refusals = append(w.refusals, op)
		return
	}
	w.attempts = append(w.attempts, op)
	if op.answered() && (w.answer == nil || op.End < w.answer.End) {
		w.answer = op
	}
}

func (op *Op) answered() bool { return op.Outcome == OK || op.Outcome == Aborted }

// reached returns how far along the true order a confirmed write, an answered read
// or a scan that found its key got. It returns false for other operations, and for entries that are not
// in that order, which checkDurability and checkFinalReads report.
func (p *partition) reached(op *Op) (position int, ok bool) {
	if !op.confirmed() && !op.sighted() {
		return 0, false
	}
	if op.last() == 0 {
		return 0, true
	}
	w := p.byID[op.last()]
	if w == nil || w.position == 0 {
		return 0, false
	}
	return w.position, true
}

// misses reports whether the operation is a read or a scan that shows the journal
// to be shorter than a position.
func (p *partition) misses(op *Op, position int) bool {
	if op.scanned() {
		w := p.byID[op.ID]
		return !op.Found && w != nil && w.position != 0 && w.position <= position
	}
	reached, ok := p.reached(op)
	return ok && op.observed() && reached < position
}

// mark is the furthest position that some set of operations reached.
type mark struct {
	position int
	by       *Op
}

func (m *mark) raise(position int, op *Op) {
	if position > m.position {
		*m = mark{position, op}
	}
}
