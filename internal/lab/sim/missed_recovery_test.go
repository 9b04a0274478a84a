package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/storage/headroom"
)

// In two regions, a member that missed a recovery is back on its own folder, with no room to catch up. One disk in each is then lost.
func TestAMemberThatMissedARecoveryHasNotForgotten(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition := w.homed(usWest, "user")
		w.unattended = true
		w.expectNext(usWest, partition, 0)
		var emptied []*process
		var makeRoom []func()
		for _, region := range regions(usWest, usEast) {
			members := w.nodesIn(region)
			back := w.reboot(members[2])
			w.reboot(members[:2]...)()
			w.run(8 * second)
			emptied, makeRoom = append(emptied, members[0]), append(makeRoom, w.fillDisks(headroom.Exhausted, members[2]))
			back()
			w.run(3 * second)
		}
		all(w.wipe(emptied...), all(makeRoom...))()
		w.expectNext(usWest, partition, 1)
	})
}
