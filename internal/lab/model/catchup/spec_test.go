package catchup

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/model"
	"github.com/homestead-db/homestead/internal/lab/model/modeltest"
)

func current(b Budget) model.Spec[state] { return Spec(Current, b) }

var small = Budget{Regions: 3, Writes: 3, Losses: 2}

func TestTheRulesHold(t *testing.T) {
	if unseen := modeltest.Prove(t, current, small, Budget{Regions: 4, Writes: 2, Losses: 1}); len(unseen) > 0 {
		t.Errorf("it never happens that %q", unseen)
	}
}

func TestTheRulesHoldAtLarge(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	modeltest.Prove(t, current, Budget{Regions: 3, Writes: 5, Losses: 2}, Budget{Regions: 4, Writes: 3, Losses: 2})
}

func TestEachRuleIsNeeded(t *testing.T) {
	modeltest.RefuteWithout(t, Spec, Current, []modeltest.Need[Budget]{
		{Rule: "Staged", Claim: NothingLost, Budget: small},
		{Rule: "NoOlder", Claim: NothingLost, Budget: small},
	})
}

// Merges are there for progress alone.
func TestRegionsThatCannotMergeWaitForEver(t *testing.T) {
	rules := Current
	rules.Merges = false
	if v := model.Check(Spec(rules, Budget{Regions: 4, Writes: 2})).Violation; v == nil || v.Claim != Converges {
		t.Errorf("expected regions that wait for a copy, and got: %v", v)
	}
}
