// Package modeltest runs specifications as tests.
package modeltest

import (
	"flag"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/model"
	"github.com/homestead-db/homestead/internal/lab/nice"
)

var largeFlag = flag.Bool("large", false, "check the models at their larger sizes too")

func init() { nice.GiveWay() }

// SkipUnlessLarge skips a test that takes minutes or gigabytes, unless it was asked for.
func SkipUnlessLarge(t *testing.T) {
	t.Helper()
	if !*largeFlag {
		t.Skip("needs -large")
	}
}

func skipIfShort(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("checks a model")
	}
}

// Prove checks all of a specification's claims under each budget, and returns the
// witnesses that were seen under none.
func Prove[S comparable, B any](t *testing.T, spec func(B) model.Spec[S], budgets ...B) (unseen []string) {
	t.Helper()
	skipIfShort(t)
	for _, witness := range spec(budgets[0]).Witnesses {
		unseen = append(unseen, witness.Name)
	}
	for _, budget := range budgets {
		t.Run(name(budget), func(t *testing.T) {
			result := model.Check(spec(budget))
			if t.Logf("%d states, to a depth of %d", result.States, result.Depth); result.Violation != nil {
				t.Error(result.Violation)
			}
			unseen = slices.DeleteFunc(unseen, func(w string) bool { return slices.Contains(result.Witnessed, w) })
		})
	}
	return unseen
}

// name lists the fields of a budget that are not zero.
func name(budget any) string {
	fields := strings.Fields(strings.Trim(fmt.Sprintf("%+v", budget), "{}"))
	return strings.Join(slices.DeleteFunc(fields, func(f string) bool { return strings.HasSuffix(f, ":0") || strings.HasSuffix(f, ":false") }), ",")
}

// A Need is a claim that fails within a budget if one rule is taken out.
type Need[B any] struct {
	// Rule names a field of the rules.
	Rule, Claim string
	Budget      B
	// After are the first steps of a run that takes long to find.
	After []string
	Large bool
}

// RefuteWithout takes each rule out in turn.
func RefuteWithout[S comparable, R, B any](t *testing.T, spec func(R, B) model.Spec[S], rules R, needs []Need[B]) {
	for _, need := range needs {
		t.Run(need.Rule, func(t *testing.T) {
			if need.Large {
				SkipUnlessLarge(t)
			}
			rules := rules
			reflect.ValueOf(&rules).Elem().FieldByName(need.Rule).SetBool(false)
			Refute(t, spec(rules, need.Budget).After(need.After...), need.Claim)
		})
	}
}

// Refute demands a run that breaks one claim, and logs the shortest.
func Refute[S comparable](t *testing.T, spec model.Spec[S], claim string) {
	t.Helper()
	skipIfShort(t)
	spec.Invariants = slices.DeleteFunc(spec.Invariants, func(p model.Predicate[S]) bool { return p.Name != claim })
	spec.Prospects = slices.DeleteFunc(spec.Prospects, func(p model.Prospect[S]) bool { return p.Name != claim })
	if result := model.Check(spec); result.Violation == nil {
		t.Errorf("in all %d states, %s", result.States, claim)
	} else {
		t.Logf("after %d states, %v", result.States, result.Violation)
	}
}
