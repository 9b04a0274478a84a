package sim

import (
	"fmt"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/history"
)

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

// Other regions' entries come with word that they are final, and many at once. The former leader
// has time to apply them and confirm its callers' writes. Its successor is busy, and puts that off.
func TestASuccessorShowsAllThatItsPredecessorConfirms(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 10, func(w *world) {
		w.run(4 * second)
		old, gateway := w.leader(usWest), w.gateway(usWest)
		for _, from := range w.outside(usWest) {
			for _, to := range w.nodesIn(usWest) {
				w.stall(from, to, 300*millisecond)
			}
		}
		var requests []*request
		for i := range 140 {
			for _, region := range regions(usEast, euWest, euNorth) {
				w.write(w.gateway(region), w.homed(region, "neighbour"))
			}
			if i < 40 {
				write := w.write(gateway, w.homed(euNorth, fmt.Sprint("user", i)))
				requests, write.then = append(requests, write), func(*request) {
					read := w.read(gateway, write.Partition, history.Session)
					requests, read.then = append(requests, read), func(*request) {
						w.expect(read.ID == write.ID, "a read misses a write that its region has confirmed")
					}
				}
			} else if i == 100 {
				w.handOverIn(usWest)
			}
			w.run(2 * millisecond)
		}
		w.expect(w.leader(usWest) != old, "the lead has not moved")
		w.toil = newToil(0)
		w.toil.labours = w.leader(usWest)
		for i := 0; i < len(requests); i++ {
			w.must(requests[i])
		}
		w.toil.labours = nil
	})
}
