package forgetting

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/model"
	"github.com/homestead-db/homestead/internal/lab/model/modeltest"
)

func current(b Budget) model.Spec[state] { return Spec(Current, b) }

var (
	joins      = Budget{Swaps: 4, Writes: 1}
	recoveries = Budget{Swaps: 3, Writes: 1, Doubts: 1, Recoveries: 1}
	longer     = Budget{Swaps: 5, Writes: 1, Doubts: 1, Recoveries: 1}
)

func TestTheRulesHold(t *testing.T) {
	if unseen := modeltest.Prove(t, current, joins, recoveries); len(unseen) > 0 {
		t.Errorf("it never happens that %q", unseen)
	}
}

func TestTheRulesHoldAtLarge(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	modeltest.Prove(t, current, Budget{Swaps: 5, Reboots: 1, Writes: 2}, longer, Budget{Swaps: 3, Writes: 1, Doubts: 2, Recoveries: 2})
}

func TestEachRuleIsNeeded(t *testing.T) {
	modeltest.RefuteWithout(t, Spec, Current, []modeltest.Need[Budget]{
		{Rule: "Noted", Claim: AmnesiaShows, Budget: recoveries},
		{Rule: "Stints", Claim: AmnesiaShows, Budget: joins},
		{Rule: "Recorded", Claim: AmnesiaShows, Budget: joins},
		{Rule: "Unique", Claim: AmnesiaShows, Budget: longer, Large: true},
		{Rule: "Missed", Claim: AmnesiaShows, Budget: longer},
		{Rule: "Renewals", Claim: AmnesiaShows, Budget: recoveries},
	})
}
