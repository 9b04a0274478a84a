package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// The member that is to leave has the only log of some writes. It used to resign at once, and
// be handed the lead straight back, over and over, in terms too short to send them anywhere.
func TestLeaverLeadsUntilItsEntriesAreSpread(t *testing.T) {
	t.Parallel()
	playRoomy(t, func(w *world, founders, spares []*process) {
		leaver := founders[0]
		p := w.probe(w.gateway(usEast), w.homed(usEast, "user"), false)
		w.run(5 * second) // so that the log's start is gone, and an empty member needs a copy
		w.reassign(spares[0], nil, founders[:1])
		w.until("a fourth voter", func() bool { return len(leaver.cells()[0].Group().Members().Voters) > topology.CellSize })
		heal := w.apart(regions(usWest, usEast), bothWays, euWest, euNorth)
		w.run(500 * millisecond)
		w.stop(p)
		w.wipe(append(others(w.nodesIn(usEast), leaver), w.nodesIn(usWest)...)...)()
		w.run(3 * second)
		clear(w.coverage)
		heal()
		w.awaitHolders(founders[1], founders[2], spares[0])
		w.expectSeen(foundIll)
		w.expect(w.coverage[foundIll] <= topology.CellSize, "the three members that stay handed the lead back %d times", w.coverage[foundIll])
	})
}
