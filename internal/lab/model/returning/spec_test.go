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
	twoOfThree = Budget{Regions: 3, Movers: 2, Recoveries: 2}
)

func TestTheRulesHold(t *testing.T) {
	if unseen := modeltest.Prove(t, current, twoOfFour, oneOfThree); len(unseen) > 0 {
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
		{Rule: "Lenient", Claim: NeedsNobody, Budget: twoOfThree},
	})
}

// They end on the very machines that a restart beside a lost region leaves, so no rule can keep both claims.
func TestAllRegionsButOneThatReturnServeOldData(t *testing.T) {
	modeltest.Refute(t, current(twoOfThree), NothingOld)

	strict := Current
	strict.Lenient = false
	modeltest.Prove(t, func(b Budget) model.Spec[state] {
		spec := Spec(strict, b)
		spec.Invariants = spec.Invariants[:1]
		return spec
	}, twoOfThree)
}
