package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/storage/headroom"
)

// A damaged follower goes on applying entries, so it is ahead of its copy. Its log has the difference.
func TestAMendUnderWritesSetsNothingAside(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.limits.DirtyBytes = 16 << 10
	playPatching(t, l, 4, func(n *nemesis) {
		n.stock(usWest, usWest, "old", 100, 1000, 40*millisecond)
		n.run(5 * second)
		p := others(n.nodesIn(usEast), n.leader(usEast))[0]
		for key := uint64(0); !damaged(p.cells()[0]); key++ { // some are about to be overwritten
			n.expect(key < 50 && p.model().store.Spoil(key), "nothing was spoiled")
		}
		n.spoiling, n.custody.damage, p.folder.spoiled = true, true, true
		p.scrub()
		n.until("the mend", func() bool { return n.coverage["replaced the damaged data with a sound copy"] > 0 })
		n.expect(len(p.givenUp()) == 0, "%s gave up nothing, but has set aside %v", p.node.Name, p.givenUp())
	})
}

// The disk has its whole reserve, and the copy takes most of that.
func TestAMendMayUseTheReserve(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.limits.DirtyBytes = 16 << 10
	playPatching(t, l, 2, func(n *nemesis) {
		n.stock(usWest, usWest, "old", 100, 1000, 40*millisecond)
		n.run(5 * second)
		p := others(n.nodesIn(usEast), n.leader(usEast))[0]
		for key := uint64(0); !damaged(p.cells()[0]); key++ {
			n.expect(key < 50 && p.model().store.Spoil(key), "nothing was spoiled")
		}
		n.spoiling, n.custody.damage, p.folder.spoiled = true, true, true
		overdrawn := false
		n.repeatedly(func() {
			if p.room = headroom.Ample; p.cells()[0].Status().Staged {
				p.room, overdrawn = headroom.Overdrawn, true
			}
		})
		p.scrub()
		n.until("the mend", func() bool { return n.coverage["replaced the damaged data with a sound copy"] > 0 })
		n.expect(overdrawn, "the copy took no room")
		n.awaitReady(usEast)
	})
}
