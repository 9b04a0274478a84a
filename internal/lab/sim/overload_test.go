package sim

import (
	"fmt"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
)

// overload makes the turns of a region's nodes long, and keeps them busy with writes.
func (w *world) overload(region topology.Region) (relief func()) {
	var reliefs []func()
	for i, p := range w.nodesIn(region) {
		writer := w.probe(w.gateway(region), w.homed(region, fmt.Sprint("user", i)), false)
		reliefs = append(reliefs, w.slow(p, slowness{work: 40 * millisecond}), func() { w.stop(writer) })
	}
	return all(reliefs...)
}

func TestOverloadedFollowersStillReplaceADeadLeader(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		leader := w.leader(usEast)
		defer w.overload(usEast)()
		w.run(2 * second)
		const elected = "leading the cell"
		restart, before := w.kill(leader), w.coverage[elected]
		w.run(second)
		w.expect(w.coverage[elected] > before, "the cell has no leader")
		restart()
	})
}

func TestAGatewayLearnsOfItsLeadersStrain(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		strain := func() call.Strain {
			c, ended := &call.Call{Request: call.Request{Kind: call.Home, Stream: call.Stream(w.nextStream()), Partition: []byte("user")}}, false
			c.Done = func(*call.Call) { ended = true }
			via := w.gateway(usEast).life
			via.deliver(via.host.Prepare(c))
			w.until("an answer", func() bool { return ended })
			return c.Strain
		}
		relief := w.slow(w.leader(usEast), slowness{work: 40 * millisecond})
		w.run(second)
		w.expect(strain() == call.MaxStrain, "an overloaded leader shows a strain of %d", strain())
		relief()
		w.run(2 * second)
		w.expect(strain() == 0, "an idle leader shows a strain of %d", strain())
	})
}
