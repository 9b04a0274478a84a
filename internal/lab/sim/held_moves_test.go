package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/history"
)

// A member that is to stay must record the newcomer's folder. It fails for good before it can.
func TestAMemberThatFailsAmidAnothersMoveIsReplacedToo(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fail    func(*world, ...*process) func()
		drained bool
	}{"lost": {(*world).kill, false}, "dead and drained": {(*world).kill, true}, "frozen and drained": {(*world).freeze, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := referenceLayout()
			l.regions, l.nodesPerRegion = 2, 5
			if !test.drained {
				l.lostAfter = 10 * second
			}
			playOn(t, l, 2, func(w *world) {
				west, user := w.nodesIn(usWest), w.homed(usWest, "user")
				w.must(w.write(w.gateway(usWest), user))
				thaw := w.freeze(west[3:]...)
				w.reassign(west[0], nil, west[2:3])
				w.until("a learner", func() bool { return west[0].cells()[0].Group().Members().Learner != 0 })
				test.fail(w, west[1])
				thaw()
				if w.run(3 * second); test.drained {
					w.reassign(west[0], nil, west[1:2])
				}
				w.await(2*recoveryTime, func() string {
					if m := west[0].cells()[0].Group().Members(); !m.Steady() || m.Has(west[1].node.ID) || m.Has(west[2].node.ID) {
						return "both moves"
					}
					return ""
				})
				w.expect(w.wait(w.write(w.gateway(usWest), user)).Outcome == history.OK, "the cell takes no write")
			})
		})
	}
}
