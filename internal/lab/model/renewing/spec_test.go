package renewing

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/model"
	"github.com/homestead-db/homestead/internal/lab/model/modeltest"
)

func current(b Budget) model.Spec[state] { return Spec(Current, b) }

var (
	three = Budget{Regions: 3, Blackouts: 1, Writes: 1}
	two   = Budget{Regions: 2, Restarts: 1, Writes: 1}
)

// twoStandIns has two cells recover together, each with one, while their third members die.
var twoStandIns = []string{"all reboot, {X1 Y1} on their other folders, and {X1 X2 Y1 Y2 Z1 Z2} commit a recovery"}

func TestTheRulesHoldAfterTwoStandIns(t *testing.T) {
	modeltest.Prove(t, func(b Budget) model.Spec[state] { return current(b).After(twoStandIns...) }, three)
}

func TestTheRulesHold(t *testing.T) {
	if unseen := modeltest.Prove(t, current, two, Budget{Regions: 2, Blackouts: 1, Writes: 1}); len(unseen) > 0 {
		t.Errorf("it never happens that %q", unseen)
	}
}

func TestTheRulesHoldAtLarge(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	modeltest.Prove(t, current, three, Budget{Regions: 2, Restarts: 2, Writes: 1}, Budget{Regions: 3, Restarts: 1, Writes: 1}, Budget{Regions: 2, Blackouts: 1, Restarts: 1, Writes: 1})
}

func TestEachRuleIsNeeded(t *testing.T) {
	modeltest.RefuteWithout(t, Spec, Current, []modeltest.Need[Budget]{
		{Rule: "Shared", Claim: NothingForgotten, Budget: three, After: twoStandIns},
		{Rule: "Hidden", Claim: NothingForgotten, Budget: two},
		{Rule: "Unknown", Claim: NothingForgotten, Budget: two},
	})
}
