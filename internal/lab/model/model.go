// Package model checks a specification by visiting every state that it can reach.
//
// The specifications are in the packages below it, and docs/contributing/model.md says what
// they leave out.
package model

import (
	"fmt"
	"slices"
	"strings"
)

// A Spec is a finite state machine, and what is claimed about it.
type Spec[S comparable] struct {
	Initial S
	// Next lists the steps that a state allows.
	Next func(S, *Steps[S])
	// Canonical maps states that differ only in names to one of them. It may be nil.
	Canonical func(S) S

	// Invariants hold in every state.
	Invariants []Predicate[S]
	// Prospects stay within reach of every state.
	Prospects []Prospect[S]
	// Witnesses hold in some state, or else the other claims are cheap.
	Witnesses []Predicate[S]
}

// After returns the specification that starts where some steps, named by their labels, end.
// It reaches runs that are too long to be found from the start.
func (spec Spec[S]) After(labels ...string) Spec[S] {
	for _, label := range labels {
		steps := Steps[S]{labelling: true}
		spec.Next(spec.Initial, &steps)
		i := slices.Index(steps.labels, label)
		if i < 0 {
			panic(fmt.Sprintf("model: %q is not among the steps %q", label, steps.labels))
		}
		spec.Initial = steps.states[i]
	}
	return spec
}

// A Predicate is a named test of a state.
type Predicate[S any] struct {
	Name  string
	Holds func(*S) bool
}

// A Prospect claims that some steps lead to a goal once the faults have ended.
type Prospect[S any] struct {
	Name string
	// Suppose returns what a state becomes when new faults cease: one state for each
	// set of lasting faults that the claim allows, and none if it does not apply.
	Suppose func(S) []S
	Goal    func(*S) bool
}

// Steps collects the successors of a state.
type Steps[S any] struct {
	states    []S
	labels    []string
	labelling bool
}

// Add offers a step. Its label is only formatted for a trace.
func (s *Steps[S]) Add(next *S, format string, args ...any) {
	s.states = append(s.states, *next)
	if s.labelling {
		s.labels = append(s.labels, fmt.Sprintf(format, args...))
	}
}

// Result is the outcome of a check.
type Result struct {
	States, Depth int
	// Violation is nil if every claim held. The check stops at the first.
	Violation *Violation
	// Witnessed names the witnesses that held in some state.
	Witnessed []string
}

// A Violation is a shortest run that ends in a state where a claim fails.
type Violation struct {
	Claim string
	// Steps[i] leads from States[i] to States[i+1].
	Steps, States []string
}

func (v *Violation) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "it is not true that %s:\n         %s\n", v.Claim, v.States[0])
	for i, step := range v.Steps {
		fmt.Fprintf(&b, "%3d. %s\n         %s\n", i+1, step, v.States[i+1])
	}
	return b.String()
}
