package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// These scripts are about the order of a connection, and of a session. Most need no
// expectation beyond having come to their race: the history's checker judges them.

// dial opens a connection, and returns what sends its next request on a partition.
func (w *world) dial(via *process, partition string) (send func(request) *request) {
	stream, step := w.nextStream(), 0
	return func(r request) *request {
		if step++; r.Kind == history.Write {
			r.ID = w.nextWrite()
		}
		r.Partition, r.Session, r.Step, r.Ordered, r.stream = partition, stream, step, true, call.Stream(stream)
		return w.send(via, &r)
	}
}

var (
	aWrite     = request{Op: history.Op{Kind: history.Write}, marked: true}
	aOnceWrite = request{Op: history.Op{Kind: history.Write}, once: true}
	aRead      = request{Op: history.Op{Kind: history.Read, Level: history.Session}}
	aRoute     = request{Op: history.Op{Kind: history.Route}}
)

func aScanFor(write *request) request {
	return request{Op: history.Op{Kind: history.Scan, ID: write.ID}}
}

func (w *world) aMoveTo(region topology.Region) request {
	return request{Op: history.Op{Kind: history.Move, Home: w.cluster.Regions[region]}}
}

// persist sends a request until it is answered.
func (w *world) persist(send func(request) *request, r request) (last *request) {
	w.until("an answer", func() bool {
		last = w.wait(send(r))
		return last.Outcome == history.OK
	})
	return last
}

// stall holds up all that a process sends to another from now on, in order, as a
// connection does whose packets are being lost.
func (w *world) stall(from, to *process, d time.Duration) {
	sockets := &w.network.link(from, to).sockets
	for class := range sockets {
		sockets[class].arrives = max(sockets[class].arrives, w.now+d)
	}
}

// A call is held up between a gateway and a leader that goes on serving. Its time
// used to start when it arrived.
func TestDelayedCall(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		gateway, home := w.gateway(usWest), w.leader(usWest)
		write := w.connect(gateway, w.homed(usWest, "user"))
		w.must(write())
		deliver := w.waylay(gateway, home)
		w.cut([]*process{gateway}, outward, []*process{home})
		stray := write()
		w.run(5 * millisecond)
		w.network.eavesdrop = nil
		w.expect(w.wait(stray).Outcome == history.Unknown, "the write was not given up on")
		next := write()
		for w.wait(next).Outcome != history.OK {
			next = write()
		}
		deliver()
		w.run(second)
		w.expect(w.must(write()).Position == next.Position+1, "the write took effect after its connection had gone on")
	})
}

func TestDelayedMove(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		gateway, partition := w.gateway(usWest), w.homed(usWest, "user")
		send := w.dial(gateway, partition)
		w.must(send(aWrite))
		w.stall(gateway, w.leader(usWest), 8*second)
		w.expect(w.wait(send(w.aMoveTo(euNorth))).Outcome == history.Unknown, "the move was not given up on")
		w.persist(send, w.aMoveTo(usWest))
		w.run(8 * second)
		w.expect(w.home(gateway, partition) == "us-west", "the first move undid the second")
	})
}

// The write is given up on for the cell's next serving term, which would keep it in its
// place. But the connection's next write goes through another region.
func TestWriteLeftWithAFormerLeaderHoldsUpTheWayToOtherCells(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		gateway, old, home := w.gateway(euNorth), w.leader(euNorth), w.leader(euWest)
		send := w.dial(gateway, w.homed(euWest, "user"))
		w.must(send(aWrite))
		w.stall(old, home, 1450*millisecond)
		stray := send(aWrite)
		w.run(2 * millisecond)
		w.cut([]*process{old}, outward, []*process{gateway})
		old.cells()[0].Group().Withdraw()
		w.expect(w.wait(stray).Outcome == history.Unknown, "the write was not given up on")
		w.expect(w.now-stray.Start < 400*millisecond, "the gateway took %v to find the next leader", w.now-stray.Start)
		w.cut([]*process{gateway}, bothWays, w.nodesIn(euNorth))
		w.kill(w.nodesIn(euNorth)...)
		w.run(300 * millisecond)
		w.persist(send, aWrite)
	})
}

// The repeat is lost, so nothing shows that the first copy has become harmless.
func TestWriteDoesNotOvertakeTheFirstCopyOfARepeatedOne(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		gateway := w.gateway(euNorth)
		send := w.dial(gateway, w.homed(euWest, "user"))
		w.must(send(aWrite))
		w.stall(gateway, w.leader(euNorth), 1400*millisecond)
		w.cut([]*process{gateway}, inward, w.nodesIn(euNorth))
		w.cut([]*process{gateway}, bothWays, append(w.in(usWest), w.in(usEast)...))
		first := send(aOnceWrite)
		// The link fails from the moment that the other cell has been found, for one frame.
		var heal func()
		w.network.eavesdrop = func(from, to *process, _ []byte) {
			if from == w.leader(euWest) && to == gateway && heal == nil {
				heal = w.cut([]*process{gateway}, outward, []*process{from})
			}
		}
		w.until("the other cell", func() bool { return heal != nil })
		w.run(20 * millisecond)
		heal()
		w.expect(first.Outcome == "", "the write was not repeated")
		w.wait(send(aWrite))
	})
}

// Links stall for longer than any fence, while connections turn from cell to cell.
func TestStalledLinksKeepConnectionsInOrder(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 20, func(w *world) {
		clients := w.startWorkload(100*millisecond, 0.02)
		for range 20 {
			region := w.anyRegion()
			if to := w.leader(pick(w.random, region, region, w.anyRegion())); to != nil {
				w.stall(pick(w.random, w.gateway(region), pick(w.random, w.in(region)...)), to, w.between(0, 6*second))
			}
			w.run(w.between(0, second))
		}
		clients.stopped = true
		w.run(6 * second)
	})
}

// A deadline is translated by the last reading of the leader's clock, and errs the
// more the older that is. Reads that the leader answers at once must renew it too.
func TestWriteAfterAMinuteOfReadsHasItsTime(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 1, func(w *world) {
		send := w.dial(w.gateway(usWest), w.homed(usWest, "user"))
		for began := w.now; w.now-began < 60*second; w.run(50 * millisecond) {
			w.must(send(aRead))
		}
		w.must(send(aWrite))
	})
}

// A gateway's cell restarts, and the nearest other one is a second behind. It is fresh
// enough for its own callers, and used to answer these two kinds from its copy.
func TestScansAndRoutesDoNotGoBackwardThroughAnotherRegion(t *testing.T) {
	t.Parallel()
	for _, kind := range []history.Kind{history.Scan, history.Route} {
		t.Run(string(kind), func(t *testing.T) {
			play(t, func(w *world) {
				gateway := w.gateway(usWest)
				send := w.dial(gateway, w.homed(euWest, "user"))
				w.must(send(aRoute))
				w.cut([]*process{gateway}, bothWays, append(w.in(euWest), w.in(euNorth)...))
				for _, node := range w.nodesIn(usEast) {
					for _, from := range w.outside(usEast) {
						if from != gateway {
							w.stall(from, node, 1150*millisecond)
						}
					}
				}
				w.run(millisecond)
				write, move := send(aWrite), send(w.aMoveTo(euNorth))
				w.must(move)
				before := w.must(send(aRoute))
				w.kill(w.nodesIn(usWest)...)() // a cell that recovers says so, and its callers turn at once
				if kind == history.Scan {
					w.expect(w.persist(send, aScanFor(write)).Found, "the scan missed its connection's write")
				} else {
					after := w.persist(send, aRoute)
					w.expect(after.Home == before.Home, "the home went from %s back to %s", before.Home, after.Home)
				}
			})
		})
	}
}

// No cell fails over: one gateway cannot reach its own region's leader, and so reads
// at the home. The region's other connections must show what it saw there.
func TestPoolReadsNeverGoBackward(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		gateway, local, partition := w.gateway(usWest), w.leader(usWest), w.homed(euNorth, "user")
		w.must(w.write(w.gateway(euNorth), partition))
		heal := w.cut([]*process{gateway}, bothWays, []*process{local})
		w.persist(w.dial(gateway, partition), aRead)
		writer := w.probe(w.gateway(euNorth), partition, false)
		w.after(800*millisecond, w.freeze(w.nodesIn(usWest)...)) // a slow sync
		read := history.Op{Kind: history.Read, Partition: partition, Level: history.Session}

		traveller := w.newSession()
		first := w.must(traveller.do(gateway, read))
		w.expect(w.must(w.read(local, partition, history.Session)).ID >= first.ID, "another node showed less")
		withToken := traveller.do(local, read)

		heal()
		w.run(80 * millisecond) // for the gateway to find its leader again
		sameGateway := w.read(gateway, partition, history.Session)
		w.expect(w.must(withToken).ID >= first.ID, "a token did not carry the order to another node")
		w.expect(w.must(sameGateway).ID >= first.ID, "two connections to one gateway disagreed")

		// A confirmed write is promised to all of them.
		w.stop(writer)
		w.cut([]*process{gateway}, bothWays, []*process{local})
		write := w.persist(w.dial(gateway, partition), aWrite)
		w.expect(w.must(w.read(local, partition, history.Session)).ID == write.ID, "the pool missed its own write")
	})
}

// The token is one that a cluster could have issued before all its disks were restored.
func TestTokenAheadOfTheDataIsRefused(t *testing.T) {
	t.Parallel()
	ops := []history.Op{
		{Kind: history.Read, Level: history.Session}, {Kind: history.Read, Level: history.Bounded},
		{Kind: history.Read, Level: history.Strong}, {Kind: history.Write},
	}
	for _, bypass := range []bool{false, true} {
		t.Run(fmt.Sprint("bypassing the local cell: ", bypass), func(t *testing.T) {
			play(t, func(w *world) {
				partition := w.homed(usWest, "user")
				w.must(w.write(w.gateway(usWest), partition))
				limit := 500 * millisecond // a wait for the local copy, and the longest round trip
				for region := range topology.Region(w.regions) {
					callers := []*process{w.gateway(region), w.leader(region)}
					if bypass {
						w.cut(callers[:1], bothWays, w.nodesIn(region))
						callers, limit = callers[:1], history.AnswerBound
						w.persist(w.dial(callers[0], partition), aRoute)
					}
					for _, via := range callers {
						for _, op := range ops {
							op.Partition, op.ID = partition, w.nextWrite()
							r := w.wait(w.send(via, &request{Op: op, token: []lane.Cursor{{Positions: lane.Vector{usWest: 1000}}}}))
							w.expect(strings.HasPrefix(r.Detail, "-BADTOKEN ") && r.End-r.Start < limit, "not refused, or not in time: %+v", r.Op)
							w.history.Ops[len(w.history.Ops)-1].Outcome = history.Refused // which the checker holds it to
						}
					}
				}
			})
		})
	}
}

// A true token may be ahead of the local copy, and even of all news from the home.
func TestBoundedReadDoesNotWaitForItsToken(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition, s := w.homed(usWest, "user"), w.newSession()
		readIn := func(region topology.Region) *request {
			return w.must(w.send(w.gateway(region), &request{
				Op: history.Op{Kind: history.Read, Partition: partition, Level: history.Bounded}, token: s.token,
			}))
		}
		w.must(w.read(w.gateway(euWest), partition, history.Bounded))
		thaw := w.freeze(w.nodesIn(euWest)...)
		w.isolate(euNorth, inward)
		w.must(s.do(w.gateway(usWest), history.Op{Kind: history.Write, Partition: partition, ID: w.nextWrite()}))
		w.run(150 * millisecond)
		r := readIn(euWest)
		w.expect(r.ID == 0 && r.End-r.Start < 5*millisecond, "a region that had heard of the write waited for it: %+v", r.Op)
		thaw()
		r = readIn(euNorth)
		w.expect(r.ID == 0 && r.End-r.Start < 510*millisecond, "a region that was cut off waited for over half a second: %+v", r.Op)
	})
}
