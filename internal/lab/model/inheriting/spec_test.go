package inheriting

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/model"
	"github.com/homestead-db/homestead/internal/lab/model/modeltest"
)

func current(b Budget) model.Spec[state] { return Spec(Current, b) }

var large = Budget{Writes: 3, Leaders: 2}

func TestTheRulesHold(t *testing.T) {
	if unseen := modeltest.Prove(t, current, Budget{Writes: 3, Leaders: 1}, Budget{Writes: 2, Leaders: 2}); len(unseen) > 0 {
		t.Errorf("it never happens that %q", unseen)
	}
}

func TestTheRulesHoldAtLarge(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	modeltest.Prove(t, current, large)
}

func TestEachRuleIsNeeded(t *testing.T) {
	modeltest.RefuteWithout(t, Spec, Current, []modeltest.Need[Budget]{
		{Rule: "Head", Claim: Confirmed, Budget: large},
		{Rule: "Opened", Claim: Serial, Budget: large},
		{Rule: "Footprint", Claim: Serial, Budget: large},
		{Rule: "Lease", Claim: Fenced, Budget: large},
		{Rule: "SameOpening", Claim: Confirmed, Budget: large},
	})
}
