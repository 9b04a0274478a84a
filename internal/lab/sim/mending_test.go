package sim

import (
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/group"
)

const mended = "the replica has mended its log"

// unsavedPair has two regions, whose logs alone have what is written.
func unsavedPair() layout {
	l := referenceLayout()
	l.regions, l.limits.CheckpointInterval = 2, 1000*second
	return l
}

// The first member's hole is in an entry that the second has. All that follows is on no other disk.
func TestMendWaitsForALateMember(t *testing.T) {
	t.Parallel()
	for name, thirdIsEarly := range map[string]bool{"alone": false, "in a generation with an empty member": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playUnwatched(t, unsavedPair(), func(w *world) {
				west, partition := w.nodesIn(usWest), w.homed(usWest, "old")
				hole := w.logWrites(partition)[west[0]][3]
				late := w.reboot(west[1])
				w.stock(usWest, usWest, "old", 10, 200, 10*millisecond)
				w.run(second)
				third, east := w.wipe(west[2]), w.wipe(w.nodesIn(usEast)...)
				w.spoilEntries((*world).reboot, west[:1], func(_ *process, at group.Point) bool { return at == hole })()
				if thirdIsEarly {
					all(third, east)()
				}
				w.run(10 * second)
				all(third, east, late)()
				w.expectOldWrites()
				w.expectSeen(mended)
			})
		})
	}
}

// No member has the entry of the later hole. The writes between the two are on no other disk.
func TestMendFillsAHoleBeforeOneThatItCannot(t *testing.T) {
	t.Parallel()
	playUnwatched(t, unsavedPair(), func(w *world) {
		west := w.nodesIn(usWest)
		first := w.logWrites(w.homed(usWest, "old"))[west[0]][3]
		laggard := w.reboot(west[1])
		w.stock(usWest, usWest, "old", 10, 200, 10*millisecond)
		w.run(second)
		w.must(w.write(w.gateway(usWest), w.homed(usWest, "lost")))
		last := west[0].cells()[0].Group().Last()
		w.stock(usWest, usWest, "lost", 3, 200, 10*millisecond)
		w.run(second)
		all(w.wipe(append(w.nodesIn(usEast), west[2])...), laggard,
			w.spoilEntries((*world).reboot, west[:1], func(_ *process, at group.Point) bool { return at == first || at == last }))()
		w.expectOldWrites()
		w.expectSeen(mended)
	})
}

// The log's oldest files are gone, and with them all of an idle shard's entries. Its notes are left.
func TestVouchIsRefusedByLogsWithoutTheirEntries(t *testing.T) {
	t.Parallel()
	l := unsavedPair()
	l.regions = 3
	playUnwatched(t, l, func(w *world) {
		behind := w.kill(w.nodesIn(euWest)...)
		w.run(5 * second)
		w.stock(usWest, usWest, "old", 10, 200, 10*millisecond)
		w.run(3 * second)
		w.reboot(w.nodesIn(usEast)...)
		west := w.reboot(w.nodesIn(usWest)...)
		for _, p := range w.nodesIn(usWest) {
			l := &p.model().log
			note := l.records[l.synced-1].at
			l.records = slices.DeleteFunc(l.records, func(r record) bool { return r.at != note })
			l.synced = len(l.records)
			w.expect(headerOf(l.records[0]).PrevTerm == 0, "the last record is no note")
		}
		all(west, behind)()
		w.run(5 * second)
		taken := w.command(usWest, call.Request{Kind: call.Vouch})
		w.run(5 * second)
		w.expect(*taken == 0, "the cell took the order")
		w.expectOldWrites()
	})
}
