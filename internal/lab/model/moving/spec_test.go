package moving

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/model"
	"github.com/homestead-db/homestead/internal/lab/model/modeltest"
)

func current(b Budget) model.Spec[state] { return Spec(Current, b) }

var small = Budget{Entries: 4}

func TestTheRulesHold(t *testing.T) {
	if unseen := modeltest.Prove(t, current, Budget{Entries: 6}); len(unseen) > 0 {
		t.Errorf("it never happens that %q", unseen)
	}
}

func TestTheRulesHoldAtLarge(t *testing.T) {
	modeltest.SkipUnlessLarge(t)
	modeltest.Prove(t, current, Budget{Entries: 8})
}

func TestEachRuleIsNeeded(t *testing.T) {
	modeltest.RefuteWithout(t, Spec, Current, []modeltest.Need[Budget]{
		{Rule: "Floors", Claim: Monotonic, Budget: small},
		{Rule: "Floors", Claim: Once, Budget: small},
		{Rule: "Remembers", Claim: Once, Budget: small},
		{Rule: "Ordered", Claim: Agreement, Budget: small},
	})
}

// Refusals are there for progress alone.
func TestWriteThatIsIgnoredMayWaitForEver(t *testing.T) {
	rules := Current
	rules.Refuses = false
	if v := model.Check(Spec(rules, small)).Violation; v == nil || v.Claim != Conclusion {
		t.Errorf("expected a write without an end, and got: %v", v)
	}
}
