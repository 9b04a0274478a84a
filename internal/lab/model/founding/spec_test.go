package founding

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/model"
	"github.com/homestead-db/homestead/internal/lab/model/modeltest"
)

func current(b Budget) model.Spec[state] { return Spec(Current, b) }

var (
	crashes  = Budget{Orders: 3, Crashes: 3}
	unmounts = Budget{Orders: 2, Unmounts: 3}
	losses   = Budget{Orders: 2, Unmounts: 2, Wipes: 1}
)

func TestTheRulesHold(t *testing.T) {
	if unseen := modeltest.Prove(t, current, crashes, unmounts, losses); len(unseen) > 0 {
		t.Errorf("it never happens that %q", unseen)
	}
}

func TestTheRulesHoldAtLarge(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	modeltest.Prove(t, current, Budget{Orders: 2, Crashes: 1, Unmounts: 3}, Budget{Orders: 3, Crashes: 1, Unmounts: 2, Wipes: 1})
}

func TestVersion040Loses(t *testing.T) {
	modeltest.Refute(t, Spec(Rules{OneFounder: true, FullRoll: true, SaveFirst: true}, Budget{Unmounts: 3}), NothingErased)
}

func TestEachRuleIsNeeded(t *testing.T) {
	modeltest.RefuteWithout(t, Spec, Current, []modeltest.Need[Budget]{
		{Rule: "Ordered", Claim: NeverUnasked, Budget: Budget{Unmounts: 3}},
		{Rule: "OneFounder", Claim: OneFounding, Budget: crashes},
		{Rule: "FullRoll", Claim: NotOverData, Budget: Budget{Orders: 2, Crashes: 2, Unmounts: 1}},
		{Rule: "FreshRoll", Claim: NotOverData, Budget: Budget{Orders: 3, Unmounts: 2, Wipes: 1}},
		{Rule: "SaveFirst", Claim: OneFounding, Budget: crashes},
		{Rule: "Fenced", Claim: NothingErased, Budget: unmounts},
		{Rule: "Vacancy", Claim: NothingErased, Budget: unmounts},
		{Rule: "Gated", Claim: NothingErased, Budget: losses},
		{Rule: "Ticketed", Claim: OncePerOrder, Budget: unmounts},
		{Rule: "Finish", Claim: NothingErased, Budget: losses},
	})
}
