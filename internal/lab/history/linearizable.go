package history

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/anishathalye/porcupine"
)

// A step is a write, a failed guard or a strong read, as the model sees it.
type step struct {
	start, end time.Duration
	// place sorts a write, and then the reads that saw it, into the true order.
	place int
	// take returns the journal's length after the step, given its length before.
	take func(length int) (after int, legal bool)
	ops  []*Op
}

// anywhere is the place of a failed guard, which the true order does not fix.
const anywhere = -1

// linearizable reports whether steps, sorted by start, fit a sequential journal.
//
// The model lets the length jump ahead, as if unlisted writes had run in between.
// That makes every subset of a legal history legal, so an illegal one can be cut
// down to its cause. Steps with a place must also wait their turn, which spares
// Porcupine from trying the orders that are known to fail.
func linearizable(steps []*step) bool {
	type state struct{ length, turn int }
	placed := slices.DeleteFunc(slices.Clone(steps), func(s *step) bool { return s.place == anywhere })
	slices.SortStableFunc(placed, func(a, b *step) int { return cmp.Compare(a.place, b.place) })
	model := porcupine.Model{
		Init: func() any { return state{} },
		Step: func(before, input, _ any) (legal bool, after any) {
			now, s := before.(state), input.(*step)
			if s.place != anywhere {
				if placed[now.turn] != s {
					return false, before
				}
				now.turn++
			}
			now.length, legal = s.take(now.length)
			return legal, now
		},
	}
	operations := make([]porcupine.Operation, len(steps))
	for i, s := range steps {
		operations[i] = porcupine.Operation{Input: s, Call: int64(s.start), Return: int64(s.end)}
	}
	return porcupine.CheckOperations(model, operations)
}

// checkLinearizability finds writes, failed guards and strong reads that fit no
// single order in time.
func checkLinearizability(p *partition) *finding {
	var guarded []int // the positions of guarded writes
	for i, id := range p.audit.Journal {
		w := p.byID[id]
		if w == nil || len(w.attempts) == 0 || w.position != i+1 {
			continue
		}
		if w.answer != nil && w.answer.confirmed() && w.answer.Position != w.position {
			return found("a write is not at the position that it was confirmed at", w.answer, p.audit)
		}
		if first := w.attempts[0]; first.Guarded {
			if first.Expect != len(guarded) {
				return found("a write took effect although its guard did not hold", first, p.audit)
			}
			guarded = append(guarded, w.position)
		}
	}
	steps := p.steps(guarded)
	if linearizable(steps) {
		return nil
	}
	f := found("these operations fit no single order, given the longest audit")
	for _, s := range shrink(steps) {
		f.ops = append(f.ops, s.ops...)
	}
	return f
}

// steps lists what must be linearizable. A write lasts from its first attempt to
// its first answer, or for ever if it never got one.
func (p *partition) steps(guarded []int) []*step {
	var steps []*step
	add := func(first, answer *Op, place int, take func(int) (int, bool)) {
		s := &step{first.Start, math.MaxInt64, place, take, []*Op{first}}
		if answer != nil {
			s.ops, s.end = append(s.ops, answer), answer.End+p.Uncertainty
		}
		steps = append(steps, s)
	}
	for _, op := range p.ops {
		if position, ok := p.reached(op); ok && op.observed() && op.Level == Strong {
			add(op, op, 2*position+1, func(length int) (int, bool) { return position, length <= position })
		}
		w := p.byID[op.ID]
		switch {
		case op.Kind != Write || len(w.attempts) == 0 || w.attempts[0] != op:
		case w.position != 0:
			add(op, w.answer, 2*w.position, func(length int) (int, bool) { return w.position, length < w.position })
		case w.answer != nil && w.answer.Outcome == Aborted:
			add(op, w.answer, anywhere, failGuard(guarded, op))
		}
	}
	return steps
}

// failGuard is the step of an aborted write. If its guard holds at the given
// length, it can only have run after the next guarded write.
func failGuard(guarded []int, op *Op) func(int) (int, bool) {
	return func(length int) (int, bool) {
		switch count := sort.SearchInts(guarded, length+1); {
		case !op.Guarded:
			return length, false
		case count != op.Expect:
			return length, true
		case count < len(guarded):
			return guarded[count], true
		}
		return length, false
	}
}

// shrink cuts an illegal history down until every step left is needed. The last
// step of the shortest illegal prefix is needed, so it keeps that and repeats.
func shrink(steps []*step) []*step {
	var needed []*step
	for {
		n := sort.Search(len(steps), func(n int) bool {
			return !linearizable(slices.Concat(steps[:n], needed))
		})
		if n == 0 {
			return needed
		}
		needed, steps = slices.Insert(needed, 0, steps[n-1]), steps[:n-1]
	}
}
