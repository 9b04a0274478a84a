package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/health"
	"github.com/homestead-db/homestead/internal/lab/history"
)

func wideLayout(nodes, shards int) layout {
	l := referenceLayout()
	l.regions, l.nodesPerRegion, l.shards = 3, nodes, shards
	return l
}

func (p *process) led() (shards []topology.Shard) {
	for _, c := range p.cells() {
		if c.Announcement() != nil {
			shards = append(shards, c.Shard())
		}
	}
	return shards
}

// leads returns how many cells each node of a region leads.
func (w *world) leads(region topology.Region) (counts []int) {
	for _, p := range w.nodesIn(region) {
		counts = append(counts, len(p.led()))
	}
	return counts
}

// userIn returns the name of a partition of a shard, whose first home is the region.
func (w *world) userIn(region topology.Region, shard topology.Shard) string {
	holders := w.cluster.MapAfter(w.splits, func(topology.Shard) bool { return true })
	for i := 0; ; i++ {
		if name := w.homed(region, fmt.Sprint("user", i)); holders.ShardOf(partition.Slot([]byte(name))) == shard {
			return name
		}
	}
}

func TestADeadNodesLeadsSpreadOverItsRegion(t *testing.T) {
	t.Parallel()
	playOn(t, wideLayout(6, 24), 4, (*world).spreadADeadNodesLeads)
}

func (w *world) spreadADeadNodesLeads() {
	w.run(10 * second)
	even, victim := w.leads(usEast), w.nodesIn(usEast)[2]
	var probers []*prober
	for _, shard := range victim.led() {
		probers = append(probers, w.probe(w.gateway(usEast), w.userIn(usEast, shard), true))
	}
	w.run(second)
	clear(w.coverage)
	died, restart := w.now, w.kill(victim)
	for w.now < died+2*second {
		w.run(10 * millisecond)
		w.expect(slices.Max(w.leads(usEast)) <= 6, "one neighbour took most of them: %v", w.leads(usEast))
	}
	w.expect(slices.Max(w.leads(usEast)) == 5, "after two seconds the leads are %v", w.leads(usEast))
	w.stop(probers...)
	for _, p := range probers {
		w.expect(p.outage(died) < 700*millisecond, "a shard took no write for %v", p.outage(died))
	}
	moved := w.coverage[handover]
	w.run(15 * second)
	w.expect(moved <= 3 && w.coverage[handover] == moved, "%d handovers became %d", moved, w.coverage[handover])
	restart()
	w.run(15 * second)
	w.expect(slices.Equal(w.leads(usEast), even), "after its return the leads are %v, not %v", w.leads(usEast), even)
	w.expect(w.coverage[handover] <= 2*moved+4 && w.coverage[takeover] == 0, "%d handovers, %d takeovers", w.coverage[handover], w.coverage[takeover])
}

// Each would push a neighbour's own lead aside, which would then have to come back too.
func TestLeadsThatAreAboutToGoBackDoNotSpread(t *testing.T) {
	t.Parallel()
	playOn(t, wideLayout(4, 32), 1, func(w *world) {
		w.run(4 * second)
		even, victim := w.leads(usEast), w.nodesIn(usEast)[2]
		lost := len(victim.led())
		clear(w.coverage)
		w.after(600*millisecond, w.pause(victim))
		w.run(12 * second)
		const early = 2 // each neighbour passes one on before the node is back
		w.expect(w.coverage[handover] >= lost && w.coverage[handover] <= lost+2*early, "%d handovers for %d leads", w.coverage[handover], lost)
		w.expect(slices.Equal(w.leads(usEast), even), "the leads are %v, not %v", w.leads(usEast), even)
	})
}

// toilFor has each lead in a region take some of a processor. The function gives a node's supply.
func (w *world) toilFor(span time.Duration, region topology.Region, share float64, supply func(*process) health.Supply) {
	const step = 10 * millisecond
	for end := w.now + span; w.now < end; w.run(step) {
		for _, p := range w.nodesIn(region) {
			p.life.supply = supply(p)
			p.life.worked += step / 3 // as a follower
			for _, shard := range p.led() {
				p.life.worked += time.Duration(share * float64(step))
				w.read(p, w.userIn(region, shard), history.Bounded)
			}
		}
	}
}

// No turn is late, as when a host takes its share a few milliseconds at a time.
func TestLeadsLeaveAStarvedNodeUnlessAllAre(t *testing.T) {
	t.Parallel()
	playOn(t, wideLayout(3, 12), 2, func(w *world) {
		w.run(10 * second)
		victim := w.nodesIn(usEast)[0]
		starve := func(span time.Duration, own, others float64) {
			w.toilFor(span, usEast, 0.02, func(p *process) health.Supply {
				mean := others
				if p == victim {
					mean = own
				}
				return health.Supply{Withheld: mean * (0.75 + w.random.Float64()/2)}
			})
		}
		clear(w.coverage)
		starve(10*second, 0.4, 0.3)
		w.expect(w.coverage[handover] == 0, "%d handovers among nodes that are all starved", w.coverage[handover])
		starve(3*second, 0, 0)
		starve(4*second, 0.36, 0.01)
		w.expect(len(victim.led()) == 3, "after 4 s the leads are %v", w.leads(usEast))
		starve(11*second, 0.36, 0.01)
		w.expect(slices.Equal(w.leads(usEast), []int{0, 6, 6}), "after 15 s the leads are %v", w.leads(usEast))
		starve(25*second, 0.2, 0.03)
		w.expect(w.coverage[handover] == 4, "%d handovers", w.coverage[handover])
		starve(6*second, 0, 0)
		w.expect(len(victim.led()) == 4, "once it is well, the leads are %v", w.leads(usEast))
	})
}

// Two shards have all the callers, and each takes 45% of its leader's processors.
func TestALeadMovesOffAHotNodeAndStaysOff(t *testing.T) {
	t.Parallel()
	playOn(t, wideLayout(3, 6), 2, func(w *world) {
		w.run(10 * second)
		hot := w.nodesIn(usEast)[0]
		shards := hot.led()
		clear(w.coverage)
		for i := range 6000 {
			for _, p := range w.nodesIn(usEast) {
				for _, shard := range p.led() {
					if slices.Contains(shards, shard) {
						p.life.worked += 2250 * microsecond * time.Duration(len(p.life.reactors))
						w.read(p, w.userIn(usEast, shard), history.Bounded)
					}
				}
			}
			w.run(5 * millisecond)
			w.expect(i < 1000 || len(hot.led()) == 1, "after %d ms the hot node leads %v", 5*i, hot.led())
		}
		w.expect(w.coverage[handover] == 1, "%d handovers", w.coverage[handover])
		w.run(5 * second)
		w.expect(slices.Equal(hot.led(), shards), "without the load, it leads %v", hot.led())
	})
}

func TestAThrottledLeaderGivesWayUntilItIsWell(t *testing.T) {
	t.Parallel()
	for _, stopped := range []time.Duration{45 * millisecond, 60 * millisecond} {
		play(t, func(w *world) {
			sick := w.leader(usEast)
			p := w.probe(w.gateway(usEast), w.homed(usEast, "user"), true)
			for i := range 200 {
				resume := w.pause(sick)
				w.run(stopped)
				resume()
				w.run(100*millisecond - stopped)
				w.expect(i < 35 || w.leader(usEast) != sick, "stopped for %v in every 100 ms, it leads after %d00 ms", stopped, i)
			}
			w.stop(p)
			w.expect(w.coverage[handover] == 1 && w.coverage[takeover] == 0, "%d handovers and %d takeovers", w.coverage[handover], w.coverage[takeover])
			w.until("its return to the lead", func() bool { return len(sick.led()) > 0 })
		})
	}
}

func TestNodesThatSwampOneMachinePassNoLeadRound(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		for i := range 70 {
			for _, p := range w.nodesIn(usEast) {
				p.life.supply = health.Supply{Withheld: 0.85, Taken: 1}
				p.life.worked += 6 * millisecond
			}
			if i >= 30 {
				w.after(60*millisecond, w.pause(w.leader(usEast)))
			}
			w.run(100 * millisecond)
		}
		w.expect(w.coverage[handover] == 0, "%d handovers", w.coverage[handover])
	})
}

// One has restarted, and its own clients keep it as short of processors as the others.
func TestANodeOfAFloodedRegionGetsItsLeadsBackOnce(t *testing.T) {
	t.Parallel()
	playOn(t, wideLayout(3, 6), 2, func(w *world) {
		w.run(10 * second)
		returning := w.nodesIn(usEast)[0]
		flood := func(span time.Duration, itsWithheld float64) {
			for range span / (5 * millisecond) {
				for _, p := range w.nodesIn(usEast) {
					if p.life == nil {
						continue
					}
					if p.life.supply = (health.Supply{Withheld: 0.3, Taken: 1, Strained: true}); p == returning {
						p.life.supply.Withheld = itsWithheld
					}
					p.life.worked += time.Duration((60+len(p.led()))*len(p.life.reactors)) * 50 * microsecond
					for _, shard := range p.led() {
						w.read(p, w.userIn(usEast, shard), history.Bounded)
					}
				}
				w.run(5 * millisecond)
			}
		}
		restart := w.kill(returning)
		w.run(3 * second)
		restart()
		clear(w.coverage)
		flood(6*second, 0.7)
		w.expect(len(returning.led()) == 0, "while it is starved, the leads are %v", w.leads(usEast))
		flood(15*second, 0.3)
		w.expect(slices.Equal(w.leads(usEast), []int{2, 2, 2}) && w.coverage[handover] == 2, "the leads are %v, after %d handovers", w.leads(usEast), w.coverage[handover])
	})
}

// Each node probes three of another region's, so some find it back long before others.
func TestNoLeadMovesAsARegionReturnsNodeByNode(t *testing.T) {
	t.Parallel()
	playOn(t, wideLayout(6, 6), scriptSeeds, func(w *world) {
		var restarts []func()
		for _, p := range w.nodesIn(usWest) {
			restarts = append(restarts, w.kill(p))
		}
		w.run(5 * second)
		for _, restart := range restarts {
			restart()
			w.run(1500 * millisecond)
		}
		w.await(recoveryTime, w.unsettled)
		w.expect(w.coverage[foundIll] == 0, "a leader was found ill %d times", w.coverage[foundIll])
	})
}

// A takeover needs the promise of every live cell, and a new leader gives none for a whole lease.
func TestNoLeadGoesBackAmidATakeover(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		planned, user := w.leader(usWest), w.probe(w.gateway(euWest), w.homed(euNorth, "user"), false)
		w.handOverIn(usWest)
		w.run(timing.InTurn(0) - 400*millisecond)
		w.expect(w.leader(usWest) != planned, "the lead is back already")
		died, restart := w.now, w.kill(w.nodesIn(euNorth)...)
		w.until("a takeover", func() bool { return w.coverage[takeover] > 0 })
		w.expect(w.now-died < 1400*millisecond, "it took %v", w.now-died)
		w.until("the lead's return", func() bool { return len(planned.led()) > 0 })
		w.stop(user)
		restart()
	})
}

// A node that is told to stop has a second to hand its leads over.
func TestALeaderThatIsToldToStopAwaitsNoOtherRegionsTakeover(t *testing.T) {
	t.Parallel()
	for _, dead := range [][]topology.Region{{euNorth, euWest}, {euNorth}} {
		play(t, func(w *world) {
			var victims []*process
			for _, region := range dead {
				victims = append(victims, w.nodesIn(region)...)
			}
			leader, restart := w.leader(usWest), w.kill(victims...)
			w.run(250 * millisecond)
			told, exit := w.now, (&nemesis{world: w}).withdraw(leader)
			w.until("a handover", func() bool { return len(leader.led()) == 0 })
			w.expect(w.now-told < timing.Election, "with %d regions down, it took %v", len(dead), w.now-told)
			exit()
			restart()
		})
	}
}

// Its cells are quiescent by the time that it is well, so no write makes their leaders look.
func TestANodeThatKeptRestartingGetsItsLeadsBackInAnIdleRegion(t *testing.T) {
	t.Parallel()
	for ailment, within := range map[health.Supply]time.Duration{{}: 10 * second, {Stalled: 0.2}: 25 * second, {Strained: true, Taken: 1}: 20 * second} {
		playOn(t, wideLayout(3, 6), 1, func(w *world) {
			w.run(10 * second)
			even, victim := w.leads(usEast), w.nodesIn(usEast)[1]
			user := w.probe(w.gateway(usEast), w.homed(usEast, "user"), true)
			for _, restart := range []func(...*process) func(){w.kill, w.wipe, w.reboot} {
				w.after(second, restart(victim))
				w.run(w.between(2*second, 12*second))
			}
			restart := w.kill(victim)
			w.stop(user)
			w.run(second)
			restart()
			w.until("its start", func() bool { return victim.life != nil })
			if victim.life.supply = ailment; ailment.Stalled > 0 {
				w.run(40 * second)
				w.expect(len(victim.led()) == 0, "while only it stalls, the leads are %v", w.leads(usEast))
			} else if ailment.Strained {
				w.run(40 * second)
			}
			victim.life.supply = health.Supply{}
			w.run(within)
			w.expect(slices.Equal(w.leads(usEast), even), "%v after %+v the leads are %v, not %v", within, ailment, w.leads(usEast), even)
		})
	}
}
