package sim

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/clock"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// verify checks timers, and demands answers.
func (w *world) verify(via *process, timers ...*timer) {
	for _, t := range timers {
		before := t.checks
		t.check(via)
		w.run(500 * millisecond)
		w.expect(t.checks == before+2, "a timer's calls were not answered")
	}
}

func (w *world) expectClock(p *process, trouble string) {
	got := p.life.host.Clock().Status().Trouble()
	w.expect(got == trouble || trouble != "" && strings.HasPrefix(got, trouble), "%s says %q of its clock", p.node.Name, got)
}

// A clock that is 2 hours fast would delete the key, and one that is 50 hours fast would
// forget the ONCE id. A slow one would store deadlines that others find long past.
func TestOneWrongClockExpiresNothingEarly(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{2 * time.Hour, 50 * time.Hour, -2 * time.Hour, -50 * time.Hour, 20 * year} {
		for _, restart := range []bool{true, false} {
			t.Run(fmt.Sprintf("%v,restart=%v", skew, restart), func(t *testing.T) {
				l := referenceLayout()
				l.limits.SweepKeys = 64
				playOn(t, l, 1, func(w *world) {
					name, home, via := w.sweptFirst(usWest), w.leader(usWest), w.gateway(usWest)
					before := w.startTimer(via, name, time.Hour)
					w.run(500 * millisecond)
					correct := w.setClock(home, skew)
					if restart {
						w.kill(home)()
						w.run(second)
						w.await(recoveryTime, func() string {
							if w.leader(usWest) != home {
								return "the lead has not come back"
							}
							return w.unsettled()
						})
					}
					during := w.startTimer(via, name, time.Hour)
					w.run(3 * second) // for the sweep
					w.verify(via, before, during)
					w.expectClock(home, "its clock is ")
					w.expectClock(w.leader(usEast), "")

					restartHome := w.kill(home)
					w.run(3 * second)
					w.verify(via, before, during)
					restartHome()
					w.run(second)
					w.expectClock(home, "its clock is ")
					correct()
					w.run(100 * millisecond)
					w.expectClock(home, "")
				})
			})
		}
	}
}

func TestKeysStillExpireUnderAWrongClock(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		home := w.leader(usWest)
		w.setClock(home, -20*year)
		timer := w.startTimer(home, w.homed(usWest, "user"), 2*second)
		w.run(5 * second)
		w.verify(home, timer)
	})
}

func TestTwoWrongClocksExpireNothingEarly(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{2 * time.Hour, 50 * time.Hour} {
		for _, neighbours := range []int{1, 2} {
			l := referenceLayout()
			l.limits.SweepKeys = 64
			playOn(t, l, 1, func(w *world) {
				home, via := w.leader(usWest), w.gateway(usWest)
				timer := w.startTimer(via, w.sweptFirst(usWest), time.Hour)
				w.run(500 * millisecond)
				for _, p := range append(others(w.nodesIn(usWest), home)[:neighbours], home) {
					w.setClock(p, skew)
				}
				w.run(6 * second) // for the sweep
				w.verify(via, timer)
				w.expectClock(home, "its clock is ")
			})
		}
	}
}

// Another region's clock decides between the two.
func TestTwoMembersDisagreeOnTheTime(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{50 * time.Hour, -50 * time.Hour} {
		for wrong := range 2 {
			playOn(t, referenceLayout(), 1, func(w *world) {
				name, nodes := w.sweptFirst(usWest), w.nodesIn(usWest)
				before := w.startTimer(nodes[0], name, time.Hour)
				w.run(500 * millisecond)
				w.kill(nodes[2])
				w.run(5 * second)
				w.setClock(nodes[wrong], skew)
				during := w.startTimer(nodes[0], name, time.Hour)
				w.run(500 * millisecond)
				w.expect(during.confirmed != 0, "a write with a deadline was not confirmed")
				w.verify(nodes[0], before, during)
				w.expectClock(nodes[wrong], "its clock is ")
				w.expectClock(nodes[1-wrong], "")
			})
		}
	}
}

func TestANodeThatHearsNoOtherDoesNotKnowTheTime(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		p := w.leader(usWest)
		heal := w.cut([]*process{p}, inward, w.processes)
		w.kill(p)()
		w.run(second)
		w.expectClock(p, "it cannot tell the time")
		heal()
		w.run(200 * millisecond)
		w.expectClock(p, "")
	})
}

func TestOnlyCallsThatNeedTheTimeWaitForIt(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		home := w.leader(usWest)
		home.ignores = func(e host.Event) bool {
			return reflect.ValueOf(e).FieldByName("message").Elem().Type() == reflect.TypeFor[*clock.Answer]()
		}
		w.setClock(home, 50*time.Hour)
		w.run(500 * millisecond)
		local, remote := w.startTimer(home, w.homed(usWest, "a"), time.Hour), w.startTimer(w.leader(usEast), w.homed(usWest, "b"), time.Hour)
		w.must(w.write(home, w.homed(usWest, "c")))
		w.run(500 * millisecond)
		w.expect(local.confirmed+remote.confirmed == 0, "a deadline was stored without the time")
		home.ignores = nil
		w.run(300 * millisecond)
		w.expect(local.confirmed != 0 && remote.confirmed != 0, "a write that had waited for the time was not confirmed")
		w.verify(home, local, remote)
	})
}

// Every node's leases are void each time, and no promise may end early.
func TestSettingClocksForwardFailsNoCall(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		local := w.probe(w.gateway(usWest), w.homed(usWest, "user"), true)
		visitor := w.probe(w.gateway(euNorth), w.homed(usEast, "user"), true)
		for step := range time.Duration(4) {
			w.run(second)
			for _, p := range w.processes {
				w.setClock(p, (step+1)*time.Minute)
			}
		}
		w.run(second)
		w.stop(local, visitor)
		w.expect(local.failure()+visitor.failure() == "", "a call failed: %s %s", local.failure(), visitor.failure())
		w.expect(w.coverage["leading the cell"]+w.coverage[takeover] == 0, "a cell or a lane changed hands")
	})
}

// Its leases are voided sooner than it can renew them, so it is of no use as a leader.
func TestALeaderWhoseClockKeepsJumpingStepsAside(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{2 * millisecond, 20 * millisecond, 100 * millisecond} {
		play(t, func(w *world) {
			home, over := w.leader(usWest), false
			var jump func()
			jump = func() {
				if home.skew += time.Minute; !over {
					w.after(interval, jump)
				}
			}
			jump()
			w.run(2 * second)
			for range 50 {
				w.must(w.write(w.gateway(usWest), w.homed(usWest, "user")))
				r := w.must(w.read(w.gateway(usWest), w.homed(euWest, "user"), history.Session))
				w.expect(r.End-r.Start < 5*millisecond, "a local read took %v", r.End-r.Start)
				w.run(100 * millisecond)
			}
			over = true
			w.run(10 * second)
			w.expect(w.leader(usWest) == home, "the lead has not come back")
		})
	}
}

// The leader is cut off, and reads on under its leases. Those who granted them must
// wait them out, however far their wall clocks jump.
func TestAClockSetForwardEndsNoPromiseEarly(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition, home := w.homed(usWest, "user"), w.leader(usWest)
		w.must(w.write(home, partition))
		w.cut([]*process{home}, bothWays, w.processes)
		for _, p := range w.nodes() {
			if p != home {
				w.setClock(p, time.Hour)
			}
		}
		w.run(200 * millisecond)
		w.expect(w.coverage["leading the cell"] == 0, "a rival was elected within the lease")
		w.kill(w.nodesIn(usWest)...)
		w.run(600 * millisecond)
		w.expect(w.coverage[takeover] == 0, "a lane was taken over within the lease")
	})
}

// readOnWaking suspends a partition's home and some others, and has it read as it wakes,
// long after another region or member has confirmed a write. No news of that reaches it,
// but the answers to its last heartbeats and beacons do.
func (w *world) readOnWaking(running clockSet, others []*process, via topology.Region, levels ...history.Level) {
	partition, home := w.homed(usWest, "user"), w.leader(usWest)
	w.must(w.write(home, partition))
	w.run(100*millisecond - home.life.Now()%(100*millisecond) + 20*microsecond)
	wake := w.suspend(running, home)
	w.run(millisecond)
	awake := slices.DeleteFunc(slices.Clone(w.processes), func(p *process) bool { return p == home || slices.Contains(others, p) })
	w.cut([]*process{home}, outward, awake)
	wakeOthers := w.suspend(running, others...)
	w.run(200 * millisecond)
	w.cut([]*process{home}, inward, awake)
	w.run(3 * second)
	last := w.must(w.write(w.gateway(via), partition))
	w.run(10 * second)
	var reads []*request
	read := func() {
		for _, level := range levels {
			reads = append(reads, w.read(home, partition, level))
		}
	}
	held := home.life.paused.held
	home.life.paused.held = nil
	read() // before the host's goroutine has noticed anything
	home.life.paused.held = append(home.life.paused.held, held...)
	wake()
	wakeOthers()
	for range 20 {
		w.run(500 * microsecond)
		read()
	}
	for _, r := range reads {
		w.expect(w.wait(r).Outcome != history.OK || r.ID == last.ID, "a %s read missed a write confirmed %v before", r.Level, r.Start-last.End)
	}
}

func TestSuspendedClock(t *testing.T) {
	t.Parallel()
	levels := []history.Level{history.Bounded, history.Session, history.Strong}
	for name, running := range map[string]clockSet{"boot": bootClock, "wall": wallClock, "both": bootClock | wallClock} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) { w.readOnWaking(running, nil, usWest, levels...) })
			play(t, func(w *world) { w.readOnWaking(running, w.nodesIn(usWest), usEast, levels...) })
		})
	}
}

func TestAStrongReadOutlivesClocksThatAllStoodStill(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) { w.readOnWaking(noClock, nil, usWest, history.Strong) })
}

func TestAStrongReadCostsOneTripWithinTheRegion(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition, home := w.homed(usWest, "user"), w.leader(usWest)
		w.must(w.write(home, partition))
		w.kill(w.nodesIn(usWest)[2])
		var reads []*request
		for range 100 {
			reads = append(reads, w.read(home, partition, history.Strong))
		}
		for _, r := range reads {
			w.expect(w.must(r).End-r.Start < millisecond, "a strong read took %v", r.End-r.Start)
		}
		r := w.must(w.read(w.leader(usEast), partition, history.Strong))
		w.expect(r.End-r.Start < w.cluster.RTT[usEast][usWest]+2*millisecond, "a strong read from afar took %v", r.End-r.Start)
	})
}

// A write keeps its deadline through a suspension, and so goes on to the next owner. The
// position that the first gave it was never final, and must stay out of its token.
func TestAWriteThatRunsAgainLeavesNoTraceInItsToken(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition, home, s := w.homed(usWest, "user"), w.leader(usWest), w.newSession()
		heal := w.isolate(usWest, bothWays)
		for range 20 {
			w.write(home, w.homed(usWest, "other"))
			w.run(10 * millisecond)
		}
		write := s.do(home, history.Op{Kind: history.Write, Partition: partition, ID: w.nextWrite()})
		w.run(10 * millisecond)
		wake := w.suspend(bootClock|wallClock, w.nodesIn(usWest)...)
		w.run(3 * second)
		heal()
		wake()
		w.must(write)
		w.must(s.do(home, history.Op{Kind: history.Read, Partition: partition, Level: history.Strong}))
	})
}

// The first write waits in the suspended leader's socket, while its connection goes on.
func TestASuspendedLeaderRunsNoWriteLate(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition := w.homed(usEast, "user")
		write := w.connect(w.gateway(usWest), partition)
		w.must(write())
		wake := w.suspend(bootClock|wallClock, w.nodesIn(usWest)...)
		w.expect(w.wait(write()).Outcome == history.Unknown, "the write was not given up on")
		w.run(3 * second)
		w.must(write())
		wake()
		w.run(2 * second)
	})
}

// Seed 2315361. Only the wall clock runs on while a leader is suspended, and it is set back
// meanwhile. No clock has gained on the monotonic one, so the leader keeps its leases.
func TestWallClockSetBackDuringASuspension(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		home := w.leader(usWest)
		w.after(2*second, func() { w.setClock(home, -2*time.Hour) })
		w.readOnWaking(wallClock, nil, usWest, history.Bounded, history.Session)
	})
}
