package recovery

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/model"
	"github.com/homestead-db/homestead/internal/lab/model/modeltest"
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
	// backup lets an old disk bring back a declaration that no other region has heard of.
	backup = Budget{Regions: 3, Doubts: 3, Losses: 2, OldDisks: 1, Orders: 1, Writes: 1, Whole: true}
	// twoOrders could give up both other regions.
	twoOrders = Budget{Regions: 3, Doubts: 1, Losses: 1, OldDisks: 1, Orders: 2, Writes: 1}
	// staleReport lets a cell learn of a declaration that its region has obeyed and forgotten.
	staleReport = Budget{Regions: 3, Doubts: 3, Losses: 3, Delays: 1, Orders: 1}
	// orphans are early entries that their owner never commits.
	orphans = Budget{Regions: 3, Elections: 1, Takeovers: 1, Proposals: 2, Lapses: 1}
	// forgetful lets a partner lose an early entry, and recover, before its owner commits it.
	forgetful = Budget{Regions: 3, Doubts: 1, Losses: 1, OldDisks: 1, Elections: 1, Takeovers: 1, Proposals: 1}
	// aside lets a cell recover without a member while another is in doubt.
	aside = Budget{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 2, Takeovers: 1, Writes: 1, Aside: true}
	// unmounts hide both holders of a write, and put them back in any order.
	unmounts = Budget{Regions: 3, Unmounts: 2, Takeovers: 1, Writes: 1}
)

func TestTheRulesHold(t *testing.T) {
	unseen := modeltest.Prove(t, current, twoCells, oneCell, declaring, handover, twoOrders, orphans, forgetful, unmounts,
		Budget{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 1, Writes: 1, Aside: true},
		Budget{Regions: 3, Doubts: 1, Losses: 1, Unmounts: 1, Orders: 1, Writes: 1},
		Budget{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 1, Orders: 1, Proposals: 1},
		Budget{Regions: 3, Doubts: 2, Losses: 2, Delays: 1, Proposals: 1},
		Budget{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 1, Elections: 1, Delays: 1, Writes: 1},
		Budget{Regions: 3, Doubts: 2, Losses: 1, OldDisks: 1, Vouches: 2, Takeovers: 1, Writes: 1, Whole: true},
	)
	if len(unseen) > 0 {
		t.Errorf("it never happens that %q", unseen)
	}
}

func TestTheRulesHoldAtLarge(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	modeltest.Prove(t, current,
		backup, staleReport, aside,
		Budget{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 1, Delays: 1, Proposals: 1, Aside: true},
		Budget{Regions: 3, Unmounts: 3, Writes: 1},
		Budget{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 2, Takeovers: 1, Proposals: 1},
		Budget{Regions: 4, Elections: 1, Takeovers: 1, Proposals: 1, Lapses: 1},
		Budget{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 1, Elections: 1, Delays: 1, Proposals: 1, Lapses: 1},
		Budget{Regions: 3, Doubts: 2, Losses: 1, OldDisks: 1, Vouches: 2, Takeovers: 1, Proposals: 1, Whole: true},
		Budget{Regions: 3, Doubts: 2, Losses: 1, OldDisks: 1, Delays: 1, Orders: 1, Vouches: 1, Writes: 1},
		Budget{Regions: 3, Doubts: 3, Losses: 2, OldDisks: 2, Vouches: 2, Takeovers: 1, Writes: 1, Whole: true},
		Budget{Regions: 3, Doubts: 3, Losses: 3, OldDisks: 3, Takeovers: 1, Writes: 1},
		Budget{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 2, Orders: 1, Takeovers: 1, Writes: 1},
		Budget{Regions: 4, Doubts: 2, Losses: 2, OldDisks: 2, Takeovers: 1, Writes: 1},
		Budget{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 2, Delays: 2, Takeovers: 1, Writes: 1},
		Budget{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 2, Delays: 1, Orders: 1, Writes: 1},
		Budget{Regions: 4, Doubts: 2, Losses: 2, OldDisks: 2, Delays: 1, Writes: 1},
		Budget{Regions: 3, Doubts: 3, Losses: 3, OldDisks: 3, Delays: 1, Writes: 1},
	)
}

// Every holder of an epoch forgets it or is given up, the lane goes on, and then an old disk
// brings the epoch back. After a leap nothing is confirmed without a second takeover.
func TestAForgottenEpochCannotReturn(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	after := func(rules Rules) func(Budget) model.Spec[state] {
		return func(b Budget) model.Spec[state] {
			return Spec(rules, b).After("Z has the lane sealed by Y, to take it over")
		}
	}
	former := Current
	former.Leap = false
	for _, b := range []Budget{
		{Regions: 3, Doubts: 3, Losses: 3, OldDisks: 3, Takeovers: 2, Whole: true},
		{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 2, Orders: 1, Takeovers: 2, Whole: true},
	} {
		modeltest.Refute(t, after(former)(b), NothingOutranked)
		modeltest.Prove(t, after(Current), b)
	}
}

// Y seals a leap that X never hears of. On an operator's word, a takeover builds on it. Its two
// regions forget that, X's recovery from them only draws level, and an old disk brings it back.
func TestAVouchAfterALeapLosesWrites(t *testing.T) {
	after := func(rules Rules, b Budget, takeover ...string) model.Spec[state] {
		return Spec(rules, b).After(
			"Y forms again, complete, and its founders' disks are intact", "Z forms again, complete, and its founders' disks are intact",
			"Y hears from XZ in round 1", "an operator vouches for Z, and Y records that",
		).After(takeover...).After(
			"Y forms again, complete, and its founders' disks are empty", "Z forms again, complete, and its founders' disks are empty",
		)
	}
	former, b := Current, Budget{Regions: 3, Doubts: 5, Losses: 3, OldDisks: 1, Vouches: 2, Takeovers: 2, Whole: true}
	former.LeapBarsVouch = false
	modeltest.Refute(t, after(former, b, "an operator vouches for Y, and Z records that", "Z has the lane sealed by Y, to take it over"), NothingOutranked)
	// While Y stays in doubt, the takeover has to tell X.
	modeltest.Prove(t, func(b Budget) model.Spec[state] {
		return after(Current, b, "Z has the lane sealed by X, to take it over")
	}, b)
}

func TestAStoredDeclarationLosesWritesAndStalls(t *testing.T) {
	former := Current
	former.Unstored, former.Lapse = false, true
	modeltest.Refute(t, Spec(former, backup), NothingErased)
	modeltest.Refute(t, Spec(former, twoOrders), NothingResurrected)
	modeltest.SkipUnlessLarge(t)
	if v := model.Check(Spec(former, staleReport)).Violation; v == nil || v.Claim != ServesWithoutAMember {
		t.Errorf("expected a wait for the member, and got: %v", v)
	}
}

// The limit of the promise. X's write is confirmed by Y's opening, which then leaves every disk.
// Those are now just as if Z's entry had been confirmed instead, and Y alone had been emptied.
func TestAnAdoptedWriteIsHeldOnlyWithItsOpening(t *testing.T) {
	after := func(b Budget) model.Spec[state] {
		return current(b).After("Z has the lane sealed by Y, to take it over", "X appends a write", "Y has the lane sealed by X, to take it over")
	}
	b := Budget{Regions: 3, Doubts: 2, Losses: 2, OldDisks: 1, Takeovers: 2, Writes: 1, Whole: true}
	modeltest.Prove(t, after, b)
	b.Literal = true
	modeltest.Refute(t, after(b), NothingOutranked)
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
		{Rule: "BothCommit", Claim: NothingOverwritten, Budget: orphans},
		{Rule: "TermFence", Claim: NothingOverwritten, Budget: orphans},
		{Rule: "Amnesia", Claim: NothingForgotten, Budget: unmounts},
		{Rule: "CommitFirst", Claim: NothingOutrun, Budget: forgetful},
		{Rule: "Covered", Claim: NothingForgotten, Budget: aside},
		{Rule: "Losses", Claim: NothingResurrected, Budget: declaring},
	})
	// Within this budget CommitFirst bars the same loss, as a second check.
	alone := Current
	alone.CommitFirst = false
	modeltest.RefuteWithout(t, Spec, alone, []modeltest.Need[Budget]{{Rule: "PartnerConfirms", Claim: NothingOverwritten, Budget: forgetful}})
}
