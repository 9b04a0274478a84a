package recovery

import (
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
		Budget{Regions: 3, Doubts: 3, Losses: 3, OldDisks: 3, Takeovers: 1, Writes: 1},
		Budget{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 2, Delays: 2, Takeovers: 1, Writes: 1},
		Budget{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 2, Orders: 1, Takeovers: 1, Writes: 1},
		Budget{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 2, Delays: 1, Orders: 1, Writes: 1},
		Budget{Regions: 4, Doubts: 2, Losses: 2, OldDisks: 2, Delays: 1, Writes: 1},
		Budget{Regions: 3, Doubts: 3, Losses: 3, OldDisks: 3, Delays: 1, Writes: 1},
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
		{Rule: "SameLosses", Claim: NothingForgotten, Budget: erasure, Large: true},
		{Rule: "Losses", Claim: NothingResurrected, Budget: declaring},
		{Rule: "Lapse", Claim: NothingOverwritten, Budget: rebirth, Large: true},
	})
}
