package sim

import "testing"

// The member that leaves resigns at once, and only a leader that has lasted removes it.
func TestTheLeadDoesNotReturnToAMemberThatIsLeaving(t *testing.T) {
	t.Parallel()
	playRoomy(t, func(w *world, founders, spares []*process) {
		staying := []*process{founders[0], founders[2], spares[0]}
		for _, p := range staying {
			defer w.slow(p, slowness{disk: 100 * millisecond})()
		}
		w.run(5 * second)
		clear(w.coverage)
		w.reassign(founders[1], nil, []*process{founders[1], spares[1], spares[2]})
		w.awaitHolders(staying...)
		w.expect(w.coverage[handover] <= 3, "the lead was handed over %d times", w.coverage[handover])
	})
}
