package resizing

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/model"
	"github.com/homestead-db/homestead/internal/lab/model/modeltest"
)

func current(b Budget) model.Spec[state] { return Spec(Current, b) }

// everyOwner returns a budget for each part that the first owner can have: A, D, or another.
func everyOwner(budgets ...Budget) (all []Budget) {
	for _, b := range budgets {
		for _, b.Owner = range []uint8{0, 1, b.Regions - 1} {
			if !b.Adding || b.Owner != b.Regions-1 {
				all = append(all, b)
			}
		}
	}
	return all
}

func TestTheRulesHold(t *testing.T) {
	if unseen := modeltest.Prove(t, current,
		Budget{Regions: 4, Owner: 3, Writes: 1, Losses: 1, Delays: 1},
		Budget{Regions: 4, Owner: 3, Writes: 2, Takeovers: 1},
		Budget{Regions: 4, Owner: 1, Writes: 1, Takeovers: 1, Leases: 1},
		Budget{Regions: 4, Adding: true, Writes: 2, Takeovers: 1},
		Budget{Regions: 3, Adding: true, Writes: 2, Takeovers: 1, Losses: 1},
		Budget{Regions: 3, Adding: true, Writes: 2, Takeovers: 1, Relapses: 1},
	); len(unseen) > 0 {
		t.Errorf("it never happens that %q", unseen)
	}
}

func TestTheRulesHoldInLongerRuns(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	modeltest.Prove(t, current, everyOwner(
		Budget{Regions: 4, Writes: 2, Takeovers: 1, Losses: 1},
		Budget{Regions: 4, Adding: true, Writes: 2, Takeovers: 1, Losses: 1},
		Budget{Regions: 4, Writes: 2, Takeovers: 1, Delays: 1, Leases: 1},
		Budget{Regions: 4, Adding: true, Writes: 2, Takeovers: 1, Delays: 1, Leases: 1},
		Budget{Regions: 4, Writes: 1, Losses: 3},
		Budget{Regions: 4, Adding: true, Writes: 1, Losses: 3},
	)...)
}

func removalBehindDsBack() (steps []string) {
	for _, step := range []string{" hears of the change", " tells A that it has begun", " tells A that it has caught up"} {
		steps = append(steps, "A"+step, "B"+step, "C"+step)
	}
	return append(steps, "A ends the change")
}

func TestEachRuleIsNeeded(t *testing.T) {
	modeltest.RefuteWithout(t, Spec, Current, []modeltest.Need[Budget]{
		{Rule: "AllCount", Claim: NoLoss, Budget: Budget{Regions: 4, Adding: true, Writes: 2, Takeovers: 1}},
		{Rule: "RecoverToVote", Claim: NoLoss, Budget: Budget{Regions: 4, Adding: true, Writes: 2, Takeovers: 1}},
		{Rule: "QuorumToVote", Claim: NoLoss, Budget: Budget{Regions: 4, Adding: true, Writes: 2, Takeovers: 1}},
		{Rule: "SureToVote", Claim: NoLoss, Budget: Budget{Regions: 4, Adding: true, Writes: 2, Takeovers: 1, Losses: 1},
			After: []string{"B bids", "B gets a promise from C", "B takes the lane over"}},
		{Rule: "AskListed", Claim: NoLoss, Budget: Budget{Regions: 3, Adding: true, Writes: 2, Takeovers: 1, Relapses: 1}},
		{Rule: "AllBar", Claim: NoLoss, Budget: Budget{Regions: 4, Owner: 1, Writes: 2, Takeovers: 1}},
		{Rule: "Spread", Claim: NoLoss, Budget: Budget{Regions: 4, Owner: 3, Writes: 2, Takeovers: 1}},
		{Rule: "OutlastLeases", Claim: OneLease, Budget: Budget{Regions: 4, Owner: 1, Writes: 1, Takeovers: 1, Leases: 1}},
		{Rule: "ItselfFirst", Claim: NoLoss, Budget: Budget{Regions: 4, Owner: 3, Writes: 1, Losses: 2}},
		{Rule: "BidderHeeds", Claim: NoLoss, Budget: Budget{Regions: 4, Writes: 2, Takeovers: 1, Losses: 1}, After: removalBehindDsBack()},
		{Rule: "Relearn", Claim: NoLoss, Budget: Budget{Regions: 4, Owner: 3, Writes: 1, Losses: 2}},
		{Rule: "Restart", Claim: NoLoss, Budget: Budget{Regions: 3, Owner: 2, Writes: 1, Losses: 2}},
	})
}
