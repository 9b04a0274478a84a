package sim

import (
	"reflect"
	"strconv"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/core/snapshot"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// Each test here is a script for a bug that was found, nearly all by random seeds.
// Those that need no whole cluster are in packages lane and group.

// Each half was ahead in its own lanes and beyond the logs in the other's, so no
// copy of the data could replace any other.
func TestHalvesOfALongSplitCatchUp(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), 1, func(w *world) {
		heal := w.apart(regions(usWest, usEast), bothWays, euWest, euNorth)
		probers := []*prober{
			w.probe(w.gateway(usWest), w.homed(usWest, "user"), false),
			w.probe(w.gateway(euWest), w.homed(euWest, "user"), false),
		}
		w.run(5 * second)
		w.expect(w.coverage["write refused"] == 0, "a half stopped taking writes early")
		w.run(7 * second)
		w.stop(probers...)
		w.expectSeen("the log is full of writes that two regions have yet to receive")
		heal()
	})
}

func TestRegionThatLagsAloneLoadsACopyUnderLoad(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), scriptSeeds, func(w *world) {
		clients := w.startWorkload(400*millisecond, 0.02)
		heal := w.isolate(euNorth, bothWays)
		w.run(6 * second)
		heal()
		w.await(20*second, w.unsettled)
		w.expectSeen(loaded)
		clients.stopped = true
	})
}

// While regions come back one after another, routers turn from cell to cell. A
// write that was left behind in one used to run after its connection's next.
func TestConnectionKeepsItsOrderWhenItsCallsTurnToAnotherCell(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 10, func(w *world) {
		w.kill(w.nodes()...)()
		var connections []func() *request
		for i := range 10 * w.regions {
			region := topology.Region(i % w.regions)
			connections = append(connections, w.connect(w.gateway(region), w.homed(region, "user")))
		}
		for range 60 {
			for _, write := range connections {
				if w.chance(0.2) {
					write()
				}
			}
			w.run(50 * millisecond)
		}
	})
}

// A call that waits for its connection's order is sent behind younger ones, whose
// later deadlines used to hide its own.
func TestCallThatWasHeldUpStillEndsInTime(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		gateway, partition := w.gateway(usWest), w.homed(usEast, "user")
		write := w.connect(gateway, partition)
		w.must(write())
		w.cut([]*process{gateway}, bothWays, append(w.in(euWest), w.in(euNorth)...)) // which leaves it one other cell
		w.kill(w.nodesIn(usWest)...)
		write()
		w.run(second)
		heldUp := write()
		w.run(1350 * millisecond)
		w.cut([]*process{gateway}, inward, w.processes)
		w.write(gateway, partition)
		w.expect(w.wait(heldUp).Outcome == history.Unknown, "the call was never sent")
		w.expect(heldUp.End-heldUp.Start <= history.AnswerBound, "the call took %v", heldUp.End-heldUp.Start)
	})
}

// Calls that are taken back go in front of an older one that a fence holds. If they
// were then held too, they used to hide its deadline.
func TestCallThatIsStillHeldUpEndsInTime(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		gateway, partition, stream := w.gateway(usWest), w.homed(usEast, "user"), call.Stream(w.nextStream())
		write := w.connect(gateway, partition)
		w.must(write())
		w.kill(w.nodesIn(usWest)...)
		write()
		w.run(1100 * millisecond)
		heldUp := write()
		w.run(200 * millisecond)
		w.cut([]*process{gateway}, bothWays, w.nodesIn(usEast))
		lost := w.send(gateway, &request{stream: stream, Op: history.Op{Kind: history.Write, Partition: partition, ID: w.nextWrite()}})
		w.send(gateway, &request{stream: stream, Op: history.Op{Kind: history.Read, Partition: partition, Level: history.Session}})
		w.wait(lost) // and so the read is on its way to the next region
		w.cut([]*process{gateway}, bothWays, w.nodes())
		w.expect(w.wait(heldUp).Outcome == history.Refused, "the call was sent")
		w.expect(heldUp.End-heldUp.Start <= history.AnswerBound, "the call took %v", heldUp.End-heldUp.Start)
	})
}

// A call's time starts again when a paused node reads it. The fence behind it used
// not to allow for that, and was not put up for a ONCE write at all.
func TestOnceWriteLeftInAnotherCellHoldsUpItsConnection(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		gateway, partition, stream := w.gateway(usWest), w.homed(usEast, "user"), w.nextStream()
		write := func(step int) *request {
			return w.send(gateway, &request{once: true, stream: call.Stream(stream), Op: history.Op{
				Kind: history.Write, Partition: partition, ID: w.nextWrite(), Session: stream, Step: step, Ordered: true,
			}})
		}
		w.must(write(1))
		deliver := w.waylay(gateway, w.leader(usWest))
		w.cut([]*process{gateway}, bothWays, w.nodesIn(usWest))
		stray := write(2)
		w.run(1050 * millisecond) // the gateway has found another cell, but not yet heard from it
		heal := w.cut([]*process{gateway}, outward, w.processes)
		w.expect(w.wait(stray).Outcome == history.Unknown, "the write was not given up on")
		heal()
		write(3)
		w.run(400 * millisecond)
		deliver()
	})
}

// A replica that led again used to repeat the orders of its last serving term, although
// their connections had gone on through the leader in between.
func TestLeaderDoesNotRepeatOrdersFromItsLastServingTerm(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		nodes, write := w.nodesIn(euNorth), w.connect(w.gateway(euNorth), w.homed(euWest, "user"))
		w.must(write())
		heal := w.cut(nodes[:1], outward, w.outside(euNorth))
		lost := write()
		w.run(5 * millisecond)
		resume := w.pause(nodes[0])
		w.expect(w.wait(lost).Outcome == history.Unknown, "the write was not given up on")
		heal()
		resume()
		w.must(write())
		w.run(200 * millisecond)
		w.leader(euNorth).cells()[0].Group().Withdraw()
		w.run(500 * millisecond)
		w.expect(w.leader(euNorth) == nodes[0] && w.now-lost.Start < 1500*millisecond, "the first node did not lead again in time")
	})
}

// A home that had not heard from a cell's new leader for a moment used to take the
// old one's orders again.
func TestDeposedLeadersOrderDoesNotLandBehindItsSuccessors(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		write := w.connect(w.gateway(euNorth), w.homed(euWest, "user"))
		old := w.leader(euNorth)
		w.must(write())
		deliver := w.waylay(old, w.leader(euWest))
		w.cut([]*process{old}, outward, w.outside(euNorth))
		lost := write()
		w.run(5 * millisecond)
		w.kill(old)
		w.expect(w.wait(lost).Outcome == history.Unknown, "the write was not given up on")
		w.must(write())
		w.isolate(euNorth, outward)
		w.run(400 * millisecond)
		deliver()
		w.run(200 * millisecond)
	})
}

// pipelinedRead sends a connection's next strong read.
func (w *world) pipelinedRead(via *process, partition string, step int, fleeting bool) *request {
	const stream = 1 << 32
	return w.send(via, &request{stream: stream, fleeting: fleeting, Op: history.Op{
		Kind: history.Read, Partition: partition, Level: history.Strong, Session: stream, Step: step, Ordered: true,
	}})
}

// The first read waits for the expiry that it caused, and would be run again after
// a change of leader. The second used not to wait for it.
func TestReadAtTheHomeDoesNotEndBeforeTheOneAheadOfIt(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		home, partition := w.leader(usWest), w.homed(usWest, "user")
		w.must(w.send(home, &request{fleeting: true, Op: history.Op{Kind: history.Write, Partition: partition, ID: w.nextWrite()}}))
		w.run(150 * millisecond)
		first, next := w.pipelinedRead(home, partition, 1, true), w.pipelinedRead(home, partition, 2, false)
		w.expect(w.must(next).End >= w.must(first).End, "the second read overtook the first")
	})
}

// Two reads ran in the wrong order with a write between them. All shared one entry,
// so their positions did not show that.
func TestReadsThatReachTheHomeOutOfOrderDoNotGoBackward(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		home, partition := w.leader(usWest), w.homed(usWest, "user")
		w.must(w.move(home, partition, usWest))
		w.run(second)
		heal := w.cut([]*process{home}, inward, w.outside(usWest))
		held := func(sender *process, send func(*process)) (deliver func()) {
			deliver = w.waylay(sender, home)
			send(sender)
			w.run(2 * millisecond)
			return deliver
		}
		write := func(via *process) { w.write(via, partition) }
		write1, write2 := held(w.leader(usEast), write), held(w.leader(usEast), write)
		read1 := held(w.leader(euNorth), func(via *process) { w.pipelinedRead(via, partition, 1, false) })
		read2 := held(w.leader(euNorth), func(via *process) { w.pipelinedRead(via, partition, 2, false) })
		heal()
		for _, deliver := range []func(){write1, read2, write2, read1} {
			deliver()
		}
	})
}

func TestWriteThatReachesItsHomeAfterItsDeadlineIsRefused(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition, sender, home := w.homed(usWest, "user"), w.leader(euNorth), w.leader(usWest)
		deliver := w.waylay(sender, home)
		w.isolate(euNorth, outward)
		w.expect(w.wait(w.write(sender, partition)).Outcome == history.Unknown, "the write was never sent")
		w.run(100 * millisecond)
		deliver()
		w.run(second)
		w.expect(w.must(w.write(home, partition)).Position == 1, "the write took effect after its caller had gone on")
	})
}

// In the first two, a cell's old disks brought back a write that it had never committed,
// and it applied that in place of the entry that the others held at the same point. In
// the third, a recovery fetched a long log from the farthest region.
// The source restarts in the middle of a copy, and then gets the first request again.
// It used to answer the later ones from its new snapshot, so the copy was of two.
func TestCopyIsOfOneSnapshot(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), scriptSeeds, func(w *world) {
		writeAll := func() {
			for i := range 100 {
				w.write(w.gateway(usWest), w.homed(usWest, "user"+strconv.Itoa(i)))
			}
			w.run(500 * millisecond)
		}
		for range 10 {
			writeAll()
		}
		source := w.leader(usEast)
		copier := w.nodesIn(usEast)[2]
		repeat, begun := w.waylay(copier, source), false
		source.ignores = func(e host.Event) bool {
			m := reflect.ValueOf(e).FieldByName("message").Elem()
			later := m.Type() == reflect.TypeFor[*snapshot.Request]() && m.Elem().FieldByName("Cursor").Len() > 0
			begun = begun || later
			return later
		}
		w.wipe(copier)()
		for began := w.now; !begun; w.run(millisecond) {
			w.expect(w.now-began < recoveryTime, "no copy has begun")
		}
		w.kill(source)()
		writeAll()
		w.run(2 * second)
		source.ignores = nil
		repeat()
		w.await(recoveryTime, w.unequal) // before the closing writes hide a difference
	})
}

func TestSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{26619, 31783, 810} {
		if err := Run(seed, flaggedTrace()).Err; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
