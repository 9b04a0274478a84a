package rebuilding

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/model"
	"github.com/homestead-db/homestead/internal/lab/model/modeltest"
)

func current(b Budget) model.Spec[state] { return Spec(Current, b) }

var (
	crashed  = Budget{Writes: 1, Loads: 1, Elections: 1, Checkpoints: 1, Crashes: 1}
	damaged  = Budget{Writes: 1, Elections: 2, Checkpoints: 1, Damages: 1}
	twoLoads = Budget{Loads: 2, Elections: 1, Checkpoints: 2}
)

func TestTheRulesHold(t *testing.T) {
	unseen := modeltest.Prove(t, current, crashed, damaged, twoLoads,
		Budget{Loads: 1, Elections: 1, Checkpoints: 1, Crashes: 1, Losses: 1, Damages: 1})
	if len(unseen) > 0 {
		t.Errorf("it never happens that %q", unseen)
	}
}

func TestTheRulesHoldAtLarge(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	modeltest.Prove(t, current,
		Budget{Writes: 1, Loads: 1, Elections: 2, Checkpoints: 2, Crashes: 1},
		Budget{Loads: 1, Elections: 3, Checkpoints: 2, Crashes: 1},
		Budget{Loads: 2, Elections: 2, Checkpoints: 2},
		Budget{Writes: 1, Elections: 3, Checkpoints: 1, Crashes: 1, Damages: 1},
		Budget{Writes: 1, Loads: 1, Elections: 1, Checkpoints: 1, Crashes: 1, Losses: 1, Damages: 2},
	)
}

func TestEachRuleIsNeeded(t *testing.T) {
	modeltest.RefuteWithout(t, Spec, Current, []modeltest.Need[Budget]{
		{Rule: "Staged", Claim: NothingDiscarded, Budget: crashed},
		{Rule: "SavesFirst", Claim: NothingDiscarded, Budget: crashed},
		{Rule: "Ready", Claim: NothingDiscarded, Budget: crashed},
		{Rule: "Presumes", Claim: TwoCatchUp, Budget: crashed},
		{Rule: "AppliesAll", Claim: NothingDiscarded, Budget: twoLoads},
		{Rule: "Gaps", Claim: NothingDiscarded, Budget: twoLoads},
		{Rule: "Refreezes", Claim: NothingDiscarded, Budget: twoLoads},
		{Rule: "Fingerprints", Claim: NothingMixed, Budget: twoLoads},
		{Rule: "Yields", Claim: NothingMixed, Budget: twoLoads},
		{Rule: "KeepsLog", Claim: NothingUnlogged, Budget: damaged},
		{Rule: "Spares", Claim: NothingDiscarded, Budget: damaged},
	})
}
