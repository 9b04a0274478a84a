package sim

import "testing"

// A leader that has handed over announces nothing, and was taken for dead while it
// waited to learn how a write had ended.
func TestFormerLeaderGetsToFinishASlowWrite(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		old, send := w.leader(euNorth), w.dial(w.gateway(euNorth), w.homed(euNorth, "user"))
		w.must(send(aWrite))
		for _, from := range w.outside(euNorth) {
			for _, to := range w.nodesIn(euNorth) {
				w.stall(from, to, 340*millisecond)
			}
		}
		slow := send(aWrite)
		w.run(10 * millisecond)
		old.cells()[0].Group().Withdraw()
		w.must(slow)
		w.expect(w.leader(euNorth) != old, "the lead was not handed over")
		w.expect(w.now-slow.Start > 340*millisecond, "the write took only %v", w.now-slow.Start)
	})
}
