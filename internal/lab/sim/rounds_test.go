package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// keepBusy has every region write about a thousand times a second, for a while. It returns
// by how much the slowest write outlasted its region's nearest round trip.
func (w *world) keepBusy(span time.Duration, meanwhile func()) (worst time.Duration) {
	var writes []*request
	for began, i := w.now, 0; w.now-began < span; i++ {
		for region := range topology.Region(w.regions) {
			writes = append(writes, w.write(w.gateway(region), w.homed(region, fmt.Sprint("user", i%200))))
		}
		meanwhile()
		w.run(w.between(0, 2*millisecond))
	}
	for i, r := range writes {
		region := topology.Region(i % w.regions)
		w.expect(w.wait(r).Outcome == history.OK, "a write has failed: %+v", r.Op)
		worst = max(worst, r.End-r.Start-w.cluster.RTT[region][w.cluster.ByDistance(region)[1]])
	}
	return worst
}

func busyLayout() layout {
	l := referenceLayout()
	l.shards, l.diskTime = 3, 400*microsecond
	l.limits.DirtyBytes = 64 << 20 // and so a cache that has every user
	return l
}

func (w *world) syncs() (n uint64) {
	for _, p := range w.nodes() {
		count, _, _ := p.life.host.SyncTimes().Read()
		n += count
	}
	return n
}

// Wall clocks are a little off, so a partner's batch may need a sync of its own.
func TestBusyNodesSyncAtMostTwiceABeat(t *testing.T) {
	t.Parallel()
	playOn(t, busyLayout(), 1, func(w *world) {
		w.keepBusy(second/2, func() {})
		before := w.syncs()
		worst := w.keepBusy(second, func() {})
		each := (w.syncs() - before) / uint64(len(w.nodes()))
		const beats = (260 + 95) / 2 // a second, of the far pair and the near one
		w.expect(each < 2*beats && worst < 16*millisecond, "%d syncs on each node, and a write waited %v", each, worst)

		w.run(second)
		for range 200 {
			w.run(w.between(0, 200*millisecond))
			r := w.must(w.write(w.gateway(usWest), w.homed(usWest, fmt.Sprint("user", w.random.IntN(200)))))
			w.expect(r.End-r.Start < w.cluster.RTT[usWest][usEast]+5*millisecond, "a lone write took %v", r.End-r.Start)
		}
	})
}

func TestOneStalledDiskDelaysNoWrite(t *testing.T) {
	t.Parallel()
	playOn(t, busyLayout(), 1, func(w *world) {
		w.keepBusy(second/2, func() {})
		victims, stallAt := slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast)), w.now
		worst := w.keepBusy(1800*millisecond, func() {
			if w.now >= stallAt {
				w.after(40*millisecond, w.freeze(victims[0]))
				victims, stallAt = append(victims[1:], victims[0]), w.now+150*millisecond
			}
		})
		w.expect(worst < 20*millisecond, "a write waited %v", worst)
	})
}

// pairOfLeads has regions of three nodes, which lead two cells each.
func pairOfLeads() layout {
	l := busyLayout()
	l.regions, l.shards = 2, 6
	return l
}

// writeAtLeaders has every shard of every region write about five hundred times a second, without a gateway.
func (w *world) writeAtLeaders(span time.Duration) {
	for began := w.now; w.now-began < span; w.run(w.between(0, 4*millisecond)) {
		for _, p := range w.nodes() {
			for _, shard := range p.led() {
				w.write(p, w.userIn(p.node.Region, shard))
			}
		}
	}
}

// agreeOnDates sets all wall clocks right, so that beats coincide.
func (w *world) agreeOnDates() {
	for _, p := range w.nodes() {
		p.skew = -p.life.origin % wallError
	}
	w.run(15 * second)
}

// A round is an append, an early batch, and one answer to each. Heartbeats, beacons, the third member and hedges add some.
func TestARoundIsOneSyncAndFourFramesDespiteJitter(t *testing.T) {
	t.Parallel()
	l := pairOfLeads()
	l.parts = 1
	playOn(t, l, 1, func(w *world) {
		w.agreeOnDates()
		w.network.jitter = 1500 * microsecond
		w.writeAtLeaders(second / 2)
		frames, before := 0, w.syncs()
		w.network.eavesdrop = func(_, _ *process, _ []byte) { frames++ }
		w.writeAtLeaders(second)
		rounds := float64(len(w.nodes())) * float64(second/(4*millisecond))
		syncs, sent := float64(w.syncs()-before)/rounds, float64(frames)/rounds
		w.expect(syncs < 1.2 && sent < 5.5, "a round has %.2f syncs and %.2f frames", syncs, sent)
	})
}

func TestTravellersCostABusyNodeNoRoundsAndFewFrames(t *testing.T) {
	t.Parallel()
	l := pairOfLeads()
	l.regions, l.parts = 4, 1
	playOn(t, l, 1, func(w *world) {
		var travellers [4]string
		for home := range topology.Region(w.regions) {
			travellers[home] = w.homed(home, "traveller")
			w.pin(travellers[home], home)
		}
		w.agreeOnDates()
		w.writeAtLeaders(second / 2)
		var frames uint64
		w.network.eavesdrop = func(from, to *process, _ []byte) {
			if from != w.gateway(from.node.Region) && to != w.gateway(to.node.Region) {
				frames++
			}
		}
		cost := func(meanwhile func()) (syncs, sent float64) {
			syncsBefore, framesBefore := w.syncs(), frames
			for began := w.now; w.now < began+second; meanwhile() {
				w.writeAtLeaders(microsecond)
			}
			return float64(w.syncs() - syncsBefore), float64(frames - framesBefore)
		}
		syncs, sent := cost(func() {})
		var writes []*request
		moreSyncs, moreSent := cost(func() {
			writes = append(writes, w.write(w.gateway(topology.Region(w.random.IntN(w.regions))), travellers[w.random.IntN(w.regions)]))
		})
		for _, r := range writes {
			w.must(r)
		}
		each := float64(len(writes))
		w.expect((moreSyncs-syncs)/each < 0.1 && (moreSent-sent)/each < 2, "%d writes took %.0f syncs to %.0f, and %.0f frames to %.0f", len(writes), syncs, moreSyncs, sent, moreSent)
	})
}

// The write may have gone to the next region with a beacon, before anyone waited for that to answer.
func TestALoneWriteWaitsForNoBeaconOnceItsPartnerHasDied(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		for range 8 {
			w.run(3*second + w.between(0, 100*millisecond))
			heal := w.cut(w.nodesIn(usEast), outward, w.nodesIn(usWest))
			r := w.must(w.write(w.gateway(usWest), w.homed(usWest, "user")))
			limit := w.cluster.RTT[usWest][usEast] + w.cluster.RTT[usWest][euWest] + 60*millisecond
			w.expect(r.End-r.Start < limit, "the write took %v", r.End-r.Start)
			heal()
		}
	})
}

func TestANodesCellsShareAnHeirButNotASuccessor(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*world, *process) (restart func()){
		"killed":  func(w *world, p *process) func() { return w.kill(p) },
		"stopped": func(w *world, p *process) func() { return (&nemesis{world: w}).withdraw(p) },
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, pairOfLeads(), scriptSeeds, func(w *world) {
				w.run(10 * second)
				w.writeAtLeaders(second / 2)
				restart := stop(w, w.nodesIn(usEast)[0])
				for stopped := w.now; w.now < stopped+600*millisecond; {
					w.writeAtLeaders(millisecond)
					w.expect(slices.Max(w.leads(usEast)) <= 3, "one neighbour serves both of its cells: %v", w.leads(usEast))
				}
				w.expect(slices.Equal(w.leads(usEast), []int{0, 3, 3}), "the leads are %v", w.leads(usEast))
				if name == "killed" {
					w.expectSeen("leaving the lead to the planned second")
				}
				restart()
			})
		})
	}
}

func TestAPartnerAcknowledgesBeforeItApplies(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		w.run(5 * second)
		partner, ahead := w.leader(usEast), 0
		log := &partner.cells()[0].Lanes().Logs[usWest]
		w.network.eavesdrop = func(from, to *process, _ []byte) {
			if from == partner && to.node.Region == usWest && log.Applied < log.Final {
				ahead++
			}
		}
		const writes = 20
		for range writes {
			w.must(w.write(w.gateway(usWest), w.homed(usWest, "user")))
			w.expect(log.Applied == log.Final, "the partner has yet to apply a write, half a round trip later")
		}
		w.expect(ahead >= writes/2, "only %d of %d were acknowledged first", ahead, writes)
	})
}

func TestASlowLeadersSuccessorWaitsForNoMoreOfItsTurns(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		leader := w.leader(usEast)
		cure := w.slow(leader, slowness{turn: 200 * millisecond})
		for w.coverage[handover] == 0 {
			w.write(leader, w.homed(usEast, "user"))
			w.run(5 * millisecond)
		}
		w.run(30 * millisecond)
		w.expect(w.coverage["leading the cell"] == 1, "the successor does not lead")
		cure()
	})
}
