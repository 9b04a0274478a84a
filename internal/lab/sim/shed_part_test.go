package sim

import "testing"

func TestALoadSwitchesToNoPartThatIsKnownToBeDamaged(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.regions = 3
	for _, leads := range []bool{false, true} {
		playOn(t, l, 1, func(w *world) {
			w.halfStaged()
			heal, member := w.isolate(usEast, bothWays), w.leader(usEast)
			if !leads {
				member = others(w.nodesIn(usEast), member)[0]
			}
			w.run(5 * second) // for a checkpoint
			w.spoilPart(member)
			member.model().store.ScrubNow()
			w.run(second)
			w.expect(member.cells()[0].Status().Damage == "" && !damaged(member.cells()[0]), "the damage is not just the part's")
			switched := false
			w.overhear = func(p *process, event string) {
				switched = switched || p == member && event == "the replica's data is damaged, and will be mended from other nodes"
			}
			heal()
			w.awaitReady(usEast)
			w.expect(!switched, "%s gave up sound data for a part that it knew to be damaged", member.node.Name)
		})
	}
}
