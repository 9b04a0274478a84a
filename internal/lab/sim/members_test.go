package sim

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// playRoomy runs a script with six nodes a region, of which the last three start
// without a replica.
func playRoomy(t *testing.T, script func(w *world, founders, spares []*process)) {
	t.Helper()
	l := crampedLayout()
	l.nodesPerRegion, l.lostAfter = 6, 5*second
	playOn(t, l, scriptSeeds, func(w *world) { script(w, w.nodesIn(usEast)[:3:3], w.nodesIn(usEast)[3:]) })
}

func holders(nodes []*process) []*process {
	return slices.DeleteFunc(slices.Clone(nodes), func(p *process) bool {
		return len(p.cells()) == 0 || p.cells()[0].Group().Retired()
	})
}

// awaitHolders waits until just the given nodes of us-east have replicas.
func (w *world) awaitHolders(want ...*process) {
	w.await(recoveryTime, func() string {
		if got := holders(w.nodesIn(usEast)); !slices.Equal(got, want) {
			return fmt.Sprintf("the cell is on %v", names(got))
		}
		return w.unplaced()
	})
}

// evacuate drains the founders, and lets all regions hear that it is done.
func (w *world) evacuate(founders, spares []*process) {
	w.reassign(spares[0], nil, founders)
	w.awaitHolders(spares...)
	w.run(3 * second)
}

func TestACellMovesWithoutARefusal(t *testing.T) {
	t.Parallel()
	playRoomy(t, func(w *world, founders, spares []*process) {
		p := w.probe(w.gateway(usEast), w.homed(usEast, "user"), true)
		w.evacuate(founders, spares)
		w.reassign(founders[0], founders, spares)
		w.awaitHolders(founders...)
		w.stop(p)
		w.expect(p.failure() == "", "a request failed: %s", p.failure())
		slowest := make(map[history.Kind]time.Duration)
		for _, r := range p.requests {
			slowest[r.Kind] = max(slowest[r.Kind], r.End-r.Start)
		}
		t.Logf("the slowest of %d requests: %v", len(p.requests), slowest)
		w.expect(slowest[history.Write] < 400*millisecond, "a move held a write up for %v", slowest[history.Write])
		w.expect(w.coverage["re-forming the cell, which may have forgotten"] == 0, "a move made the cell start again")
	})
}

func isDirectoryRecord(e host.Event) bool {
	return reflect.ValueOf(e).FieldByName("message").Elem().Type() == reflect.TypeFor[*directory.Record]()
}

// The founders can reach neither the cell's members nor any copy of the directory,
// so only the other regions' cells can stop them.
func TestFormerMembersCannotFoundTheCellAgain(t *testing.T) {
	t.Parallel()
	for _, old := range []bool{false, true} {
		playRoomy(t, func(w *world, founders, spares []*process) {
			lose := w.wipe
			if restore := w.backUp(); old {
				lose = restore
			}
			w.evacuate(founders, spares)
			heal := w.cut(founders, bothWays, append(slices.Clone(spares), w.gateway(usEast)))
			for _, p := range founders {
				p.ignores = isDirectoryRecord
			}
			// With the real members silent too, nothing but the directory speaks for them.
			thaw := w.pause(spares...)
			lose(founders...)()
			for range 400 {
				w.run(50 * millisecond)
				for _, p := range holders(founders) {
					a := p.cells()[0].Announcement()
					w.expect(a == nil || !a.Serving, "%s serves as the cell", p.node.Name)
				}
			}
			w.expectSeen("re-forming the cell, which may have forgotten")
			thaw()
			heal()
			for _, p := range founders {
				p.ignores = nil
			}
			w.awaitHolders(spares...)
		})
	}
}

func TestARegionThatHasMovedComesBackFromNothing(t *testing.T) {
	t.Parallel()
	playRoomy(t, func(w *world, founders, spares []*process) {
		partition := w.homed(usEast, "user")
		w.evacuate(founders, spares)
		last := w.must(w.write(w.gateway(usEast), partition))
		w.wipe(w.nodesIn(usEast)...)()
		w.run(second)
		w.awaitHolders(spares...)
		w.askAll(w.in(usEast), last)
	})
}

func TestADeadNodeIsReplacedAndRetiresOnItsReturn(t *testing.T) {
	t.Parallel()
	playRoomy(t, func(w *world, founders, spares []*process) {
		restart := w.kill(founders[0])
		w.run(4 * second)
		w.expect(len(holders(spares)) == 0, "the node was replaced too soon")
		w.awaitHolders(founders[1], founders[2], spares[0])
		restart()
		w.run(second)
		w.awaitHolders(founders[1], founders[2], spares[0])
	})
}

func TestNoNodeIsReplacedInARegionThatIsCutOff(t *testing.T) {
	t.Parallel()
	playRoomy(t, func(w *world, founders, spares []*process) {
		heal, restart := w.isolate(usEast, bothWays), w.kill(founders[0])
		w.run(20 * second)
		w.expect(len(holders(spares)) == 0, "the node was replaced")
		restart()
		w.run(second)
		heal()
	})
}

func TestEveryProcessKnowsTheLeader(t *testing.T) {
	t.Parallel()
	playRoomy(t, func(w *world, _, _ []*process) {
		expectLeader := func(want topology.NodeID) {
			for _, p := range w.in(usEast) {
				if p.life != nil {
					shard := p.life.host.Directory().Layout().Shards[0]
					w.expect(shard.Leader.Node == want, "%s has the layout %v", p.node.Name, shard)
				}
			}
		}
		old := w.leader(usEast)
		expectLeader(old.node.ID)
		restart := w.kill(old)
		w.run(second)
		expectLeader(w.leader(usEast).node.ID)
		restart()
		w.run(second)
	})
}

// supplant tells no other region that a founder was replaced, so they let it and another recover.
func (w *world) supplant(founders, spares []*process) (current, former []*process, reconnect, thaw func()) {
	w.reassign(spares[0], nil, founders[2:])
	for began := w.now; len(holders(founders)) == topology.CellSize; w.run(millisecond) {
		w.expect(w.now-began < recoveryTime, "the founder has not left")
	}
	former, current = founders[1:], append([]*process{founders[0], w.gateway(usEast)}, spares...)
	reconnect = w.cut(current, bothWays, append(w.outside(usEast), former...))
	thaw = w.pause(current...)
	for _, p := range current {
		p.supplanted = true
	}
	w.wipe(former...)()
	w.run(20 * second)
	return current, former, reconnect, thaw
}

// The real members lack what the former ones have confirmed.
func TestMembersThatWereSupplantedRecoverBeforeTheyAct(t *testing.T) {
	t.Parallel()
	playRoomy(t, func(w *world, founders, spares []*process) {
		partition := w.homed(usEast, "user")
		_, former, reconnect, thaw := w.supplant(founders, spares)
		w.expect(w.home(former[0], partition) == w.cluster.Regions[usEast], "the former members do not serve")

		heal := w.split(usWest, usEast, bothWays)
		last := w.must(w.write(former[0], partition)) // which only us-west has too
		w.isolate(usWest, bothWays)
		w.kill(former...)
		heal()
		reconnect()
		thaw()
		w.run(5 * second)
		w.wait(w.read(founders[0], partition, history.Strong))
		w.endFaults()
		w.run(5 * second)
		w.askAll(w.in(usEast), last)
	})
}

// A copy of the data comes without the log. Once every cell had moved, neither half
// had the entries that the other lacked, and all four loaded for ever.
func TestCellsThatMoveDuringASplitKeepWhatTheOtherHalfLacks(t *testing.T) {
	t.Parallel()
	playRoomy(t, func(w *world, _, _ []*process) {
		heal := w.apart(regions(usWest, usEast), bothWays, euWest, euNorth)
		probers := []*prober{
			w.probe(w.gateway(usWest), w.homed(usWest, "user"), false),
			w.probe(w.gateway(euWest), w.homed(euWest, "user"), false),
		}
		w.run(2 * second)
		w.stop(probers...)
		for region := range topology.Region(w.regions) {
			nodes := w.nodesIn(region)
			w.reassign(nodes[3], nil, nodes[:3])
		}
		w.run(15 * second)
		heal()
	})
}

// The two that stayed come back empty, and form the cell with the one that left. That one
// alone knows better, and used to ignore their leader, which waited for it for ever.
func TestFormerMemberTellsACellThatWaitsForIt(t *testing.T) {
	t.Parallel()
	playRoomy(t, func(w *world, founders, spares []*process) {
		w.reassign(spares[0], nil, founders[2:])
		w.until("the move", func() bool { return founders[2].cells()[0].Group().Retired() })
		resume := w.pause(founders[2])
		w.wipe(others(w.nodesIn(usEast), founders[2])...)()
		w.reboot(w.nodesIn(euWest)...)() // so that the cell cannot recover short of a member
		w.cut(founders[2:], inward, w.processes)
		w.run(5 * second)
		w.expect(strings.Contains(w.leader(usEast).cells()[0].Status().Waiting, founders[2].node.Name), "the cell does not wait for it")
		resume()
	})
}
