package sim

import (
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// branchOf returns the one that every kind of answer about a user has, at every process.
func (w *world) branchOf(user string) (branch lane.Branch) {
	for _, p := range w.processes {
		for _, op := range []history.Op{{Kind: history.Read, Level: history.Session}, {Kind: history.Read, Level: history.Strong}, {Kind: history.Write}} {
			op.Partition, op.ID = user, w.nextWrite()
			c, ended := w.callFor(&request{Op: op}), false
			c.Done = func(c *call.Call) {
				w.expect(c.Branch != 0 && (branch == 0 || c.Branch == branch), "%s answers %+v on branch %d, and others on %d", p.node.Name, op, c.Branch, branch)
				branch, ended = c.Branch, true
			}
			p.life.deliver(p.life.host.Prepare(c))
			w.until("an answer", func() bool { return ended })
		}
	}
	return branch
}

func TestAnswersShowThatAnOrderHasGivenUpData(t *testing.T) {
	t.Parallel()
	playUnwatched(t, referenceLayout(), func(w *world) {
		user := w.homed(usWest, "user")
		w.unattended = true
		first := w.branchOf(user)
		w.wipe(w.nodesIn(usWest)...)()
		w.run(second)
		w.await(recoveryTime, w.unsettled)
		w.expect(w.branchOf(user) == first, "the loss of one region has ended sessions")

		w.wipe(slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast))...)()
		w.run(8 * second)
		w.insist(usWest, call.DeclareLost, usWest)
		w.insist(usEast, call.DeclareLost, usEast)
		w.await(recoveryTime, w.unsettled)
		w.expect(w.branchOf(user) != first, "no connection would notice the order")
	})
}
