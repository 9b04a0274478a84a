package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// StalenessBound is the age past which every read must reflect a write.
	StalenessBound = 2 * time.Second
	// AnswerBound is how long a healthy node may take to reply.
	AnswerBound = 1800 * time.Millisecond
)

// Promise names something that a history is checked for.
type Promise string

// The promises.
const (
	Durability      Promise = "P1 (confirmed writes survive)"
	Linearizability Promise = "P2 (one home, linearizable)"
	SessionOrder    Promise = "P3 (sessions never go backward)"
	Freshness       Promise = "P4 (reads are fresh or refused)"
	Fencing         Promise = "P5 (a cut-off home takes no writes)"
	ExactlyOnce     Promise = "exactly once"
	CleanRefusal    Promise = "refused writes have no effect"
	PipelineOrder   Promise = "a connection's commands keep their order"
	RegionOrder     Promise = "a region reads its own writes"
	FinalReads      Promise = "reads show only writes that last"
	Answers         Promise = "healthy nodes answer properly and in time"
	// Audited is the history's own duty: without an audit nothing can be checked.
	Audited Promise = "every partition is audited"
)

// Options allow for imperfect clocks. The zero value suits a single exact one.
type Options struct {
	// Uncertainty is the most by which two of the recording clocks may differ.
	Uncertainty time.Duration
	// AnswerSlack is added to AnswerBound, for machines too busy to time it.
	AnswerSlack time.Duration
}

// Violation is a broken promise, with the few operations that show it.
type Violation struct {
	Promise   Promise
	Partition string
	Reason    string
	Ops       []Op
	// Faults are the ones that overlap Ops.
	Faults []Fault
}

// String renders the violation with times counted from its first operation.
func (v Violation) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "broken: %s\n  in {%s}, %s\n", v.Promise, v.Partition, v.Reason)
	origin := v.Ops[0].Start
	for i := range v.Ops {
		fmt.Fprintf(&b, "  %s\n", v.Ops[i].describe(origin))
	}
	for _, f := range v.Faults {
		fmt.Fprintf(&b, "  %9.4fs to %9.4fs  fault: %s\n", (f.Start - origin).Seconds(), (f.End - origin).Seconds(), f.Name)
	}
	return b.String()
}

// A finding is a checker's account of the first thing wrong in a partition.
type finding struct {
	reason string
	ops    []*Op
}

func found(reason string, ops ...*Op) *finding { return &finding{reason, ops} }

var checkers = []struct {
	promise Promise
	check   func(*partition) *finding
}{
	{Durability, checkDurability},
	{Linearizability, checkOneHome},
	{Linearizability, checkLinearizability},
	{SessionOrder, checkSessions},
	{SessionOrder, checkRoutes},
	{Freshness, checkFreshness},
	{Fencing, checkIsolatedRegions},
	{Fencing, checkMuteRegions},
	{Fencing, checkRehoming},
	{ExactlyOnce, checkExactlyOnce},
	{CleanRefusal, checkRefusals},
	{PipelineOrder, checkPipelines},
	{RegionOrder, checkRegions},
	{FinalReads, checkFinalReads},
	{Answers, checkAnswers},
}

// Check returns the history's violations, the shortest first: at most one from
// each checker for each partition. The result is the same every time.
func Check(h *History, options Options) []Violation {
	byPartition := map[string][]*Op{}
	for i := range h.Ops {
		op := &h.Ops[i]
		byPartition[op.Partition] = append(byPartition[op.Partition], op)
	}
	var violations []Violation
	for _, name := range slices.Sorted(maps.Keys(byPartition)) {
		p := newPartition(byPartition[name], h.Faults, options)
		if p.audit == nil {
			violations = append(violations, p.violation(Audited, found("no audit was answered", p.ops[len(p.ops)-1])))
			continue
		}
		for _, checker := range checkers {
			if f := checker.check(p); f != nil {
				violations = append(violations, p.violation(checker.promise, f))
			}
		}
	}
	slices.SortStableFunc(violations, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(len(a.Ops), len(b.Ops)), cmp.Compare(a.Ops[0].Start, b.Ops[0].Start))
	})
	return violations
}

func (p *partition) violation(promise Promise, f *finding) Violation {
	v := Violation{Promise: promise, Partition: f.ops[0].Partition, Reason: f.reason}
	for _, op := range p.ops {
		if slices.Contains(f.ops, op) {
			v.Ops = append(v.Ops, *op)
		}
	}
	for _, fault := range p.faults {
		if slices.ContainsFunc(f.ops, fault.Overlaps) {
			v.Faults = append(v.Faults, fault)
		}
	}
	return v
}
