package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/lab/slow"
)

const lateStream = "feed:{late:0}"

// slowFeedLayout has relays that hold so little that writers outrun them.
func slowFeedLayout() layout {
	l := roomyLayout()
	l.limits.RelayBytes, l.segmentBytes, l.keptSegments = 1<<10, 256<<10, 1000
	return l
}

// createLateFeed first has the logs forget their beginning, so that an emptied region needs a copy.
func (w *world) createLateFeed() {
	for range 8 {
		w.loadDocs(30)
	}
	w.run(20 * second)
	w.feedOrder("CREATE", "late", "MATCH", "doc:*", "STREAMS", "1")
}

// loadDocs writes so many of 10 kB at once, and returns how many were confirmed.
func (w *world) loadDocs(n int) (confirmed int) {
	var calls []*call.Call
	last := topology.Region(w.regions - 1)
	for i := range n {
		key := fmt.Sprintf("doc:{%s/%d}", w.cluster.Regions[last], i)
		c := callOf(call.Write, key, []string{"SET", key, w.noise(10_000)})
		c.Bulk = true
		calls = append(calls, c)
	}
	w.callAll(w.gateway(last), calls...)
	for _, c := range calls {
		if w.expect(c.Outcome != call.Unknown, "a write got %s", c.Reply); c.Outcome == call.Answered {
			confirmed++
		}
	}
	return confirmed
}

func (w *world) lateChanges() int {
	reply, _ := w.askAny(call.StrongRead, lateStream, "XLEN", lateStream)
	return int(reply.Int)
}

func (w *world) awaitLateChanges(within time.Duration, want int) {
	w.await(within, func() string {
		if got := w.lateChanges(); got != want {
			w.run(second)
			return fmt.Sprintf("the feed has %d of %d changes", got, want)
		}
		return ""
	})
}

func (w *world) outrunFeed(rounds int) (confirmed int) {
	w.createLateFeed()
	for range rounds {
		confirmed += w.loadDocs(100)
	}
	return confirmed
}

func TestWritersDoNotOutrunAFeed(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	l := slowFeedLayout()
	l.segmentBytes, l.keptSegments = megabyte, 6
	playOn(t, l, 1, func(w *world) {
		confirmed := w.outrunFeed(20)
		w.expect(confirmed > 1000, "only %d writes were confirmed", confirmed)
		w.awaitLateChanges(time.Minute, confirmed)
	})
}

func TestAFeedKeepsItsSpeedIfItsRelayLosesItsLog(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	playOn(t, slowFeedLayout(), 1, func(w *world) {
		confirmed := w.outrunFeed(20)
		w.wipe(w.nodesIn(usEast)...)()
		w.awaitReady(usEast)
		w.expectSeen(loaded)
		w.expect(w.lateChanges() < confirmed*3/4, "the feed has all but caught up")
		w.awaitLateChanges(time.Minute, confirmed)
	})
}

// replacingLayout has three nodes to spare in each of two regions.
func replacingLayout() layout {
	l := slowFeedLayout()
	l.regions, l.nodesPerRegion = 2, 2*topology.CellSize
	return l
}

// placeOn has each region keep to three of its nodes.
func (w *world) placeOn(first int) {
	for region := range topology.Region(w.regions) {
		nodes := w.nodesIn(region)
		kept := nodes[first : first+topology.CellSize]
		w.reassign(kept[0], kept, slices.DeleteFunc(slices.Clone(nodes), func(p *process) bool { return slices.Contains(kept, p) }))
	}
	w.run(second)
}

func TestNodesThatAreReplacedTakeNoBacklogWithThem(t *testing.T) {
	t.Parallel()
	playOn(t, replacingLayout(), 1, func(w *world) {
		w.placeOn(0)
		w.await(recoveryTime, w.unplaced)
		confirmed := w.outrunFeed(15)
		w.placeOn(topology.CellSize)
		w.expect(w.lateChanges() < confirmed/2, "the feed has all but caught up")
		w.awaitLateChanges(2*time.Minute, confirmed)
		w.await(recoveryTime, w.unplaced)
	})
}

func TestAFeedsBacklogDoesNotHoldUpADeadNodesReplacement(t *testing.T) {
	t.Parallel()
	playOn(t, replacingLayout(), 1, func(w *world) {
		w.placeOn(0)
		w.await(recoveryTime, w.unplaced)
		confirmed, nodes := w.outrunFeed(12), w.nodesIn(usEast)
		defer w.kill(nodes[2])()
		w.reassign(nodes[0], nodes[3:4], nodes[2:3])
		w.until("the new voter", func() bool { return slices.Contains(nodes[0].cells()[0].Group().Members().Voters, nodes[3].node.ID) })
		w.expect(w.lateChanges() < confirmed*3/4, "the move has waited for the feed")
		w.feedOrder("DROP", "late")
	})
}

func TestAFeedWaitsForSilentReplicasThatMayHaveItsChanges(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	playOn(t, slowFeedLayout(), 1, func(w *world) {
		confirmed := w.outrunFeed(30)
		w.wipe(w.nodesIn(usEast)...)()
		w.awaitReady(usEast)
		w.wipe(w.nodesIn(usWest)...)()
		w.awaitReady(usWest)
		w.expectSeen(loaded)
		move := callOf(call.Move, lateStream)
		move.Region = usWest
		w.callAll(w.gateway(usWest), move)
		w.run(3 * second)
		w.expect(w.lateChanges() < confirmed, "the feed has caught up")
		restart := w.reboot(append(w.nodesIn(euWest), w.nodesIn(euNorth)...)...)
		w.run(50 * second)
		restart()
		w.awaitLateChanges(time.Minute, confirmed)
	})
}
