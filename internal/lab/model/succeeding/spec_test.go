package succeeding

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/model"
	"github.com/homestead-db/homestead/internal/lab/model/modeltest"
)

func TestTheRulesHold(t *testing.T) {
	current := func(b Budget) model.Spec[state] { return Spec(Current, b) }
	if unseen := modeltest.Prove(t, current, Budget{Writes: 2, Elections: 1}, Budget{Writes: 1, Elections: 3}); len(unseen) > 0 {
		t.Errorf("it never happens that %q", unseen)
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	budget := Budget{Writes: 1, Elections: 2}
	modeltest.RefuteWithout(t, Spec, Current, []modeltest.Need[Budget]{
		{Rule: "CoversFinal", Claim: NeverBack, Budget: budget},
		{Rule: "NoneUnderAFloor", Claim: NeverBack, Budget: budget},
		{Rule: "FloorDropsIt", Claim: NeverBack, Budget: budget},
		{Rule: "BeforeCampaign", Claim: NeverBack, Budget: budget},
		{Rule: "NextTermOnly", Claim: NeverBack, Budget: budget},
		{Rule: "AppliesFirst", Claim: NeverBack, Budget: budget},
		{Rule: "SameClock", Claim: Bounded, Budget: budget},
	})
}
