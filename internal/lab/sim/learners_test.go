package sim

import (
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/history"
)

// spoilStores restarts nodes with a flipped bit each, which they then find.
func (w *world) spoilStores(nodes ...*process) {
	restart := w.kill(nodes...)
	w.spoiling, w.custody.damage = true, true
	for _, p := range nodes {
		w.expect(p.model().store.Spoil(20), "nothing was spoiled")
		p.folder.spoiled = true
		w.after(second, p.scrub)
	}
	restart()
}

func (p *process) votes() bool {
	return len(p.cells()) > 0 && slices.Contains(p.cells()[0].Group().Members().Voters, p.node.ID)
}

// The only sound copy is on a node that is away for so long that its region would replace it.
func TestDamagedCellReplacesNoMember(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.regions, l.nodesPerRegion, l.lostAfter = 2, 4, 10*second
	playUnwatched(t, l, func(w *world) {
		w.stock(usWest, usWest, "old", 50, 200, 10*millisecond)
		w.run(10 * second)
		west := w.nodesIn(usWest)
		back := w.kill(west[0])
		w.until("the learner", func() bool { return len(west[3].cells()) > 0 })
		learner := w.kill(west[3])
		w.wipe(w.nodesIn(usEast)...)()
		w.spoilStores(west[1:3]...)
		learner()
		w.run(60 * second)
		w.expect(len(west[3].cells()) > 0, "no node was chosen to take its place")
		w.expect(!west[3].votes(), "a learner without data was promoted")
		back()
		w.expectOldWrites()
	})
}

// A start would not take it for a member, and would drop its log.
func TestLearnerWithoutACheckpointIsNotPromoted(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.nodesPerRegion = 4
	playOn(t, l, scriptSeeds, func(w *world) {
		east := w.nodesIn(usEast)
		thaw := w.shut(history.Fault{Name: "freeze a store"}, east[3:], func(l *life) *gate { return &l.frozenStore })
		w.reassign(east[0], nil, east[2:3])
		w.run(10 * second)
		w.expect(len(east[3].cells()) > 0 && east[3].cells()[0].Lanes().HasEntries(), "the learner did not catch up by the log")
		w.expect(!east[3].votes(), "the learner was promoted")
		thaw()
		w.awaitHolders(east[0], east[1], east[3])
	})
}
