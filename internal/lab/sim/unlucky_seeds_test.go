package sim

import (
	"regexp"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

// seekBug is playBug for one that shows in about a tenth of the seeds. Any change to the protocol may alter which.
func seekBug(t *testing.T, bug string, l layout, complaint string, script func(w *world)) {
	t.Helper()
	var err error
	for seed := uint64(0); seed < 150 && err == nil; seed++ {
		w := newWorld(newRandom(seed), l, flaggedTrace())
		err = w.attempt(func() {
			w.await(recoveryTime, w.unsettled)
			w.run(1500 * millisecond)
			script(w)
		})
	}
	if err != nil && !regexp.MustCompile(complaint).MatchString(err.Error()) {
		t.Fatal(err)
	}
	knownbug.Expect(t, bug, func(t testing.TB) {
		if err != nil {
			t.Fatal(err)
		}
	})
}

func TestADeadNodesLeadsSpreadEvenlyInEverySeed(t *testing.T) {
	t.Parallel()
	seekBug(t, "dead-nodes-leads-bunch-up", wideLayout(6, 24), "took most of them|after two seconds|handovers", (*world).spreadADeadNodesLeads)
}
