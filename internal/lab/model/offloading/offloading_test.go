package offloading

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/model"
	"github.com/homestead-db/homestead/internal/lab/model/modeltest"
)

func TestTheRulesHold(t *testing.T) {
	current := func(b Budget) model.Spec[state] { return Spec(Current, b) }
	if unseen := modeltest.Prove(t, current, Budget{Emptyings: 1, Wipes: 1}, Budget{Unmounts: 2}); len(unseen) > 0 {
		t.Errorf("it never happens that %q", unseen)
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	modeltest.RefuteWithout(t, Spec, Current, []modeltest.Need[Budget]{
		{Rule: "WholeLeader", Claim: OnADisk},
		{Rule: "Recheck", Claim: OnADisk},
		{Rule: "CountLeaving", Claim: OnADisk},
		{Rule: "NewcomerKeeps", Claim: OnADisk},
		{Rule: "SpareUploads", Claim: InReach},
		{Rule: "ReadyToSweep", Claim: InReach, Budget: Budget{Unmounts: 1}},
	})
}
