package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/history"
)

const (
	handover = "handing over the lead of the cell"
	foundIll = "another member would serve the cell better"
)

func TestLeaderWithoutARouteKeepsTheLead(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		sick := w.leader(usEast)
		heal := w.cut([]*process{sick}, bothWays, w.outside(usEast))
		w.run(5 * time.Minute)
		w.expectServed(w.gateway(usEast), w.homed(usEast, "user"))
		w.expect(w.coverage[handover] == 1 && w.coverage[takeover] == 0, "%d handovers and %d takeovers", w.coverage[handover], w.coverage[takeover])
		heal()
		w.until("its return to the lead", func() bool { return w.leader(usEast) == sick })
	})
}

// Each region's leader is rebuilt during a split, and leads again.
func TestRebuiltLeadersAfterASplit(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), scriptSeeds, func(w *world) {
		heal := w.apart(regions(usWest, usEast), bothWays, euWest, euNorth)
		probers := []*prober{
			w.probe(w.gateway(usWest), w.homed(usWest, "user"), false),
			w.probe(w.gateway(euWest), w.homed(euWest, "user"), false),
		}
		w.run(4 * second)
		w.stop(probers...)
		// Two regions' entries are kept, so a wiped member replays them unless the log's start is gone.
		for region := range topology.Region(4) {
			w.wipe(w.nodesIn(region)[0])()
		}
		w.run(4 * second)
		for region := range topology.Region(4) {
			for nodes := w.nodesIn(region); w.leader(region) != nodes[0]; {
				resume := w.pause(w.leader(region))
				w.run(600 * millisecond)
				resume()
				w.run(500 * millisecond)
			}
		}
		w.expectSeen("rebuilding the replica from its leader")
		heal()
		w.await(recoveryTime, w.unsettled)
		w.expectSeen(foundIll)
	})
}

func TestSlowLeaderHandsOverUntilItIsWell(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]slowness{"processor": {turn: 150 * millisecond}, "disk": {disk: 400 * millisecond}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, func(w *world) {
				sick, partition := w.leader(usEast), w.homed(usEast, "user")
				background := w.probe(w.gateway(usEast), partition, true)
				cure := w.slow(sick, s)
				w.run(nodeOutage)
				p := w.probe(w.gateway(usEast), partition, true)
				w.run(20 * second)
				w.stop(p, background)
				for _, r := range p.requests {
					w.expect(r.Outcome == history.OK && r.End-r.Start < 80*millisecond, "a request was held up: %+v", r.Op)
				}
				w.expect(w.coverage[handover] == 1 && w.coverage[takeover] == 0, "%d handovers and %d takeovers", w.coverage[handover], w.coverage[takeover])
				cure()
				w.until("its return to the lead", func() bool { return w.leader(usEast) == sick })
			})
		})
	}
}

func TestNodeThatIsSlowOnlyWhileItLeadsIsTriedEverMoreRarely(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 1, func(w *world) {
		sick, leads := w.leader(usEast), 0
		for range 3000 {
			if w.run(100 * millisecond); w.leader(usEast) != sick {
				sick.slowness = slowness{}
			} else if sick.slowness.turn == 0 {
				sick.slowness.turn, leads = 150*millisecond, leads+1
			}
		}
		sick.slowness = slowness{}
		w.expect(leads >= 3 && leads <= 8, "it led %d times in five minutes", leads)
	})
}

// Every member sees the same, if not at the same instant.
func TestNoLeadChangesHandsOverARegionsFault(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 10, func(w *world) {
		for _, fault := range []func() func(){
			func() func() { return w.isolate(usEast, pick(w.random, outward, inward, bothWays)) },
			func() func() { return w.apart(regions(usWest), bothWays, usEast) },
		} {
			leaders := w.leader(usWest).node.Name + w.leader(euWest).node.Name
			end := fault()
			w.run(w.between(second, 3*second))
			end()
			w.run(2 * second)
			w.expect(leaders == w.leader(usWest).node.Name+w.leader(euWest).node.Name, "a healthy leader handed over")
		}
		w.expect(w.coverage[foundIll] == 0, "a leader was found ill")
	})
}

// The members' windows begin at different times, so one of them sees each burst first.
func TestNoLeadChangesHandsOverDisksThatAreEquallySlow(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 10, func(w *world) {
		for _, p := range w.nodesIn(usEast) {
			w.run(w.between(0, second))
			w.kill(p)()
			w.run(second)
			w.await(recoveryTime, w.unsettled)
		}
		w.run(5 * second)
		for _, p := range w.nodesIn(usEast) {
			w.slow(p, slowness{disk: 100 * millisecond})
		}
		for range 5 {
			p := w.probe(w.gateway(usEast), w.homed(usEast, "user"), false)
			w.run(3 * second)
			w.stop(p)
			w.run(w.between(3*second, 4*second))
		}
		w.expect(w.coverage[foundIll] == 0, "a leader was found ill %d times", w.coverage[foundIll])
	})
}

// A shard that is too busy for any node gains nothing by moving, and each move empties a cache.
func TestLeadThatSlowsWhoeverHasItSeldomMoves(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 1, func(w *world) {
		for range 3000 {
			w.run(100 * millisecond)
			for _, p := range w.nodesIn(usEast) {
				if p.slowness = (slowness{}); p == w.leader(usEast) {
					p.slowness.turn = 150 * millisecond
				}
			}
		}
		for _, p := range w.nodesIn(usEast) {
			p.slowness = slowness{}
		}
		w.expect(w.coverage[handover] <= 25, "%d handovers in five minutes", w.coverage[handover])
	})
}

// The other members are idle, and would seem far quicker.
func TestLoadMovesNoLead(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		loaded := w.leader(usEast)
		p := w.probe(w.gateway(usEast), w.homed(usEast, "user"), true)
		relief := w.slow(loaded, slowness{work: 90 * millisecond})
		w.run(20 * second)
		relief()
		w.stop(p)
		w.expect(w.coverage[handover] == 0 && w.leader(usEast) == loaded, "%d handovers", w.coverage[handover])
	})
}

func TestAFloodMovesNoLead(t *testing.T) {
	t.Parallel()
	playBug(t, "flood-moves-leads", referenceLayout(), "lost its lead", func(w *world) {
		loaded := w.leader(usEast)
		w.slow(loaded, slowness{work: second})
		w.run(5 * second)
		w.expect(w.leader(usEast) == loaded, "the loaded node lost its lead")
	})
}

// It went on from one change of members to the next, and so never got to hand over.
func TestLeaderThatSlowsDownDuringAMoveHandsOver(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 1500*millisecond; delay += 150 * millisecond {
		playRoomy(t, func(w *world, founders, spares []*process) {
			sick := w.leader(usEast)
			w.reassign(spares[0], nil, others(founders, sick))
			w.run(delay)
			w.slow(sick, slowness{turn: 550 * millisecond})
			w.run(nodeOutage)
			w.expect(w.leader(usEast) != sick && w.coverage[takeover] == 0, "slowed %v into the move: %d takeovers", delay, w.coverage[takeover])
		})
	}
}

// The newcomer waited for seconds on a source that no longer led.
func TestRebuildFromALeaderThatDiesStartsAgainSoon(t *testing.T) {
	t.Parallel()
	playRoomy(t, func(w *world, founders, spares []*process) {
		const rebuilding = "rebuilding the replica from its leader"
		source, before := w.leader(usEast), w.coverage[rebuilding]
		w.populate(300)
		w.slow(source, slowness{turn: 15 * millisecond})
		w.reassign(spares[0], nil, others(founders, source)[:1])
		w.until("a rebuild", func() bool { return w.coverage[rebuilding] > before })
		w.kill(source)
		w.run(2500 * millisecond)
		w.expect(w.coverage[rebuilding] > before+1, "the rebuild has not started again")
	})
}

// The successor learnt that a change of members was committed along with the request to take
// over. Raft ignored that, and the cell had no leader until the old one gave up.
func TestHandoverRightAfterAChangeOfMembers(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.nodesPerRegion = 4
	playOn(t, l, scriptSeeds, func(w *world) {
		leader, nodes := w.leader(usEast), w.nodesIn(usEast)
		w.reassign(leader, nodes[3:], nodes[2:3])
		w.runUntil(recoveryTime, func() bool {
			members := leader.cells()[0].Group().Members()
			return members.Steady() && !members.Has(nodes[2].node.ID)
		})
		for _, p := range others(nodes, leader) { // so that they get it all in one turn
			p.life.busyUntil, p.life.turnAt = w.now+62*millisecond, 0
			p.life.wake(0)
		}
		w.run(60 * millisecond)
		leader.life.Post(leader.cells()[0].Group().Withdraw)
		w.run(100 * millisecond)
		w.expect(w.leader(usEast) != leader && w.coverage[elected] == 1, "the successor did not take over")
		w.kill(leader)
	})
}

// The member that was being removed won the election, committed its removal and left. The
// others stayed loyal to it, and the cell was without a leader for twice as long.
func TestLeaderThatRemovesItselfMakesWayAtOnce(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.nodesPerRegion = 4
	playOn(t, l, scriptSeeds, func(w *world) {
		nodes := w.nodesIn(usEast)
		leader, leaver := nodes[0].cells()[0].Group(), nodes[1].cells()[0].Group()
		w.reassign(nodes[0], nodes[3:], nodes[1:2])
		w.runUntil(recoveryTime, func() bool { return len(leader.Members().Voters) == 4 })
		w.run(millisecond)
		last := leader.Last()
		w.cut(nodes[:1], outward, nodes[2:]) // so that only the leaver has the entry
		w.runUntil(recoveryTime, func() bool { return last.Before(leaver.Last()) })
		w.kill(nodes[0])
		w.until("the leaver's lead", func() bool { return leaver.Leader() == nodes[1].node.ID })
		w.until("its retirement", leaver.Retired)
		w.run(200 * millisecond)
		w.expect(slices.ContainsFunc(nodes[2:], func(p *process) bool { return p.cells()[0].Announcement() != nil }), "nobody leads")
	})
}

// With two regions, only the sick leader could renew the other's lease.
func TestALeaseThatRunsOutBetweenTwoRegionsCostsNoTakeover(t *testing.T) {
	t.Parallel()
	l, lapses := referenceLayout(), 0
	l.regions = 2
	playOn(t, l, 12, func(w *world) {
		w.run(w.between(0, 100*millisecond))
		heal := w.apart(regions(usWest), bothWays, usEast) // for less than a failover takes
		w.run(w.between(400*millisecond, 600*millisecond))
		w.kill(w.leader(usEast))
		heal()
		p, healed := w.probe(w.gateway(usWest), w.homed(usWest, "user"), true), w.now
		w.run(3 * second)
		w.stop(p)
		w.expect(w.coverage[takeover] == 0, "%d takeovers", w.coverage[takeover])
		for _, r := range p.requests {
			w.expect(r.Start < healed+second || r.Outcome == history.OK && r.End-r.Start < 80*millisecond, "a request was held up: %+v", r.Op)
		}
		lapses += w.coverage["no longer owning the lane"]
	})
	if lapses == 0 && !testing.Short() {
		t.Error("no lease ran out")
	}
}
