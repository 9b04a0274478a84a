package sim

import "testing"

func TestAStagedCopyThatIsKnownToBeDamagedIsMadeAgain(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.limits.DirtyBytes = 16 << 10 // so that some of it is saved
	playOn(t, l, scriptSeeds, func(w *world) {
		follower := others(w.nodesIn(usEast), w.leader(usEast))[0]
		w.halfCopied(follower)
		w.until("a checkpoint of it", func() bool { bytes, _ := follower.model().store.Footprint(); return bytes > 4<<10 })
		w.spoiling, follower.folder.spoiled = true, true
		w.expect(follower.model().store.Spoil(41), "nothing of the copy was saved") // odd, in case the empty bank was saved too
		follower.model().store.ScrubNow()
		w.awaitReady(usEast)
		w.expect(w.coverage["the staged copy is damaged, and will be made again"] == 1, "the copy was not dropped")
		w.expect(w.coverage["the replica's data is damaged, and will be mended from other nodes"] == 0, "the replica switched to it")
		follower.scrub()
	})
}
