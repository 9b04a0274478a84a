package rejoining

import (
	"testing"

	"github.com/homestead-db/homestead/internal/model"
	"github.com/homestead-db/homestead/internal/model/modeltest"
)

func current(b Budget) model.Spec[state] { return Spec(Current, b) }

var (
	// lateFounder is what it takes for a slow founder to meet an order's uncommitted root.
	lateFounder = Budget{Restarts: 1, Reboots: 1, Timeouts: 2, Delays: 1, Orders: 1, Formations: 2, Elections: 2, Writes: 1}
	// oldDismissal is what it takes for a dismissal to come back after its recovery.
	oldDismissal = Budget{Restarts: 2, OldDisks: 1, Reboots: 2, Timeouts: 1, Orders: 1, Formations: 2, Elections: 2, Writes: 1}
)

func TestTheRulesHold(t *testing.T) {
	unseen := modeltest.Prove(t, current,
		Budget{Restarts: 1, EmptyDisks: 1, OldDisks: 1, Reboots: 1, Timeouts: 1, Delays: 1, Orders: 1, Formations: 2, Elections: 2, Writes: 1},
		Budget{Restarts: 2, EmptyDisks: 2, Reboots: 2, Timeouts: 1, Formations: 2, Elections: 2, Writes: 1},
		Budget{Restarts: 2, EmptyDisks: 1, Delays: 2, Formations: 1, Elections: 2, Writes: 1},
		Budget{Restarts: 3, EmptyDisks: 3, OldDisks: 3, Reboots: 3, Formations: 1, Elections: 1, Writes: 1},
		Budget{Restarts: 2, Timeouts: 1, Formations: 3, Elections: 3, Writes: 1},
		Budget{Restarts: 1, EmptyDisks: 1, Reboots: 1, Timeouts: 2, Orders: 1, Formations: 3, Elections: 2, Writes: 1},
	)
	if len(unseen) > 0 {
		t.Errorf("it never happens that %q", unseen)
	}
}

func TestTheRulesHoldAtLarge(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	modeltest.Prove(t, current,
		lateFounder, oldDismissal,
		Budget{Restarts: 2, EmptyDisks: 1, Reboots: 1, Timeouts: 1, Orders: 1, Formations: 2, Elections: 2, Writes: 2},
		Budget{Restarts: 3, EmptyDisks: 2, Reboots: 1, Timeouts: 1, Formations: 3, Elections: 3, Writes: 1},
		Budget{Restarts: 2, EmptyDisks: 1, OldDisks: 1, Reboots: 1, Delays: 2, Formations: 2, Elections: 2, Writes: 1},
		Budget{Restarts: 3, EmptyDisks: 3, OldDisks: 3, Reboots: 3, Formations: 2, Elections: 2, Writes: 1},
		Budget{Restarts: 2, Reboots: 2, Timeouts: 1, Orders: 1, Formations: 3, Elections: 3, Writes: 1},
	)
}

func TestVersion020Loses(t *testing.T) {
	t.Run("StillbornGenerationErasesCommittedEntries", func(t *testing.T) {
		modeltest.Refute(t, Spec(Rules{}, Budget{Restarts: 2, Formations: 2, Elections: 2, Writes: 1}), NothingErased)
	})
	t.Run("ReformedGenerationLosesToTheOldOne", func(t *testing.T) {
		modeltest.Refute(t, Spec(Rules{}, Budget{Restarts: 2, EmptyDisks: 2, Formations: 1, Elections: 1, Writes: 1}), NothingForgotten)
	})
}

func TestEachRuleIsNeeded(t *testing.T) {
	modeltest.RefuteWithout(t, Spec, Current, []modeltest.Need[Budget]{
		{Rule: "Formations", Claim: NothingForgotten, Budget: Budget{Restarts: 2, EmptyDisks: 2, Reboots: 2, Formations: 1, Elections: 1, Writes: 1}},
		{Rule: "Standing", Claim: NothingWithheld, Budget: Budget{Restarts: 1, EmptyDisks: 1, Timeouts: 1, Formations: 2, Elections: 2, Writes: 2}},
		{Rule: "MarkedLog", Claim: NothingForgotten, Budget: Budget{Restarts: 1, OldDisks: 1, Formations: 1, Elections: 1, Writes: 1}},
		{Rule: "MarkedTerm", Claim: NothingErased, Budget: Budget{Restarts: 2, Timeouts: 1, Formations: 3, Elections: 3, Writes: 1}},
		{Rule: "Roots", Claim: NothingErased, Budget: Budget{Restarts: 2, EmptyDisks: 2, Reboots: 2, Timeouts: 1, Formations: 2, Elections: 2, Writes: 1}},
		{Rule: "Fence", Claim: NothingErased, Budget: Budget{Restarts: 1, Reboots: 1, Timeouts: 2, Formations: 3, Elections: 2, Writes: 1}},
		{Rule: "Renounce", Claim: NothingErased, Budget: Budget{Restarts: 1, Reboots: 1, Timeouts: 2, Orders: 1, Formations: 3, Elections: 2, Writes: 1}},
		{Rule: "Begun", Claim: NothingErased, Budget: lateFounder, Large: true},
		{Rule: "Lapse", Claim: NothingWithheld, Budget: oldDismissal, Large: true},
		{Rule: "Accepted", Claim: NothingForgotten, Budget: Budget{Restarts: 2, EmptyDisks: 1, Delays: 1, Formations: 1, Elections: 1, Writes: 1}},
		{Rule: "Absence", Claim: NothingWithheld, Budget: Budget{Restarts: 1, EmptyDisks: 1, Formations: 1, Elections: 1, Writes: 1}},
	})
}

// Marks are there for progress alone, so this also shows that a prospect can fail.
func TestACellWithoutMarksWaitsForADarkRegion(t *testing.T) {
	rules := Current
	rules.Marks = false
	v := model.Check(Spec(rules, Budget{Restarts: 2})).Violation
	if v == nil || v.Claim != ServesInTheDark {
		t.Errorf("expected a wait for the dark region, and got: %v", v)
	}
}

// A known risk of an order: its root protects nothing until another region has heard of it,
// if two machines lose both their disks and their marks.
func TestAnOrderThatNoRegionHasHeardOfCanBeUndone(t *testing.T) {
	modeltest.Refute(t, current(Budget{Restarts: 2, EmptyDisks: 2, Reboots: 2, Orders: 1, Formations: 2, Elections: 2}), NothingForgotten)
}
