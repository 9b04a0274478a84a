package sim

import (
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/lab/slow"
)

func adding(region topology.Region) directory.Order {
	return directory.Order{Region: region, Add: true}
}
func removing(region topology.Region) directory.Order { return directory.Order{Region: region} }

// growingLayout is founded without eu-north, whose copy the logs are too short for.
func growingLayout() layout {
	l := crampedLayout()
	l.added = 1
	return l
}

func (w *world) carryOut(orders ...directory.Order) {
	w.await(recoveryTime, w.resize(orders...).unfinished)
}

// give returns where an order's outcome will be.
func (p *process) give(o directory.Order) *error {
	outcome := errors.New("no answer")
	p.life.Post(func() { p.life.host.Directory().Give(o, func(err error) { outcome = err }) })
	return &outcome
}

func (p *process) confirmLanes() (lanes topology.RegionSet, err error) {
	ended, err := false, errors.New("no answer")
	if l := p.life; l != nil {
		l.do(func() {
			l.Post(func() {
				l.host.Directory().ConfirmLanes(func(found topology.RegionSet, e error) { ended, lanes, err = true, found, e })
			})
		})
		p.runUntil(2*second, func() bool { return ended })
	}
	return lanes, err
}

func (w *world) stageIn(region, of topology.Region) (latest membership.Stage) {
	for _, p := range w.nodesIn(region) {
		for _, c := range p.cells() {
			latest = max(latest, c.Lanes().Membership.Stage(of))
		}
	}
	return latest
}

func TestRegionsComeAndGo(t *testing.T) {
	first, last := flaggedSeeds(t, 4)
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed <= last; seed++ {
		runs.Go(func() error {
			draw := drawResizing
			if seed%darkResizeEvery == 0 {
				draw = drawDarkAddition
			}
			if err := run(seed, draw, flaggedTrace()).Err; err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
			return nil
		})
	}
	_ = runs.Wait()
}

func TestARegionIsTakenOverOnceADestroyedOneIsRemoved(t *testing.T) {
	play(t, func(w *world) {
		northern, eastern := w.homed(euNorth, "user"), w.homed(usEast, "user")
		w.must(w.write(w.gateway(euNorth), northern))
		w.wipe(w.nodesIn(euNorth)...)
		w.carryOut(removing(euNorth))
		w.must(w.write(w.gateway(usWest), northern))
		w.must(w.write(w.gateway(usWest), w.homed(euNorth, "newcomer")))

		w.wipe(w.nodesIn(usEast)...)
		lost, p := w.now, w.probe(w.gateway(usWest), eastern, true)
		w.run(4 * second)
		w.stop(p)
		w.expect(p.outage(lost) < 3*second, "us-east's users could not write for %v", p.outage(lost))
	})
}

func TestRemovingALiveRegionRefusesNothing(t *testing.T) {
	play(t, func(w *world) {
		w.run(4 * second)
		probers := []*prober{w.probe(w.gateway(euNorth), w.homed(euNorth, "user"), false), w.probe(w.gateway(euWest), w.homed(euWest, "user"), false)}
		w.carryOut(removing(euNorth))
		w.run(3 * second)
		w.stop(probers...)
		for _, p := range probers {
			w.expect(p.failure() == "", "a request failed: %s", p.failure())
		}
	})
}

func TestAnAddedRegionCopiesAndThenDrawsItsUsers(t *testing.T) {
	playOn(t, growingLayout(), scriptSeeds, func(w *world) {
		early := w.homed(euNorth, "early") // whose tag is older than the region
		w.must(w.write(w.gateway(usWest), early))
		w.stock(usWest, usWest, "stock", 100, 500, 10*millisecond)
		r := w.resize(adding(euNorth))
		w.until("the count", func() bool { return len(r.orders) == 0 && w.stageIn(usEast, euNorth) >= membership.Counted })
		w.expectSeen(loaded)
		w.await(recoveryTime, r.unfinished)
		w.await(recoveryTime, w.unsettled)

		w.must(w.write(w.gateway(euNorth), early))
		late := w.homed(euNorth, "late")
		w.must(w.write(w.gateway(usWest), late))
		w.run(second)
		w.expect(w.home(w.gateway(usEast), early) == "eu-north" && w.home(w.gateway(usEast), late) == "eu-north", "the users have not come")
		w.wipe(w.nodesIn(euNorth)...)
		w.run(3 * second)
		w.must(w.write(w.gateway(usWest), early))
	})
}

func TestADeadRegionIsRemovedWhileAnotherJoins(t *testing.T) {
	playOn(t, growingLayout(), scriptSeeds, func(w *world) {
		r := w.resize(adding(euNorth))
		w.until("the order", func() bool { return len(r.orders) == 0 })
		w.wipe(w.nodesIn(usWest)...)
		w.carryOut(removing(usWest))
		w.await(recoveryTime, r.unfinished)
	})
}

func TestRegionsOnOldDisksWaitForOneThatTheyHaveForgotten(t *testing.T) {
	for _, remembered := range []membership.Stage{membership.Listed, membership.Copying} {
		playOn(t, growingLayout(), scriptSeeds, func(w *world) {
			r := w.resize(adding(euNorth))
			w.until("that stage", func() bool { return w.stageIn(usWest, euNorth) == remembered })
			w.run(500 * millisecond)
			founders, restore := w.memberNodes(), w.backUp()
			w.await(recoveryTime, r.unfinished)
			w.await(recoveryTime, w.unsettled)
			partition := w.homed(usWest, "user")
			w.must(w.write(w.gateway(usWest), partition))
			w.run(second)
			w.cut(w.in(euNorth), bothWays, w.outside(euNorth))
			all(w.reboot(founders...), restore(founders...))()
			w.run(10 * second)
			w.expect(w.wait(w.write(w.gateway(usWest), partition)).Outcome != history.OK, "the old disks went on without the last write")
		})
	}
}

func TestTwoRemovalsAtOnceLeaveThreeRegions(t *testing.T) {
	play(t, func(w *world) {
		orders := []directory.Order{removing(euNorth), removing(usEast)}
		outcomes := []*error{w.leader(usWest).give(orders[0]), w.leader(euWest).give(orders[1])}
		w.run(2 * second)
		w.expect(*outcomes[0] == nil && strings.Contains(fmt.Sprint(*outcomes[1]), "came first"), "the orders ended in %v and %v", *outcomes[0], *outcomes[1])
		w.carryOut(orders[0])
		for _, refused := range []struct {
			directory.Order
			cause string
		}{{orders[1], "fewer than 3"}, {adding(euNorth), "never used again"}, {removing(usWest), "is to stay"}} {
			outcome := w.leader(usWest).give(refused.Order)
			w.run(second)
			w.expect(strings.Contains(fmt.Sprint(*outcome), refused.cause), "%+v ended in %v", refused.Order, *outcome)
		}
	})
}

func TestAnOrderOutlivesTheRegionThatTookIt(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions = 5
	playOn(t, l, 1, func(w *world) {
		outcome := w.leader(euWest).give(removing(euNorth))
		w.until("the order", func() bool { return *outcome == nil })
		restart := w.wipe(w.in(euWest)...)
		known := func() bool { return w.leader(usWest).life.host.Directory().Membership().Changing() != 0 }
		w.run(200 * millisecond)
		w.expect(!known(), "the order had spread")
		w.run(6 * second)
		w.expect(known(), "the order was lost with its region")
		restart()
		w.carryOut(removing(euNorth))
	})
}

func TestARegionThatReplacesAnotherCannotBeGivenUp(t *testing.T) {
	playOn(t, growingLayout(), scriptSeeds, func(w *world) {
		r := w.resize(adding(euNorth))
		w.until("the order", func() bool { return len(r.orders) == 0 })
		restart := w.kill(w.nodesIn(euNorth)...)
		w.wipe(w.nodesIn(euWest)...)
		w.carryOut(removing(euWest))
		outcome := w.leader(usWest).give(removing(euNorth))
		w.run(second)
		w.expect(strings.Contains(fmt.Sprint(*outcome), "taking the place"), "the order ended in %v", *outcome)
		restart()
		w.await(recoveryTime, r.unfinished)
	})
}

func TestAnAdditionCanBeGivenUp(t *testing.T) {
	for _, added := range regions(euWest, euNorth) {
		l := growingLayout()
		l.regions = int(added) + 1
		playOn(t, l, 1, func(w *world) {
			r := w.resize(adding(added))
			w.until("the order", func() bool { return len(r.orders) == 0 })
			w.kill(w.nodesIn(added)...)
			w.carryOut(removing(added))
		})
	}
}

// atEachStage runs a script once for each step of adding eu-north and removing eu-west, just as some cell takes it.
func atEachStage(t *testing.T, script func(w *world)) {
	for _, step := range []struct {
		in, of topology.Region
		stage  membership.Stage
	}{
		{usWest, euNorth, membership.Copying}, {usWest, euNorth, membership.Counted}, {usWest, euNorth, membership.Member}, {euNorth, euNorth, membership.Member},
		{usWest, euWest, membership.Draining}, {usWest, euWest, membership.Barred}, {usWest, euWest, membership.Removed},
	} {
		t.Run(step.stage.String(), func(t *testing.T) {
			playOn(t, growingLayout(), 1, func(w *world) {
				clients, r := w.startWorkload(200*millisecond, 0.05), w.resize(adding(euNorth), removing(euWest))
				w.runUntil(recoveryTime, func() bool { return w.stageIn(step.in, step.of) >= step.stage })
				w.expect(w.stageIn(step.in, step.of) == step.stage, "the script never came to that stage")
				w.unattended = true
				script(w)
				w.await(2*recoveryTime, r.unfinished)
				clients.stopped = true
			})
		})
	}
}

func TestARegionIsEmptiedAtEachStage(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for region := range asia {
		atEachStage(t, func(w *world) { w.wipe(w.nodesIn(region)...)() })
	}
}

// The partner of the region that leaves is lost while the other two lack its last write.
func TestARemovalWaitsForTheLastWritesToSpread(t *testing.T) {
	play(t, func(w *world) {
		partition, far := w.homed(euWest, "user"), slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast))
		for _, p := range far {
			p.ignores = func(e host.Event) bool { return strings.Contains(render(reflect.ValueOf(e)), "lane.Batch{Lane:2") }
		}
		w.must(w.write(w.gateway(euWest), partition))
		r := w.resize(removing(euNorth))
		w.runUntil(15*second, func() bool { return w.stageIn(usWest, euNorth) == membership.Removed })
		w.expect(w.stageIn(usWest, euNorth) == membership.Barred, "eu-north is %v, with a write that only eu-west has too", w.stageIn(usWest, euNorth))
		w.wipe(w.nodesIn(euWest)...)()
		for _, p := range far {
			p.ignores = nil
		}
		w.await(recoveryTime, r.unfinished)
	})
}
