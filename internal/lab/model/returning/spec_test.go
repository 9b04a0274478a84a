package returning

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/model"
	"github.com/homestead-db/homestead/internal/lab/model/modeltest"
)

func current(b Budget) model.Spec[state] { return Spec(Current, b) }

var (
	twoOfFour  = Budget{Regions: 4, Movers: 2, Losses: 1, Recoveries: 2}
	oneOfThree = Budget{Regions: 3, Movers: 1, Losses: 1, Recoveries: 3}
	twoOfThree = Budget{Regions: 3, Movers: 2, Losses: 1, Recoveries: 3}
	oneOfTwo   = Budget{Regions: 2, Movers: 1, Losses: 1, Recoveries: 3}
)

func TestTheRulesHold(t *testing.T) {
	if unseen := modeltest.Prove(t, current, twoOfFour, oneOfThree, twoOfThree, oneOfTwo); len(unseen) > 0 {
		t.Errorf("it never happens that %q", unseen)
	}
}

func TestTheRulesHoldAtLarge(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	modeltest.Prove(t, current, Budget{Regions: 4, Movers: 2, Losses: 1, Recoveries: 4})
}

func TestEachRuleIsNeeded(t *testing.T) {
	modeltest.RefuteWithout(t, Spec, Current, []modeltest.Need[Budget]{
		{Rule: "Endorsed", Claim: NothingOld, Budget: twoOfFour},
		{Rule: "Sure", Claim: NothingOld, Budget: twoOfFour},
		{Rule: "Echoed", Claim: NothingOld, Budget: twoOfFour},
		{Rule: "Told", Claim: NothingOld, Budget: twoOfFour},
		{Rule: "Unanimous", Claim: NothingOld, Budget: twoOfThree},
		{Rule: "Wary", Claim: NothingOld, Budget: oneOfTwo},
		{Rule: "Wary", Claim: NothingOld, Budget: twoOfThree},
	})
}
