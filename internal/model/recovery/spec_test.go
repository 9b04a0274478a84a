package recovery

import (
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/model"
	"github.com/homestead-db/homestead/internal/model/modeltest"
)

func current(b Budget) model.Spec[state] { return Spec(Current, b) }

var (
	twoCells  = Budget{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 2, Takeovers: 1, Writes: 1}
	oneCell   = Budget{Regions: 4, Doubts: 1, Losses: 1, OldDisks: 1, Elections: 1, Takeovers: 1, Writes: 1}
	declaring = Budget{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 1, Orders: 1, Writes: 1}
	// handover lets a write change hands between two reports of one round.
	handover = Budget{Regions: 3, Doubts: 2, Losses: 2, Delays: 1, Writes: 1}
	// erasure lets the holder that gave it away be declared lost.
	erasure = Budget{Regions: 3, Doubts: 2, Losses: 1, Delays: 1, Orders: 1, Writes: 1}
	// rebirth is what it takes for a declaration to outlast its region's return.
	rebirth = Budget{Regions: 3, Doubts: 2, Losses: 2, Orders: 1, Takeovers: 1, Writes: 1}
)

func TestTheRulesHold(t *testing.T) {
	unseen := modeltest.Prove(t, current, twoCells, oneCell, declaring, handover,
		Budget{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 1, Elections: 1, Delays: 1, Writes: 1},
	)
	if len(unseen) > 0 {
		t.Errorf("it never happens that %q", unseen)
	}
}

func TestTheRulesHoldAtLarge(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	modeltest.Prove(t, current,
		Budget{Regions: 4, Doubts: 2, Losses: 2, OldDisks: 2, Takeovers: 1, Writes: 1},
		Budget{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 2, Delays: 2, Takeovers: 1, Writes: 1},
		Budget{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 2, Delays: 1, Orders: 1, Writes: 1},
		Budget{Regions: 4, Doubts: 2, Losses: 2, OldDisks: 2, Delays: 1, Writes: 1},
		Budget{Regions: 3, Doubts: 3, Losses: 3, OldDisks: 3, Delays: 1, Writes: 1},
	)
}

// A known loss: every holder of an epoch forgets it or is given up, the last owner goes on,
// and then an old disk brings the epoch back. The other claims are checked all the same.
func TestAForgottenEpochCanReturn(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	threeCells := Budget{Regions: 3, Doubts: 3, Losses: 3, OldDisks: 3, Takeovers: 1, Writes: 1}
	modeltest.Refute(t, current(threeCells), NothingOutranked)
	otherClaims := func(b Budget) model.Spec[state] {
		spec := current(b)
		spec.Invariants = slices.DeleteFunc(spec.Invariants, func(p model.Predicate[state]) bool { return p.Name == NothingOutranked })
		return spec
	}
	modeltest.Prove(t, otherClaims, threeCells,
		Budget{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 2, Orders: 1, Takeovers: 1, Writes: 1},
	)
}

func TestVersion020Loses(t *testing.T) {
	t.Run("TwoCellsInDoubtVouchForEachOther", func(t *testing.T) {
		modeltest.Refute(t, Spec(Rules{}, Budget{Regions: 3, Doubts: 2, Losses: 2, Takeovers: 1, Writes: 1}), NothingOverwritten)
	})
	t.Run("DarkShortcut", func(t *testing.T) {
		modeltest.Refute(t, Spec(Rules{}, oneCell), NothingOverwritten)
	})
}

func TestEachRuleIsNeeded(t *testing.T) {
	modeltest.RefuteWithout(t, Spec, Current, []modeltest.Need[Budget]{
		{Rule: "PartialIsMute", Claim: NothingOverwritten, Budget: twoCells},
		{Rule: "PartialIsWary", Claim: NothingOverwritten, Budget: twoCells},
		{Rule: "Patience", Claim: NothingOverwritten, Budget: oneCell},
		{Rule: "SameGeneration", Claim: NothingForgotten, Budget: handover},
		{Rule: "SameLosses", Claim: NothingForgotten, Budget: erasure},
		{Rule: "Losses", Claim: NothingResurrected, Budget: declaring},
		{Rule: "Lapse", Claim: NothingForgotten, Budget: rebirth, Large: true},
	})
}
