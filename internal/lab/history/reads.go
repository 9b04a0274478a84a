package history

import (
	"cmp"
	"slices"
	"strconv"
	"time"
)

// checkFinalReads finds a read of something that is not in the true order, or
// that had not been written yet.
func checkFinalReads(p *partition) *finding {
	for _, id := range p.audit.Journal {
		if p.byID[id] == nil {
			return found("the journal holds an entry that nobody wrote", p.audit)
		}
	}
	for _, op := range p.ops {
		if !op.sighted() || op.last() == 0 {
			continue
		}
		switch w := p.byID[op.last()]; {
		case w == nil:
			return found("a read saw an entry that nobody wrote", op)
		case w.position == 0:
			return found("a read saw a write that was later undone", op, p.audit)
		case len(w.attempts) > 0 && op.End+p.Uncertainty < w.attempts[0].Start:
			return found("a read saw a write before it was sent", op, w.attempts[0])
		case !slices.Equal(op.Journal, p.audit.Journal[:len(op.Journal)]):
			return found("two audits disagree about the order", op, p.audit)
		}
	}
	return nil
}

// checkFreshness finds a read, of any level, that is older than StalenessBound.
func checkFreshness(p *partition) *finding {
	if write, read := p.missedWrite(p.ops, StalenessBound); read != nil {
		return found("a read missed a write confirmed "+(read.Start-write.End).String()+" earlier", write, read)
	}
	return nil
}

// checkRegions finds a default read that missed a write confirmed or read through its
// own region, over whichever connection.
func checkRegions(p *partition) *finding {
	for _, ops := range groups(p.ops, func(op *Op) (string, bool) { return op.Region, op.Level != Bounded }) {
		if write, read := p.missedWrite(ops, 0); read != nil {
			return found("a read missed a write confirmed through its own region", write, read)
		}
		// Within one session, checkSessions reports it.
		if earlier, read := p.missed(ops, (*Op).sighted, 0); read != nil && (read.Session == 0 || read.Session != earlier.Session) {
			return found("a read shows less than an earlier one in its region", earlier, read)
		}
	}
	return nil
}

// missedWrite finds, among operations sorted by start, a read that lacks a write
// confirmed more than age before the read began.
func (p *partition) missedWrite(ops []*Op, age time.Duration) (write, read *Op) {
	return p.missed(ops, (*Op).confirmed, age)
}

// missed is missedWrite for what any kind of operation had reached.
func (p *partition) missed(ops []*Op, binds func(*Op) bool, age time.Duration) (earlier, read *Op) {
	ended := slices.DeleteFunc(slices.Clone(ops), func(op *Op) bool { return !binds(op) })
	slices.SortStableFunc(ended, func(a, b *Op) int { return cmp.Compare(a.End, b.End) })
	var due mark
	for _, op := range ops {
		for ; len(ended) > 0 && ended[0].End+age+p.Uncertainty < op.Start; ended = ended[1:] {
			position, _ := p.reached(ended[0])
			due.raise(position, ended[0])
		}
		if p.misses(op, due.position) {
			return due.by, op
		}
	}
	return nil, nil
}

// checkSessions finds a read that shows less than its session had written or seen.
func checkSessions(p *partition) *finding {
	for _, ops := range p.sessions() {
		var seen mark
		for _, op := range ops {
			if p.misses(op, seen.position) {
				return found("a read shows less than its session had written or seen", seen.by, op)
			}
			position, _ := p.reached(op)
			seen.raise(position, op)
		}
	}
	return nil
}

// checkRoutes finds a connection that was shown an epoch, and then a lower one.
func checkRoutes(p *partition) *finding {
	for _, ops := range p.sessions() {
		var highest int64
		var by *Op
		for _, op := range ops {
			if op.Kind != Route || op.Outcome != OK || !op.Ordered {
				continue
			}
			switch epoch, err := strconv.ParseInt(op.Epoch, 10, 64); {
			case err != nil || epoch < 0:
				return found("an epoch is not a number", op)
			case epoch < highest:
				return found("a route is older than one that its connection had seen", by, op)
			default:
				highest, by = epoch, op
			}
		}
	}
	return nil
}

// checkPipelines finds a write that overtook an earlier command on its
// connection. A write whose outcome was unknown counts if it took effect.
func checkPipelines(p *partition) *finding {
	for _, ops := range p.sessions() {
		var ahead mark
		for _, op := range ops {
			if !op.Ordered {
				continue
			}
			position, _ := p.reached(op)
			// Of several attempts, nothing tells which one took effect.
			if w := p.byID[op.ID]; op.Kind == Write && len(w.attempts) == 1 && w.attempts[0] == op {
				position = w.position
				if position != 0 && position <= ahead.position {
					return found("a write took effect before an earlier command on its connection", ahead.by, op)
				}
			}
			ahead.raise(position, op)
		}
	}
	return nil
}

// sessions returns each session's operations, in the order of their steps.
func (p *partition) sessions() [][]*Op {
	sessions := groups(p.ops, func(op *Op) (uint64, bool) { return op.Session, op.Session != 0 })
	for _, ops := range sessions {
		slices.SortStableFunc(ops, func(a, b *Op) int { return cmp.Compare(a.Step, b.Step) })
	}
	return sessions
}

// groups splits the operations that key accepts, keeping their order.
func groups[K comparable](ops []*Op, key func(*Op) (K, bool)) [][]*Op {
	var split [][]*Op
	index := map[K]int{}
	for _, op := range ops {
		k, ok := key(op)
		if !ok {
			continue
		}
		if _, known := index[k]; !known {
			index[k] = len(split)
			split = append(split, nil)
		}
		split[index[k]] = append(split[index[k]], op)
	}
	return split
}
