package following

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/model"
	"github.com/homestead-db/homestead/internal/lab/model/modeltest"
)

func TestTheRulesHold(t *testing.T) {
	current := func(b Budget) model.Spec[state] { return Spec(Current, b) }
	if unseen := modeltest.Prove(t, current, Budget{Regions: 3, Losses: 3}, Budget{Regions: 4, Losses: 2}); len(unseen) > 0 {
		t.Errorf("it never happens that %q", unseen)
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	modeltest.RefuteWithout(t, Spec, Current, []modeltest.Need[Budget]{
		{Rule: "HoldFirst", Claim: InOrder, Budget: Budget{Regions: 3, Losses: 1}},
		{Rule: "ProvesFinal", Claim: NoWait, Budget: Budget{Regions: 3}},
	})
}
