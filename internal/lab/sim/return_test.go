package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/history"
)

const (
	returning = "leaving the region's calls to a stand-in, until the cell has caught up"
	returned  = "taking the region's calls again"
)

// slowest returns the longest that a request took, of those that began after a moment.
func (p *prober) slowest(since time.Duration) (longest time.Duration) {
	for _, r := range p.requests {
		if r.Start >= since {
			longest = max(longest, r.End-r.Start)
		}
	}
	return longest
}

// leaveBehind has us-west miss more than its links carry in several seconds.
func (w *world) leaveBehind(fault func() (end func())) {
	end := fault()
	w.run(3 * second)
	w.stock(usEast, usWest, "missed", 300, 10_000, 10*millisecond)
	for _, region := range w.cluster.ByDistance(usWest)[1:] {
		w.throttle(usWest, region, 500_000)
	}
	w.run(3 * second)
	end()
}

func TestReturningRegionServesThroughItsStandIn(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.segmentBytes, l.limits.BatchBytes = 64<<20, 64<<10
	for name, fault := range map[string]func(w *world) func(){
		"killed":   func(w *world) func() { return w.kill(w.nodesIn(usWest)...) },
		"paused":   func(w *world) func() { return w.pause(w.nodesIn(usWest)...) },
		"rebooted": func(w *world) func() { return w.reboot(w.nodesIn(usWest)...) },
		"erased":   func(w *world) func() { return w.wipe(w.nodesIn(usWest)...) },
		"cut off":  func(w *world) func() { return w.isolate(usWest, bothWays) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOn(t, l, scriptSeeds, func(w *world) {
				w.leaveBehind(func() func() { return fault(w) })
				w.until("the cell to stand back", func() bool { return w.coverage[returning] > 0 })
				began, p := w.now, w.probe(w.gateway(usWest), w.homed(usWest, "user"), false)
				w.until("the cell to return", func() bool { return w.coverage[returned] > 0 })
				took := w.now - began
				w.run(2 * second)
				w.stop(p)
				w.expect(took > 2*second, "it caught up in only %v", took)
				w.expect(p.failure() == "" && p.slowest(began) < 600*millisecond, "a request took %v; failed: %s", p.slowest(began), p.failure())
			})
		})
	}
}

// One connection's write goes through the stand-in, and another's read comes to the cell. That has
// just begun to serve again, and hears no more from the other regions.
func TestPoolReadsItsWritesAsItsRegionReturns(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.segmentBytes, l.limits.BatchBytes = 64<<20, 64<<10
	playOn(t, l, scriptSeeds, func(w *world) {
		w.leaveBehind(func() func() { return w.kill(w.nodesIn(usWest)...) })
		w.until("the cell to stand back", func() bool { return w.coverage[returning] > 0 })
		leader := w.leader(usWest)
		heal := func() {}
		w.overhear = func(_ *process, event string) {
			if event == returned && w.coverage[returned] == 0 {
				heal = w.cut(w.nodesIn(usWest), inward, w.outside(usWest))
			}
		}
		for end := time.Hour; w.now < end; w.run(20 * millisecond) {
			name := w.homed(usWest, fmt.Sprint("user", int64(w.now)))
			write := &request{Op: history.Op{Kind: history.Write, Partition: name, ID: w.nextWrite()}}
			write.then = func(*request) {
				read := &request{Op: history.Op{Kind: history.Read, Partition: name, Level: history.Session}}
				read.then = func(*request) {
					w.expect(write.Outcome != history.OK || read.Outcome != history.OK || read.ID == write.ID, "%+v missed %+v", read.Op, write.Op)
				}
				w.send(leader, read)
			}
			if w.send(w.gateway(usWest), write); w.coverage[returned] > 0 {
				end = min(end, w.now+second)
			}
		}
		w.run(2 * second)
		heal()
	})
}

// The leader that has raised a floor is replaced, or misses some time. Whoever serves next hears no more from abroad.
func TestPoolReadsItsWritesWhateverBefallsTheReturningLeader(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.segmentBytes, l.limits.BatchBytes = 64<<20, 64<<10
	for name, fault := range map[string]func(w *world, leader *process) (end func()){
		"killed":    func(w *world, p *process) func() { return w.kill(p) },
		"paused":    func(w *world, p *process) func() { return w.pause(p) },
		"suspended": func(w *world, p *process) func() { return w.suspend(wallClock, p) },
		"clock set": func(w *world, p *process) func() { return w.setClock(p, time.Hour) },
		"rebooted":  func(w *world, _ *process) func() { return w.reboot(w.nodesIn(usWest)...) },
		"unheard":   func(w *world, p *process) func() { return w.cut([]*process{p}, outward, []*process{w.gateway(usWest)}) },
		"handed over": func(w *world, p *process) func() {
			return w.slow(p, slowness{disk: 200 * millisecond})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOn(t, l, 1, func(w *world) {
				w.leaveBehind(func() func() { return w.kill(w.nodesIn(usWest)...) })
				w.until("the cell to stand back", func() bool { return w.coverage[returning] > 0 })
				stop := w.usePool(usWest)
				w.overhear = func(_ *process, event string) {
					if event == returned {
						w.after(500*millisecond, w.cut(w.nodesIn(usWest), inward, w.outside(usWest)))
					}
				}
				for range 5 {
					w.run(w.between(0, 3*second))
					end := fault(w, w.leader(usWest))
					w.run(w.between(0, 600*millisecond))
					end()
				}
				w.overhear = nil
				w.expect(stop() > 50, "hardly a write was read back")
			})
		})
	}
}

// usePool writes through a region's gateway, and at once reads each write back through all its nodes.
func (w *world) usePool(region topology.Region) (stop func() (readBack int)) {
	var readBack int
	end := w.repeatedly(func() {
		name := w.homed(pick(w.random, region, w.anyRegion()), fmt.Sprint("user", int64(w.now)))
		w.write(w.gateway(region), name).then = func(write *request) {
			for _, p := range w.nodesIn(region) {
				w.send(p, &request{Op: history.Op{Kind: history.Read, Partition: name, Level: history.Session}, then: func(read *request) {
					if write.Outcome == history.OK && read.Outcome == history.OK {
						w.expect(read.ID == write.ID, "%+v missed %+v", read.Op, write.Op)
						readBack++
					}
				}})
			}
		}
	})
	return func() int {
		end()
		return readBack
	}
}

// A region and its cell's first member that return together are due their lane and the lead together.
// A change of leader between the seal and the opening would leave the lane with nobody.
func TestTheLeadWaitsForALaneThatIsComingBack(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 300*millisecond; delay += 50 * millisecond {
		playOn(t, referenceLayout(), 1, func(w *world) {
			first := w.leader(euNorth)
			restart := w.kill(first)
			w.run(2 * second)
			heal := w.isolate(euNorth, bothWays)
			w.run(3 * second)
			forced := func() (n uint64) {
				for _, p := range w.nodes() {
					for _, c := range p.cells() {
						n += c.Counters().Takeovers.Forced
					}
				}
				return n
			}
			heal()
			w.run(delay)
			restart()
			w.until("the lead and the lane to return", func() bool { return w.leader(euNorth) == first && w.unsettled() == "" })
			w.expect(forced() == 1, "with the node %v after its region, %d lanes were taken by force", delay, forced())
		})
	}
}

// The order comes at each moment from the seal until after the opening is committed.
func TestALeaderThatIsToldToStopFirstTakesTheLaneThatItHasSealed(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.diskTime = 20 * millisecond
	for delay := time.Duration(0); delay < 300*millisecond; delay += 30 * millisecond {
		playOn(t, l, 1, func(w *world) {
			heal := w.isolate(euNorth, bothWays)
			w.run(3 * second)
			heal()
			w.run(second)
			clear(w.coverage)
			w.until("a seal", func() bool { return w.coverage["sealing the lane, to take it over"] > 0 })
			w.run(delay)
			leader := w.leader(euNorth)
			exit := (&nemesis{world: w}).withdraw(leader)
			w.run(second)
			successor := w.leader(euNorth)
			w.expect(successor != nil && successor != leader, "after %v, the lead was not handed over", delay)
			w.expect(w.coverage[takeover] == 1 && w.unsettled() == "", "after %v, the lane is not back: %s", delay, w.unsettled())
			exit()
		})
	}
}

// It has missed four seconds of writes, which go on at three times the least pace.
func TestABusyRegionCatchesUpSlowlyButSurely(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions, l.segmentBytes = 3, 64<<20
	for name, c := range map[string]struct {
		work, least, most time.Duration
		unattended        bool
	}{
		"idle":                  {0, 0, 2500 * millisecond, false},
		"busy":                  {15 * millisecond, 3 * second, 10 * second, false},
		"busy, with no callers": {15 * millisecond, 0, 3 * second, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOn(t, l, 1, func(w *world) {
				w.run(3 * second)
				restart := w.kill(w.nodesIn(usWest)...)
				w.run(3 * second)
				write := func() {
					w.writeLarge(w.gateway(usEast), w.homed(usWest, fmt.Sprint("user", w.writes%200)), 10_000)
					w.run(10 * millisecond)
				}
				for range 400 {
					write()
				}
				for _, p := range w.nodesIn(usWest) {
					defer w.slow(p, slowness{work: c.work})()
				}
				began := w.now
				for restart(); w.coverage[returned] == 0 && w.now-began < c.most; {
					for _, p := range w.nodesIn(usWest) {
						if p.life != nil {
							p.life.supply.Unattended = c.unattended
						}
					}
					write()
				}
				t.Logf("it caught up in %v", w.now-began)
				w.expect(w.coverage[returned] > 0 && w.now-began > c.least, "that is not between %v and %v", c.least, c.most)
			})
		})
	}
}

// On rented machines, a node that was 0.3 s quicker to start had twice its leads when the callers came back.
func TestLeadsGoBackWhileTheirRegionIsStillCatchingUp(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.segmentBytes, l.limits.BatchBytes = 64<<20, 64<<10
	playOn(t, l, scriptSeeds, func(w *world) {
		planned := w.leader(usWest)
		var restart func()
		w.leaveBehind(func() func() {
			restart = w.kill(planned)
			return w.kill(others(w.nodesIn(usWest), planned)...)
		})
		w.until("the cell to stand back", func() bool { return w.coverage[returning] > 0 })
		restart()
		w.run(1500 * millisecond)
		w.expect(w.leader(usWest) == planned && w.coverage[returned] == 0, "%s leads", w.leader(usWest).node.Name)
		w.until("the cell to return", func() bool { return w.coverage[returned] > 0 })
	})
}
