package copying

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/model"
	"github.com/homestead-db/homestead/internal/lab/model/modeltest"
)

func current(b Budget) model.Spec[state] { return Spec(Current, b) }

var small = Budget{Entries: 2, Records: 5, Elections: 2, Restarts: 1}

func TestTheRulesHold(t *testing.T) {
	if unseen := modeltest.Prove(t, current, small); len(unseen) > 0 {
		t.Errorf("it never happens that %q", unseen)
	}
}

func TestTheRulesHoldAtLarge(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	modeltest.Prove(t, current, Budget{Entries: 3, Records: 7, Elections: 2, Restarts: 1})
}

func TestVersion020Loses(t *testing.T) {
	t.Run("LoadedCopyIsOlderThanAFormerLeader", func(t *testing.T) {
		modeltest.Refute(t, Spec(Rules{BothBanks: true, Recheck: true}, small), NothingSkipped)
	})
}

func TestEachRuleIsNeeded(t *testing.T) {
	modeltest.RefuteWithout(t, Spec, Current, []modeltest.Need[Budget]{
		{Rule: "Rewind", Claim: NothingSkipped, Budget: small},
		{Rule: "Continue", Claim: NothingDropped, Budget: small},
		{Rule: "Staged", Claim: NothingErased, Budget: small},
		{Rule: "BothBanks", Claim: NothingSkipped, Budget: small},
		{Rule: "Recheck", Claim: NothingDropped, Budget: small},
	})
}
