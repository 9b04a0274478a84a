package model

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// chunkStates is how many states a worker takes at a time.
const chunkStates = 512

// checker is one breadth-first search.
type checker[S comparable] struct {
	Spec[S]
	parents   *table
	hopeful   []*table // by prospect: the states from which its goal has been reached
	witnessed []atomic.Bool
	failure   atomic.Pointer[failure]
}

type failure struct {
	claim string
	at    fingerprint
}

// Check visits every state of a specification, nearest first, on all processors.
func Check[S comparable](spec Spec[S]) Result {
	if spec.Canonical == nil {
		spec.Canonical = func(s S) S { return s }
	}
	c := &checker[S]{Spec: spec, parents: newTable(), witnessed: make([]atomic.Bool, len(spec.Witnesses))}
	for range spec.Prospects {
		c.hopeful = append(c.hopeful, newTable())
	}

	var result Result
	first := c.Canonical(c.Initial)
	c.parents.add(fingerprintOf(first), 0)
	for level := [][]S{{first}}; len(level) > 0 && c.failure.Load() == nil; result.Depth++ {
		for _, chunk := range level {
			result.States += len(chunk)
		}
		level = c.expand(level)
	}
	if f := c.failure.Load(); f != nil {
		result.Violation = c.trace(f)
	}
	for i, w := range c.Witnesses {
		if c.witnessed[i].Load() {
			result.Witnessed = append(result.Witnessed, w.Name)
		}
	}
	return result
}

// expand examines the states of one level, and returns those of the next.
func (c *checker[S]) expand(level [][]S) [][]S {
	var taken atomic.Int64
	var workers sync.WaitGroup
	found := make([][][]S, runtime.GOMAXPROCS(0))
	for i := range found {
		workers.Go(func() {
			w := worker[S]{checker: c}
			for n := int(taken.Add(1)); n <= len(level) && c.failure.Load() == nil; n = int(taken.Add(1)) {
				for j := range level[n-1] {
					w.visit(&level[n-1][j])
				}
				level[n-1] = nil
			}
			found[i] = w.found
		})
	}
	workers.Wait()
	return slices.Concat(found...)
}

// worker is one processor's part in expanding a level.
type worker[S comparable] struct {
	*checker[S]
	steps Steps[S] // a stack: each search pushes successors, and pops them when done
	found [][]S
}

func (w *worker[S]) visit(s *S) {
	at := fingerprintOf(*s)
	if claim := w.refuted(s); claim != "" {
		w.failure.CompareAndSwap(nil, &failure{claim, at})
		return
	}
	for i, witness := range w.Witnesses {
		if !w.witnessed[i].Load() && witness.Holds(s) {
			w.witnessed[i].Store(true)
		}
	}
	w.Next(*s, &w.steps)
	for _, next := range w.steps.states {
		if next = w.Canonical(next); w.parents.add(fingerprintOf(next), at) {
			if n := len(w.found); n == 0 || len(w.found[n-1]) == chunkStates {
				w.found = append(w.found, make([]S, 0, chunkStates))
			}
			chunk := &w.found[len(w.found)-1]
			*chunk = append(*chunk, next)
		}
	}
	w.steps.states = w.steps.states[:0]
}

// refuted returns the name of a claim that fails in a state, if any does.
func (w *worker[S]) refuted(s *S) string {
	for _, invariant := range w.Invariants {
		if !invariant.Holds(s) {
			return invariant.Name
		}
	}
	for i, prospect := range w.Prospects {
		for _, supposed := range prospect.Suppose(*s) {
			if !w.reaches(i, supposed, map[fingerprint]bool{}) {
				return prospect.Name
			}
		}
	}
	return ""
}

// reaches searches depth first for a prospect's goal. It is quick if a
// specification lists the steps that make progress first.
func (w *worker[S]) reaches(prospect int, s S, tried map[fingerprint]bool) (reached bool) {
	s = w.Canonical(s)
	at := fingerprintOf(s)
	if _, known := w.hopeful[prospect].get(at); known {
		return true
	}
	if tried[at] {
		return false
	}
	tried[at] = true

	base := len(w.steps.states)
	w.steps.states = append(w.steps.states, s)
	if reached = w.Prospects[prospect].Goal(&w.steps.states[base]); !reached {
		w.Next(s, &w.steps)
	}
	for i := base + 1; i < len(w.steps.states) && !reached; i++ {
		reached = w.reaches(prospect, w.steps.states[i], tried)
	}
	w.steps.states = w.steps.states[:base]
	if reached {
		w.hopeful[prospect].add(at, 0)
	}
	return reached
}

// trace replays the way to a failure. It follows the states as they are, and not
// their canonical forms, so that names keep their meaning from step to step.
func (c *checker[S]) trace(f *failure) *Violation {
	var path []fingerprint
	for at := f.at; at != 0; at, _ = c.parents.get(at) {
		path = append(path, at)
	}
	s := c.Initial
	v := &Violation{Claim: f.claim, States: []string{fmt.Sprint(s)}}
	for _, at := range slices.Backward(path[:len(path)-1]) {
		steps := Steps[S]{labelling: true}
		c.Next(s, &steps)
		i := slices.IndexFunc(steps.states, func(next S) bool { return fingerprintOf(c.Canonical(next)) == at })
		if i < 0 {
			panic("model: states with the same canonical form allow different steps")
		}
		s = steps.states[i]
		v.Steps, v.States = append(v.Steps, steps.labels[i]), append(v.States, fmt.Sprint(s))
	}
	return v
}
