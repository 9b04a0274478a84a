package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

func TestANodeThatRunsCannotBeDeclaredLost(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		nodes := w.nodesIn(usEast)
		w.unattended = true
		w.isolate(euNorth, bothWays)
		w.freeze(nodes[2])
		w.run(5 * second)
		w.reboot(nodes[:2]...)()
		w.run(10 * second)
		w.command(usEast, call.Request{Kind: call.DeclareNodeLost, Node: nodes[2].node.ID})
		w.run(2 * second)
		w.expect(w.coverage["an operator has declared a node lost"] == 0, "%s was declared lost while it ran", nodes[2].node.Name)

		w.kill(nodes[2])
		w.run(5 * second)
		w.command(usEast, call.Request{Kind: call.DeclareNodeLost, Node: nodes[2].node.ID})
		w.until("the order's being taken", func() bool { return w.coverage["an operator has declared a node lost"] > 0 })
	})
}

// Power fails as a write is confirmed, before any disk says that it is final. The folders of its
// four holders go missing, are declared lost, and come back one by one.
func TestAConfirmedWriteInATailIsSetAside(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		m, user := w.unattendedMounts(), w.homed(usWest, "user")
		holders, restart := w.writeWithout((*world).reboot, user)
		w.watch.stopped, w.watch.rivalry, w.receipts, w.history.Ops = true, true, nil, nil
		all(m.swap(holders...), restart)()
		w.expectWaitFor(user, holders...)
		w.insist(usWest, call.DeclareLost, usWest)
		w.command(usEast, call.Request{Kind: call.DeclareLost, Region: usEast})
		w.expectNext(usWest, user, 0)
		for _, p := range holders {
			m.swap(p)()
			w.run(10 * second)
			w.awaitReady(p.node.Region)
		}
		w.expect(slices.ContainsFunc(holders, func(p *process) bool { return len(p.givenUp()) > 0 }), "no node has set the write aside")
	})
}

func TestAReplicaThatHasLeftItsCellSetsGivenUpWritesAside(t *testing.T) {
	t.Parallel()
	playRoomy(t, func(w *world, founders, spares []*process) {
		m := w.startAgainWithout(w.homed(usWest, "user"))
		w.evacuate(founders, spares)
		m.swap(founders[0])()
		w.until("the data's being set aside", func() bool { return len(founders[0].givenUp()) == 1 })
		w.expect(!slices.ContainsFunc(founders[1:], func(p *process) bool { return len(p.givenUp()) > 0 }), "an ordinary move has set data aside")
	})
}

func TestSettingAsideWaitsForRoom(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		m, p := w.startAgainWithout(w.homed(usWest, "user")), w.nodesIn(euNorth)[2]
		restart := m.swap(p)
		p.room = headroom.Full
		restart()
		w.run(10 * second)
		waiting := p.cells()[0].Status().Waiting
		w.expect(len(p.givenUp()) == 0 && strings.Contains(waiting, "to set aside"), "it has set aside %v, and waits for %q", p.givenUp(), waiting)
		p.room = headroom.Ample
		w.until("the data's being set aside", func() bool { return len(p.givenUp()) == 1 })
	})
}
