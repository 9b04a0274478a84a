package splitting

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/model"
	"github.com/homestead-db/homestead/internal/lab/model/modeltest"
)

func current(b Budget) model.Spec[state] { return Spec(Current, b) }

func TestTheRulesHold(t *testing.T) {
	unseen := modeltest.Prove(t, current,
		Budget{Writes: 2, Handoffs: 1, Takeovers: 1},
		Budget{Writes: 1, Losses: 1, OldDisks: 1},
		Budget{Writes: 1, Losses: 1, Gaps: 1, Outages: 1},
		Budget{Writes: 2, Rollbacks: 1},
		Budget{Writes: 2, Wipes: 1},
	)
	if len(unseen) > 0 {
		t.Errorf("it never happens that %q", unseen)
	}
}

func TestTheRulesHoldWithEveryFault(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	modeltest.Prove(t, current, Budget{Writes: 1, Handoffs: 1, Takeovers: 1, Losses: 1, OldDisks: 1})
}

func TestEachRuleIsNeeded(t *testing.T) {
	modeltest.RefuteWithout(t, Spec, Current, []modeltest.Need[Budget]{
		{Rule: "StartOnce", Claim: NoLoss, Budget: Budget{Writes: 1, OldDisks: 1, Outages: 1}},
		{Rule: "ClearFirst", Claim: NoLoss, Budget: Budget{Writes: 1, Losses: 1}},
		{Rule: "CompareSerial", Claim: NoLoss, Budget: Budget{Writes: 1, Takeovers: 1}},
		{Rule: "CloseEvery", Claim: NoLoss, Budget: Budget{Writes: 1, Handoffs: 1}},
		{Rule: "CloseIsFinal", Claim: NoLoss, Budget: Budget{Writes: 1, Takeovers: 1}},
		{Rule: "CloseIsStored", Claim: NoLoss, Budget: Budget{Writes: 1, OldDisks: 1}},
		{Rule: "Drain", Claim: NoLoss, Budget: Budget{Writes: 1}},
		{Rule: "Link", Claim: InOrder, Budget: Budget{Writes: 1}},
		{Rule: "WaitOut", Claim: NoStale, Budget: Budget{Writes: 1}},
		{Rule: "OpenFirst", Claim: NoLoss, Budget: Budget{Writes: 1}},
		{Rule: "DeleteLast", Claim: NoLoss, Budget: Budget{Writes: 1, Gaps: 1}},
		{Rule: "Withhold", Claim: NoLoss, Budget: Budget{Writes: 1, Rollbacks: 1}},
		{Rule: "DropOlder", Claim: NoLoss, Budget: Budget{Writes: 1, Rollbacks: 1}},
	})
}
