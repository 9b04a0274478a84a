package verify

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/homestead-db/homestead/internal/lab/history"
)

// leastAnswers is how many confirmed writes, and how many answered reads, each
// region needs for a history to mean anything. A cluster that refuses everything
// breaks no promise.
const leastAnswers = 20

// Report is the verdict on a history.
type Report struct {
	Requests   int
	Confirmed  int // writes
	Aborted    int
	Reads      int // answered
	Moves      int // completed
	Refused    int
	Unknown    int
	Violations []history.Violation
	// Problems are the other reasons to fail: too little evidence, or a cluster that
	// did not recover.
	Problems []error
}

// Judge checks a history against the promises, and that it holds enough to matter.
func Judge(h *history.History, options history.Options) *Report {
	r := &Report{Requests: len(h.Ops), Violations: history.Check(h, options)}
	writes, reads := map[string]int{}, map[string]int{}
	for i := range h.Ops {
		op := &h.Ops[i]
		writes[op.Region] += 0
		switch {
		case op.Outcome == history.Aborted:
			r.Aborted++
		case op.Outcome == history.Refused:
			r.Refused++
		case op.Outcome == history.Unknown:
			r.Unknown++
		case op.Outcome != history.OK:
		case op.Kind == history.Write:
			r.Confirmed++
			writes[op.Region]++
		case op.Kind == history.Read:
			r.Reads++
			reads[op.Region]++
		case op.Kind == history.Move:
			r.Moves++
		}
	}
	if len(h.Ops) == 0 {
		r.Add(errors.New("the history is empty"))
	}
	for _, region := range slices.Sorted(maps.Keys(writes)) {
		if min(writes[region], reads[region]) < leastAnswers {
			r.Add(fmt.Errorf("too little to go on: %s confirmed %d writes and answered %d reads, and %d of each are needed",
				region, writes[region], reads[region], leastAnswers))
		}
	}
	return r
}

// ShowsFaults reports whether a history bears the marks of some fault: a request
// that was refused or left in doubt, or a node that fell silent.
func ShowsFaults(h *history.History) bool {
	failed := func(op history.Op) bool { return op.Outcome == history.Refused || op.Outcome == history.Unknown }
	silenced := func(f history.Fault) bool { return f.Name != recorderStalled && len(f.Down) > 0 }
	return slices.ContainsFunc(h.Ops, failed) || slices.ContainsFunc(h.Faults, silenced)
}

// Add notes a problem, unless it is nil.
func (r *Report) Add(problem error) {
	if problem != nil {
		r.Problems = append(r.Problems, problem)
	}
}

// Passed reports whether nothing is wrong.
func (r *Report) Passed() bool { return len(r.Violations)+len(r.Problems) == 0 }

// Print writes the totals, and the shortest violation of each broken promise.
func (r *Report) Print(w io.Writer) {
	say := func(format string, args ...any) { _, _ = fmt.Fprintf(w, format+"\n", args...) }
	say("%d requests: %d writes confirmed, %d aborted, %d reads answered, %d moves, %d refused, %d unknown",
		r.Requests, r.Confirmed, r.Aborted, r.Reads, r.Moves, r.Refused, r.Unknown)
	counts := map[history.Promise]int{}
	for _, v := range r.Violations {
		counts[v.Promise]++
	}
	for _, v := range r.Violations {
		if n := counts[v.Promise]; n > 0 {
			say("\n%v  (the shortest of %d)", v, n)
			delete(counts, v.Promise)
		}
	}
	for _, problem := range r.Problems {
		say("\nproblem: %v", problem)
	}
	if r.Passed() {
		say("PASS")
	} else {
		say("\nFAIL")
	}
}
