package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
)

// cutPowerAheadOfFollowers reboots regions just as their leaders have an entry that no follower has.
func (w *world) cutPowerAheadOfFollowers(in ...topology.Region) (leaders []*process, late func()) {
	var rest []*process
	for _, region := range in {
		leaders = append(leaders, w.leader(region))
		rest = append(rest, others(w.nodesIn(region), w.leader(region))...)
	}
	early := w.reboot(rest...)
	for _, p := range leaders {
		w.write(p, w.homed(p.node.Region, "tail"))
	}
	w.run(20 * millisecond)
	late = w.reboot(leaders...)
	early()
	return leaders, late
}

// atEachStep plays a script once for each of the events that it is to strike after.
func atEachStep(t *testing.T, events []string, script func(w *world, event string)) {
	for _, event := range events {
		t.Run(event, func(t *testing.T) {
			t.Parallel()
			playOn(t, productionCheckpoints(), scriptSeeds, func(w *world) { script(w, event) })
		})
	}
}

// awaitInEachRegion returns once each region has come to an event, and soon after it has twice.
// A copy is so quick that some region is then past any danger, so no member may be empty meanwhile.
func (w *world) awaitInEachRegion(event string) {
	seen := func(times int) func() bool {
		return func() bool {
			w.expect(!w.someEmpty(), "a member is empty")
			return w.coverage[event] >= times*w.regions
		}
	}
	w.until(event, seen(1))
	w.runUntil(100*millisecond, seen(2))
}

// outrankEverywhere cuts the power, has an operator give an order while each region's leader is
// late, and returns once the other members have come to some step in making way for those leaders' logs.
func (w *world) outrankEverywhere(event string, order func(late *process)) (leaders []*process) {
	w.stock(usWest, usWest, "old", 200, 2000, 10*millisecond)
	w.run(time.Minute)
	leaders, late := w.cutPowerAheadOfFollowers(usWest, usEast, euWest, euNorth)
	w.run(6 * second)
	for _, p := range leaders {
		w.expectWait(p.node.Region, w.homed(p.node.Region, "old0"), "`homestead declare-lost "+p.node.Name+"`")
	}
	for _, p := range leaders {
		order(p)
	}
	late()
	w.awaitInEachRegion(event)
	return leaders
}

// No disk is lost until the last step, which takes one in each region.
func TestVouchingCostsNoCellItsData(t *testing.T) {
	t.Parallel()
	atEachStep(t, []string{outranked, rebuilt, replaced}, func(w *world, event string) {
		leaders := w.outrankEverywhere(event, func(p *process) { w.insist(p.node.Region, call.Vouch, 0) })
		w.wipe(leaders...)()
		w.run(time.Minute)
		w.expectStored("old")
	})
}

// The nodes that were declared lost return for a moment, and then really are.
func TestDeclaringANodeLostCostsNoCellItsData(t *testing.T) {
	t.Parallel()
	atEachStep(t, []string{outranked, rebuilt, replaced}, func(w *world, event string) {
		leaders := w.outrankEverywhere(event, w.declareLost)
		w.wipe(leaders...)()
		w.run(time.Minute)
		w.expectStored("old")
	})
}

// One outranked member is away for good, and the other restarts, while they make way.
func TestOutrankedMembersKeepTheirDataThroughACrash(t *testing.T) {
	t.Parallel()
	atEachStep(t, []string{outranked, rebuilt, replaced}, func(w *world, event string) {
		leaders := w.outrankEverywhere(event, func(p *process) { w.insist(p.node.Region, call.Vouch, 0) })
		w.kill(w.nth(1)...)
		w.kill(w.nth(2)...)()
		w.runUntil(10*second, w.someEmpty)
		w.expect(!w.someEmpty(), "a replica has discarded its data")
		w.wipe(leaders...)
		w.endFaults()
		w.run(time.Minute)
		w.expectStored("old")
	})
}

// The power fails during an election, and each winner is late. The other two commit the tail
// of the leader that it had deposed. No operator acts, and no disk is lost until the last step.
func TestOverwrittenTailCostsNoCellItsData(t *testing.T) {
	t.Parallel()
	atEachStep(t, []string{rebuilt, replaced}, func(w *world, event string) {
		w.stock(usWest, usWest, "old", 200, 2000, 10*millisecond)
		w.run(time.Minute)
		var winners []*process
		var early, late []func()
		for region := range topology.Region(w.regions) {
			old := w.leader(region)
			rest, term := others(w.nodesIn(region), old), old.cells()[0].Group().Term()
			early = append(early, w.cut([]*process{old}, bothWays, rest))
			w.write(old, w.homed(region, "tail"))
			var watch func()
			watch = func() {
				i := slices.IndexFunc(rest, func(p *process) bool { return p.cells()[0].Group().Last().Term > term })
				if i < 0 {
					w.after(20*microsecond, watch)
					return
				}
				early = append(early, w.reboot(old, rest[1-i]))
				w.after(20*millisecond, func() { winners, late = append(winners, rest[i]), append(late, w.reboot(rest[i])) })
			}
			watch()
		}
		w.until("the elections", func() bool { return len(winners) == w.regions })
		all(early...)()
		w.run(6 * second)
		all(late...)()
		w.runUntil(5*second, func() bool { return w.coverage[event] >= w.regions })
		w.runUntil(100*millisecond, func() bool { return w.coverage[event] == 2*w.regions })
		w.expectSeen(event)
		w.wipe(winners...)()
		w.run(time.Minute)
		w.expectStored("old")
	})
}

// One follower has fallen behind the log, and the other has lost its disk.
func TestLaggardKeepsItsDataUntilAnotherMemberHasSome(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), scriptSeeds, func(w *world) {
		nodes := w.nodesIn(usEast)
		w.populate(300)
		back := w.kill(nodes[1])
		w.populate(300)
		w.run(5 * second)
		w.wipe(nodes[2])()
		back()
		w.until("the first rebuild", func() bool { return w.coverage[rebuilt] > 0 })
		w.until("the cell to be ready", func() bool {
			w.expect(!slices.Contains(w.emptyIn(usEast), nodes[1]), "the laggard is empty")
			return w.unready(nodes) == "" && w.coverage[rebuilt] == 2
		})
	})
}

// diverge leaves two members of us-east with a committed tail that the late one has overwritten.
func (w *world) diverge() (winner *process, late func()) {
	old := w.leader(usEast)
	rest, term := others(w.nodesIn(usEast), old), old.cells()[0].Group().Term()
	heal := w.cut([]*process{old}, bothWays, rest)
	w.write(old, w.homed(usEast, "tail"))
	won := func(p *process) bool { return p.cells()[0].Group().Last().Term > term }
	w.runUntil(5*second, func() bool { return slices.ContainsFunc(rest, won) })
	winner = rest[slices.IndexFunc(rest, won)]
	early := w.reboot(others(w.nodesIn(usEast), winner)...)
	w.run(20 * millisecond)
	late = w.reboot(winner)
	dark := w.isolate(usEast, bothWays)
	all(heal, early)()
	w.run(6 * second)
	return winner, all(late, dark)
}

// One member has an order in its log, and the other only the tail.
func TestOutrankedAndDivergedMembersDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		winner, late := w.diverge()
		leader := w.leader(usEast)
		heal := w.cut([]*process{leader}, outward, others(w.nodesIn(usEast), leader, winner))
		w.command(usEast, call.Request{Kind: call.Vouch})
		w.run(second)
		resume := w.pause(others(w.nodesIn(usEast), leader, winner)...)
		late()
		w.run(200 * millisecond)
		all(heal, resume)()
	})
}

// Both early members have to make way for the late one, amid crashes, reboots and pauses.
func TestNoMemberIsEverEmpty(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.limits.ChunkBytes = 256
	playOn(t, l, 16, func(w *world) {
		w.stock(usWest, usWest, "old", 60, 2000, 10*millisecond)
		w.run(5 * second)
		_, late := w.diverge()
		if w.chance(0.6) {
			w.command(usEast, call.Request{Kind: call.Vouch})
			w.run(w.between(0, pick(w.random, 2*millisecond, 20*millisecond)))
		}
		late()
		for range 6 {
			w.runUntil(w.between(0, pick(w.random, 50*millisecond, 500*millisecond, 2*second)), func() bool {
				w.expect(!w.someEmpty(), "a member is empty")
				return false
			})
			victims := w.shuffled(w.nodesIn(usEast))[:pick(w.random, 1, 1, 2, 3)]
			w.after(w.between(0, pick(w.random, 100*millisecond, second, 5*second)), pick(w.random, w.kill, w.reboot, w.pause)(victims...))
		}
	})
}

func (w *world) someEmpty() bool {
	return slices.ContainsFunc(w.cluster.ByDistance(0), func(region topology.Region) bool { return len(w.emptyIn(region)) > 0 })
}

// emptyIn returns a region's running nodes that have no data.
func (w *world) emptyIn(region topology.Region) []*process {
	return slices.DeleteFunc(slices.Clone(w.nodesIn(region)), func(p *process) bool {
		return p.life == nil || p.cells()[0].Group().Last().Index > 0
	})
}

// A damaged leader has no copy to give the laggard. The third member cannot rejoin until that
// has caught up or the leader has committed something, so the cell has to form again.
func TestMemberRejoinsALeaderThatSparesTheOther(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), scriptSeeds, func(w *world) {
		nodes := w.nodesIn(usEast)
		w.populate(50)
		laggard := w.kill(nodes[1])
		w.populate(300)
		w.run(10 * second)
		restart := w.kill(nodes[0], nodes[2])
		w.spoiling, nodes[0].folder.spoiled = true, nodes[0].model().store.Spoil(20)
		all(laggard, restart)()
		w.until("the start", func() bool { return nodes[0].life != nil })
		w.expect(damaged(nodes[0].cells()[0]), "the damage does not show")
		w.runUntil(5*second, func() bool { return nodes[0].cells()[0].Announcement() != nil })
		back := w.kill(nodes[2])
		w.run(3 * second)
		back()
	})
}
