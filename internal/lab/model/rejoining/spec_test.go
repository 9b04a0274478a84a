package rejoining

import (
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/model"
	"github.com/homestead-db/homestead/internal/lab/model/modeltest"
)

func current(b Budget) model.Spec[state] { return Spec(Current, b) }

var (
	// lateFounder is what it takes for a slow founder to meet an order's uncommitted root.
	lateFounder = Budget{Restarts: 1, Reboots: 1, Timeouts: 2, Delays: 1, Orders: 1, Bootstraps: 2, Elections: 2, Writes: 1}
	// oldDismissal is what it takes for a dismissal to come back after its recovery.
	oldDismissal = Budget{Restarts: 2, OldDisks: 1, Reboots: 2, Timeouts: 1, Orders: 1, Bootstraps: 2, Elections: 2, Writes: 1}
	// outranking is what it takes for a late member to outrank the others, and then prove damaged.
	outranking = Budget{Restarts: 1, Reboots: 1, Timeouts: 2, Orders: 1, Checkpoints: 1, Damages: 1, Bootstraps: 2, Elections: 3, Writes: 2}
	// overwritten is what it takes for a member to miss a recovery, and then be left alone halfway to its end.
	overwritten = Budget{Restarts: 3, EmptyDisks: 3, Timeouts: 1, Delays: 1, Bootstraps: 1, Elections: 1, Writes: 1}
	// twoVerdicts is what it takes for two leaders to end the same recovery, each in its own log.
	twoVerdicts = Budget{Restarts: 2, EmptyDisks: 2, Timeouts: 1, Checkpoints: 1, Bootstraps: 1, Elections: 2, Writes: 1}
)

func TestTheRulesHold(t *testing.T) {
	unseen := modeltest.Prove(t, current,
		Budget{Restarts: 1, EmptyDisks: 1, OldDisks: 1, Reboots: 1, Timeouts: 1, Delays: 1, Orders: 1, Bootstraps: 2, Elections: 2, Writes: 1},
		Budget{Restarts: 2, EmptyDisks: 2, Reboots: 2, Timeouts: 1, Bootstraps: 2, Elections: 2, Writes: 1},
		Budget{Restarts: 2, EmptyDisks: 1, Delays: 2, Bootstraps: 1, Elections: 2, Writes: 1},
		Budget{Restarts: 3, EmptyDisks: 3, OldDisks: 3, Reboots: 3, Bootstraps: 1, Elections: 1, Writes: 1},
		Budget{Restarts: 2, Timeouts: 1, Bootstraps: 3, Elections: 3, Writes: 1},
		Budget{Restarts: 1, EmptyDisks: 1, Reboots: 1, Timeouts: 2, Orders: 1, Bootstraps: 3, Elections: 2, Writes: 1},
		Budget{Restarts: 1, EmptyDisks: 1, Timeouts: 1, Checkpoints: 1, Bootstraps: 1, Elections: 2, Writes: 1},
		Budget{Restarts: 1, EmptyDisks: 1, Delays: 2, Checkpoints: 1, Damages: 1, Writes: 2},
		Budget{Restarts: 1, Reboots: 1, Timeouts: 1, Orders: 1, Checkpoints: 1, Bootstraps: 2, Elections: 2, Writes: 1},
	)
	if len(unseen) > 0 {
		t.Errorf("it never happens that %q", unseen)
	}
}

func TestTheRulesHoldAtLarge(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	modeltest.Prove(t, current,
		lateFounder, oldDismissal,
		Budget{Restarts: 2, EmptyDisks: 2, Reboots: 2, Timeouts: 1, Orders: 1, Bootstraps: 2, Elections: 2, Writes: 1},
		Budget{Restarts: 2, EmptyDisks: 1, Reboots: 1, Timeouts: 1, Orders: 1, Bootstraps: 2, Elections: 2, Writes: 2},
		Budget{Restarts: 3, EmptyDisks: 2, Reboots: 1, Timeouts: 1, Bootstraps: 3, Elections: 3, Writes: 1},
		Budget{Restarts: 2, EmptyDisks: 1, OldDisks: 1, Reboots: 1, Delays: 2, Bootstraps: 2, Elections: 2, Writes: 1},
		Budget{Restarts: 3, EmptyDisks: 3, OldDisks: 3, Reboots: 3, Bootstraps: 2, Elections: 2, Writes: 1},
		Budget{Restarts: 2, Reboots: 2, Timeouts: 1, Orders: 1, Bootstraps: 3, Elections: 3, Writes: 1},
		overwritten,
		twoVerdicts,
		Budget{Restarts: 2, EmptyDisks: 1, OldDisks: 1, Timeouts: 1, Checkpoints: 1, Bootstraps: 1, Elections: 2, Writes: 1},
		Budget{Restarts: 1, Reboots: 1, Timeouts: 1, Orders: 1, Checkpoints: 1, Damages: 1, Bootstraps: 2, Elections: 2, Writes: 1},
		Budget{Restarts: 1, Reboots: 1, Timeouts: 1, Delays: 1, Orders: 1, Checkpoints: 1, Bootstraps: 2, Elections: 2, Writes: 1},
	)
}

// late leaves A with a confirmed write and a longer log, while the others commit an order without it.
var late = []string{
	"A proposes a write", "B copies from A, which commits", "A proposes a write", "B reboots", "B forms G3i of B and C",
	"B is elected by C", "C copies from B, which commits", "an operator declares to B that A is lost, and C logs the order",
}

// In each of these a write is gone, although a disk that had it never failed.
func TestVersion040Loses(t *testing.T) {
	former := Current
	former.Staged, former.Ready, former.KeepsTails, former.Presumes, former.Spares = false, false, false, false, false
	for name, run := range map[string]struct {
		Budget
		after []string
	}{
		"LaggardErasesBesideALostDisk":        {Budget: Budget{Restarts: 2, EmptyDisks: 2, Checkpoints: 1, Writes: 2}},
		"LaggardErasesForADamagedLeader":      {Budget: Budget{Checkpoints: 1, Damages: 2, Writes: 2}},
		"OutrankedMembersEraseForADamagedOne": {outranking, late},
		"MemberThatMissedARecoveryIsCutBack":  {Budget: overwritten},
	} {
		t.Run(name, func(t *testing.T) { modeltest.Refute(t, Spec(former, run.Budget).After(run.after...), NothingErased) })
	}
}

func TestOutrankedMembersKeepTheirData(t *testing.T) {
	modeltest.Prove(t, func(b Budget) model.Spec[state] { return current(b).After(late...) }, outranking)
	unready := Current
	unready.Ready = false
	modeltest.Refute(t, Spec(unready, outranking).After(late...), NothingDiscarded)
}

func TestVersion020Loses(t *testing.T) {
	t.Run("StillbornGenerationErasesCommittedEntries", func(t *testing.T) {
		modeltest.Refute(t, Spec(Rules{}, Budget{Restarts: 2, Bootstraps: 2, Elections: 2, Writes: 1}), NothingErased)
	})
	t.Run("ReformedGenerationLosesToTheOldOne", func(t *testing.T) {
		modeltest.Refute(t, Spec(Rules{}, Budget{Restarts: 2, EmptyDisks: 2, Bootstraps: 1, Elections: 1, Writes: 1}), NothingForgotten)
	})
}

func TestEachRuleIsNeeded(t *testing.T) {
	modeltest.RefuteWithout(t, Spec, Current, []modeltest.Need[Budget]{
		{Rule: "Bootstraps", Claim: NothingForgotten, Budget: Budget{Restarts: 2, EmptyDisks: 2, Reboots: 2, Bootstraps: 1, Elections: 1, Writes: 1}},
		{Rule: "Standing", Claim: NothingWithheld, Budget: Budget{Restarts: 1, EmptyDisks: 1, Timeouts: 1, Bootstraps: 2, Elections: 2, Writes: 2}},
		{Rule: "MarkedLog", Claim: NothingForgotten, Budget: Budget{Restarts: 1, OldDisks: 1, Bootstraps: 1, Elections: 1, Writes: 1}},
		{Rule: "MarkedTerm", Claim: NothingErased, Budget: Budget{Restarts: 2, Timeouts: 1, Bootstraps: 3, Elections: 3, Writes: 1}},
		{Rule: "Roots", Claim: NothingErased, Budget: Budget{Restarts: 2, EmptyDisks: 2, Reboots: 2, Timeouts: 1, Bootstraps: 2, Elections: 2, Writes: 1},
			After: []string{"B reboots, and its disk is emptied", "C reboots, and its disk is emptied"}},
		{Rule: "Fence", Claim: NothingErased, Budget: Budget{Restarts: 1, Reboots: 1, Timeouts: 2, Bootstraps: 3, Elections: 3, Writes: 1},
			After: []string{"B reboots", "B forms G3i of A and B"}},
		{Rule: "Renounce", Claim: NothingErased, Budget: Budget{Restarts: 1, Reboots: 1, Timeouts: 2, Orders: 1, Bootstraps: 3, Elections: 3, Writes: 1},
			After: []string{"B asks the others, to form again", "B forms G3i of B and C", "B is elected by C"}},
		{Rule: "Begun", Claim: NothingErased, Budget: lateFounder, Large: true},
		{Rule: "Accepted", Claim: NothingForgotten, Budget: Budget{Restarts: 2, EmptyDisks: 1, Delays: 1, Bootstraps: 1, Elections: 1, Writes: 1}},
		{Rule: "Absence", Claim: NothingWithheld, Budget: Budget{Restarts: 1, EmptyDisks: 1, Bootstraps: 1, Elections: 1, Writes: 1}},
		{Rule: "Staged", Claim: NothingDiscarded, Budget: Budget{Checkpoints: 1, Writes: 2}},
		{Rule: "Recovered", Claim: NothingDiscarded, Budget: Budget{Restarts: 1, EmptyDisks: 1, Timeouts: 1, Bootstraps: 1, Elections: 1, Writes: 1}},
		{Rule: "KeepsTails", Claim: NothingErased, Budget: overwritten},
		{Rule: "Presumes", Claim: ServesWithoutAMember, Budget: Budget{Restarts: 1, EmptyDisks: 1, Checkpoints: 1, Bootstraps: 1, Elections: 2}},
		{Rule: "Voids", Claim: NothingDiscarded, Budget: Budget{Delays: 1, Checkpoints: 1, Elections: 1, Writes: 1}},
		{Rule: "Spares", Claim: NothingDiscarded, Budget: Budget{Checkpoints: 1, Damages: 1, Writes: 2}},
		{Rule: "Attended", Claim: ServesWithoutAMember, Budget: Budget{Checkpoints: 1, Damages: 1, Writes: 1}},
		{Rule: "Humble", Claim: OneHistory, Budget: Budget{Restarts: 2, EmptyDisks: 2, Reboots: 2, Timeouts: 1, Bootstraps: 1, Elections: 2}},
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

// A root that no other region has heard of protects nothing, if two machines lose both their
// disks and their marks. So a dismissal makes none, and a vouch is recorded first.
func TestAnOrderCannotBeUndone(t *testing.T) {
	t.Run("dismissal", func(t *testing.T) {
		former, b := Current, Budget{Restarts: 2, EmptyDisks: 2, Reboots: 2, Orders: 1, Bootstraps: 2, Elections: 2}
		former.Rootless, former.Witnessed, former.SameRoot, former.Lapse = false, false, false, true
		modeltest.Refute(t, Spec(former, b), NothingErased)
		modeltest.Prove(t, current, b)
	})
	t.Run("vouch", func(t *testing.T) {
		after := func(rules Rules, b Budget) model.Spec[state] {
			return Spec(rules, b).After("A reboots", "A forms G3i of A and B", "A is elected by B", "B copies from A, which commits",
				"an operator vouches to A for the rebooted disks, and B logs the order",
				"B reboots, and its disk is emptied", "C reboots, and its disk is emptied")
		}
		former, b := Current, Budget{Restarts: 3, EmptyDisks: 2, Reboots: 3, Timeouts: 1, Orders: 2, Bootstraps: 4, Elections: 3, Writes: 1}
		former.Witnessed = false
		modeltest.Refute(t, after(former, b), NothingWithheld)
		modeltest.Prove(t, func(b Budget) model.Spec[state] { return after(Current, b) }, b)
	})
}

// Beyond the promise, a member can return with a higher root that every region has forgotten.
// Its log then replaces the others', but the cell knows that it is in doubt.
func TestAForgottenRootPutsTheCellInDoubt(t *testing.T) {
	after := func(rules Rules, b Budget) model.Spec[state] {
		spec := Spec(rules, b).After("B reboots, and its disk is emptied", "C reboots, and its disk is emptied")
		spec.Invariants = slices.DeleteFunc(spec.Invariants, func(p model.Predicate[state]) bool {
			return p.Name == NothingErased || p.Name == NothingDiscarded || p.Name == NothingWithheld
		})
		return spec
	}
	former, b := Current, Budget{Restarts: 2, EmptyDisks: 2, Reboots: 2, Timeouts: 1, Amnesias: 1, Orders: 1, Bootstraps: 2, Elections: 2, Writes: 1}
	former.SameRoot = false
	modeltest.Refute(t, after(former, b), NothingForgotten)
	modeltest.Prove(t, func(b Budget) model.Spec[state] { return after(Current, b) }, b)
}

// Two leaders of one generation each end its recovery. The first has applied its own verdict, which nobody else has.
func TestARebuildCostsNoPromiseThatWasMadeInDoubt(t *testing.T) {
	begun := []string{
		"A saves a checkpoint at entry 2", "B crashes, and its disk is emptied", "C crashes, and its disk is emptied",
		"B forms G3i of all three", "A is elected by B", "C switches to A's data as of entry 2", "C copies from A, which commits",
		"A proposes a write", "C copies from A, which commits", "A ends a recovery from the other regions",
	}
	modeltest.Prove(t, func(b Budget) model.Spec[state] { return current(b).After(begun...) }, twoVerdicts)
	former := Current
	former.Tentative = false
	modeltest.Refute(t, Spec(former, twoVerdicts).After(begun...), NothingDiscarded)
}
