package sim

import "testing"

// The leader is far slower than the others, but they have nothing to spare either.
func TestNoLeadGoesToABusyMember(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		leader := w.leader(usEast)
		p := w.probe(w.gateway(usEast), w.homed(usEast, "user"), true)
		var cures []func()
		for _, other := range others(w.nodesIn(usEast), leader) {
			cures = append(cures, w.slow(other, slowness{turn: 90 * millisecond}))
		}
		w.run(2 * second)
		w.slow(leader, slowness{disk: 400 * millisecond})
		w.run(10 * second)
		w.expect(w.coverage[handover] == 0 && w.leader(usEast) == leader, "the lead has moved")
		cures[0]()
		w.run(nodeOutage)
		w.stop(p)
		w.expect(w.coverage[handover] == 1, "%d handovers once a member was idle", w.coverage[handover])
	})
}
