package forgetting

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/model"
	"github.com/homestead-db/homestead/internal/lab/model/modeltest"
)

func current(b Budget) model.Spec[state] { return Spec(Current, b) }

// unshared are the rules of a cell that recovers while no other is in doubt, and so waits for no founder's record.
func unshared() Rules {
	rules := Current
	rules.Shared = false
	return rules
}

var (
	joins         = Budget{Swaps: 4, Writes: 1}
	recoveries    = Budget{Swaps: 3, Writes: 1, Doubts: 1, Recoveries: 1}
	longer        = Budget{Swaps: 5, Writes: 1, Doubts: 1, Recoveries: 1}
	moves         = Budget{Moves: 2, Swaps: 2, Writes: 1}
	movesAtOnce   = Budget{Moves: 1, Swaps: 2, Writes: 1, Doubts: 1, Recoveries: 1}
	clones        = Budget{Clones: 1, Swaps: 2, Writes: 1, Doubts: 1, Recoveries: 1, Rosters: true}
	exports       = Budget{Exports: 2, Swaps: 3, Writes: 1}
	exportsAtOnce = Budget{Exports: 1, Swaps: 2, Writes: 1, Doubts: 1, Recoveries: 1}
	halves        = Budget{Halves: 2, Replacements: 1, Swaps: 3, Writes: 1}
	longest       = Budget{Swaps: 6, Writes: 1, Doubts: 1, Recoveries: 1}
)

// nobodyCanTell has a member return to its first folder, as both that had recorded its second leave theirs.
var nobodyCanTell = []string{
	"A starts on its other folder", "A takes a stint", "B records A's folder", "C records A's folder", "A joins", "A catches up",
	"A starts on its other folder", "B starts on its other folder", "C starts on its other folder",
}

func TestTheRulesHoldWhenNobodyCanTell(t *testing.T) {
	modeltest.Prove(t, func(b Budget) model.Spec[state] { return current(b).After(nobodyCanTell...) }, longest)
}

func TestTheRulesHold(t *testing.T) {
	if unseen := modeltest.Prove(t, current, joins, recoveries); len(unseen) > 0 {
		t.Errorf("it never happens that %q", unseen)
	}
	modeltest.Prove(t, func(b Budget) model.Spec[state] { return Spec(unshared(), b) }, recoveries)
}

func TestTheRulesHoldForCopiesPartsAndNewMembers(t *testing.T) {
	modeltest.Prove(t, current, moves, movesAtOnce, clones, exports, exportsAtOnce, halves)
}

func TestTheRulesHoldAtLarge(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	modeltest.Prove(t, current, Budget{Swaps: 5, Reboots: 1, Writes: 2}, longer, Budget{Swaps: 3, Writes: 1, Doubts: 2, Recoveries: 2})
	modeltest.Prove(t, current, Budget{Moves: 2, Swaps: 2, Writes: 1, Doubts: 1, Recoveries: 1}, Budget{Clones: 2, Swaps: 2, Writes: 1, Doubts: 1, Recoveries: 1, Rosters: true})
	without := func(b Budget) model.Spec[state] { return Spec(unshared(), b) }
	modeltest.Prove(t, without, Budget{Swaps: 5, Reboots: 1, Writes: 2}, longer, Budget{Swaps: 3, Writes: 1, Doubts: 2, Recoveries: 2})
	modeltest.Prove(t, func(b Budget) model.Spec[state] { return without(b).After(nobodyCanTell...) }, longest)
}

func TestEachRuleIsNeeded(t *testing.T) {
	modeltest.RefuteWithout(t, Spec, unshared(), []modeltest.Need[Budget]{
		{Rule: "Noted", Claim: AmnesiaShows, Budget: recoveries},
		{Rule: "Stints", Claim: AmnesiaShows, Budget: joins},
		{Rule: "Recorded", Claim: AmnesiaShows, Budget: joins},
		{Rule: "Unique", Claim: AmnesiaShows, Budget: longer, Large: true},
		{Rule: "Missed", Claim: AmnesiaShows, Budget: longer},
		{Rule: "Unattested", Claim: AmnesiaShows, Budget: longest, After: nobodyCanTell},
		{Rule: "Former", Claim: AmnesiaShows, Budget: recoveries},
		{Rule: "Promptly", Claim: AmnesiaShows, Budget: longer, Large: true},
		{Rule: "Spared", Claim: NoneIsBlamed, Budget: recoveries},
		{Rule: "CopyJoins", Claim: AmnesiaShows, Budget: moves},
		{Rule: "CopyFounds", Claim: AmnesiaShows, Budget: movesAtOnce},
		{Rule: "Roster", Claim: AmnesiaShows, Budget: clones},
		{Rule: "Placed", Claim: AmnesiaShows, Budget: exports},
		{Rule: "Labels", Claim: AmnesiaShows, Budget: halves},
		{Rule: "Renewals", Claim: AmnesiaShows, Budget: recoveries},
	})
}
