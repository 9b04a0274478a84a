package sim

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/node/status"
)

// wipeData is wipe for nodes that then hear of the cluster's founding, and of nothing else.
func (w *world) wipeData(nodes ...*process) (restart func()) {
	return w.replace(func(p *process) *folder {
		f := w.newFolder()
		f.founding = p.folder.founding
		return f
	}, nodes...)
}

// playUnfounded runs a script on nodes that have started with empty folders, and had no order.
func playUnfounded(t *testing.T, seeds uint64, script func(w *world)) {
	t.Helper()
	l := referenceLayout()
	l.shards = 3
	for seed := range seeds {
		w := newWorld(newRandom(seed), l, flaggedTrace())
		w.unattended = true
		if err := w.attempt(func() {
			w.run(100 * millisecond)
			script(w)
			w.conclude()
		}); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func (w *world) outcome(o *foundingOrder) *foundingOrder {
	w.until("the order's end", o.over)
	return o
}

func (w *world) mustFound(via *process) *foundingOrder {
	o := w.outcome(w.found(via))
	w.expect(o.ended && o.err == nil, "the order failed: %v", o.err)
	return o
}

// foundingOf returns the one founding that some nodes have, which may be none.
func (w *world) foundingOf(nodes ...*process) founding.ID {
	for _, p := range nodes {
		w.expect(p.folder.founding.ID == nodes[0].folder.founding.ID, "%s has %v, and %s has %v",
			p.node.Name, p.folder.founding, nodes[0].node.Name, nodes[0].folder.founding)
	}
	return nodes[0].folder.founding.ID
}

func (w *world) expectRefusals(partition string) {
	for _, p := range w.processes {
		if p.life != nil {
			r := w.read(p, partition, history.Session)
			w.until("the read's end", func() bool { return len(w.pending) == 0 })
			w.expect(r.Outcome == history.Refused, "a read ended as %+v", r.Op)
		}
	}
}

// unmount restarts nodes on empty folders, and returns what restarts some on their own.
func (w *world) unmount(nodes ...*process) (remount func(...*process)) {
	w.kill(nodes...)
	restore := w.backUp()
	w.wipe(nodes...)()
	w.run(second)
	return func(nodes ...*process) { restore(nodes...)() }
}

func TestNoClusterIsFoundedUnasked(t *testing.T) {
	t.Parallel()
	playUnfounded(t, scriptSeeds, func(w *world) {
		w.run(20 * second)
		w.expect(w.foundingOf(w.nodes()...) == 0, "the cluster has founded itself")
		w.expectRefusals("us-west/user")
		w.expect(w.mustFound(w.gateway(euWest)).fresh, "the order claims to have done nothing")
	})
}

// The gateways keep running, and so remember the founding. No node may take it from them.
func TestStartsEmptyAndGetsItsFoldersBack(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition := w.homed(usWest, "user")
		w.must(w.write(w.gateway(usWest), partition))
		w.unattended = true
		remount := w.unmount(w.nodes()...)
		w.run(10 * second)
		w.expect(w.foundingOf(w.nodes()...) == 0, "an empty folder has a founding")
		w.expectRefusals(partition)
		remount(w.nodes()...)
		w.expectNext(usWest, partition, 1)
	})
}

// The first to return lack the last write. Those that still run on empty folders must not recover from them.
func TestFoldersArePutBackOneAtATime(t *testing.T) {
	t.Parallel()
	for _, stop := range []func(*world, ...*process) func(){(*world).kill, (*world).reboot} {
		play(t, func(w *world) {
			partition := w.homed(usWest, "user")
			w.kill(w.nodesIn(euNorth)...)
			w.must(w.write(w.gateway(usWest), partition))
			w.unattended = true
			stop(w, w.nodes()...)
			remount := w.unmount(w.nodes()...)
			w.run(2 * second)
			for _, p := range slices.Backward(w.nodes()[1:]) {
				remount(p)
				w.run(4 * second)
			}
			w.expectNext(usWest, partition, 1)
		})
	}
}

// The first to return lacks the last write, and status says that all are stopped first.
func TestFoldersThatArePutBackMayStartSlowly(t *testing.T) {
	t.Parallel()
	for _, lose := range []func(*world, ...*process) func(){(*world).wipe, (*world).wipeData} {
		play(t, func(w *world) {
			partition := w.homed(usWest, "user")
			w.kill(w.nodesIn(euNorth)...)
			w.must(w.write(w.gateway(usWest), partition))
			w.unattended = true
			w.kill(w.nodes()...)
			restore := w.backUp()
			lose(w, w.nodes()...)()
			w.run(5 * second)
			advice := status.Unfounded
			if w.foundingOf(w.nodes()...) != 0 {
				advice = w.leader(euWest).cells()[0].Status().Waiting
			}
			w.expect(strings.Contains(advice, "stop every node"), "status says: %s", advice)
			w.kill(w.nodes()...)
			for _, p := range slices.Backward(w.nodes()) {
				restore(p)()
				w.run(4 * second)
			}
			w.expectNext(usWest, partition, 1)
		})
	}
}

// An order that is repeated, or is given to a founder which has forgotten the last, costs no write.
func TestFounderLosesItsDiskAmidTheOrder(t *testing.T) {
	t.Parallel()
	playUnfounded(t, 12, func(w *world) {
		founder, blank, stop := w.nodes()[0], w.backUp(), w.keepPatching()
		for range 2 {
			w.found(w.nodesIn(usEast)[0])
			w.until("an id", func() bool { return founder.folder.founding.ID != 0 })
			w.run(w.between(0, pick(w.random, 2*millisecond, 100*millisecond, second)))
			pick(w.random, blank, w.backUp())(founder)()
			w.run(w.between(200*millisecond, 2*second))
		}
		w.unattended = false
		w.run(3 * second)
		stop()
	})
}

// Within the fault model no shard that has a confirmed write is ever vacant, so neither order can do harm.
func TestOrdersToFoundAndStartEmptyAtAllTimes(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.regions, l.shards = 3, 2
	playOn(t, l, 6, func(w *world) {
		var order *foundingOrder
		stopOrders := w.repeatedly(func() {
			if via := pick(w.random, w.processes...); order.over() && !via.silent() {
				order = w.found(via)
			}
			w.order(w.anyRegion(), call.StartEmpty, 0)
		})
		stop := w.keepPatching()
		w.run(second)
		all(stopOrders, stop, w.torment(8*second, pick(w.random, traps...), 0.6))()
	})
}

func TestOrdersToFoundAtOnceAndAgain(t *testing.T) {
	t.Parallel()
	playUnfounded(t, 10, func(w *world) {
		var orders []*foundingOrder
		for _, p := range w.processes {
			orders = append(orders, w.found(p))
			w.run(w.between(0, 10*millisecond))
		}
		for _, o := range orders {
			w.expect(w.outcome(o).err == nil, "an order failed: %v", o.err)
		}
		id, partition := w.foundingOf(w.nodes()...), w.homed(usEast, "user")
		w.expectNext(usEast, partition, 0)
		w.expect(!w.mustFound(pick(w.random, w.processes...)).fresh && w.foundingOf(w.nodes()...) == id, "a repeated order did something")
		w.expectNext(usEast, partition, 1)
	})
}

func TestFoundingGoesOnAfterACrashAtAnyMoment(t *testing.T) {
	t.Parallel()
	playUnfounded(t, 60, func(w *world) {
		first := w.found(pick(w.random, w.processes...))
		w.run(w.between(0, 2*second))
		victims := pick(w.random, w.nodes()[:1], w.nodesIn(usWest), w.nodesIn(euNorth), w.nodes(), w.processes)
		pick(w.random, w.kill, w.reboot)(victims...)()
		w.run(second)
		w.outcome(first)
		w.mustFound(pick(w.random, w.processes...))
		w.expect(w.foundingOf(w.nodes()...) != 0 && !w.nodes()[0].folder.founding.Unfinished, "the founding is unfinished")
	})
}

func TestNoFoundingWhileANodeWithDataIsDown(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition := w.homed(usEast, "user")
		w.must(w.write(w.gateway(usEast), partition))
		w.run(second)
		w.unattended = true
		holder, others := w.nodesIn(usEast)[1], slices.Delete(slices.Clone(w.nodes()), 4, 5)
		back := w.kill(holder)
		remount := w.unmount(others...)
		o := w.outcome(w.found(w.gateway(euNorth)))
		w.expect(o.err != nil && strings.Contains(o.err.Error(), holder.node.Name), "the order ended with %v", o.err)
		w.expect(w.foundingOf(others...) == 0, "the cluster was founded again")
		back()
		w.run(5 * second)
		w.expectRefusals(partition)
		remount(others...)
		w.expectNext(usEast, partition, 1)
	})
}

// It must not lie in wait for a node that was down.
func TestARefusedOrderToFoundLapses(t *testing.T) {
	t.Parallel()
	playUnfounded(t, scriptSeeds, func(w *world) {
		back := w.kill(w.nodesIn(euWest)[2])
		w.expect(w.outcome(w.found(w.gateway(usWest))).err != nil, "the order succeeded without a node")
		w.run(2 * second)
		back()
		w.run(5 * second)
		w.expect(w.foundingOf(w.nodes()...) == 0, "the cluster was founded")
		w.mustFound(w.gateway(usWest))
	})
}

// An operator founds the cluster again by mistake, and then finds the volumes.
func TestAFolderOfAnotherFoundingIsLeftAlone(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition := w.homed(usWest, "user")
		w.must(w.write(w.gateway(usWest), partition))
		w.run(second)
		w.unattended, w.watch.stopped = true, true
		right, receipts, ops := w.foundingOf(w.nodes()...), w.receipts, w.history.Ops
		remount := w.unmount(w.nodes()...)
		w.receipts = nil
		w.mustFound(w.nodes()[3])
		wrong := w.foundingOf(w.nodes()...)
		for i := range 3 {
			w.expectNext(usWest, partition, i) // through a gateway that has had to start afresh
		}

		stranger, emptied := w.nodesIn(usWest)[0], w.nodesIn(usWest)[1]
		remount(stranger)
		w.run(second)
		before := stranger.cells()[0].Lanes().Applied()
		w.wipe(emptied)()
		w.run(15 * second)
		w.expect(w.foundingOf(emptied) == wrong, "an empty folder has followed a lone stranger")
		w.expect(w.foundingOf(stranger) == right && stranger.cells()[0].Lanes().Applied() == before, "the stranger's data has changed")
		w.expectSeen("ignoring a node whose data is of another founding of the cluster")

		w.kill(w.nodes()[1:]...)
		w.receipts, w.history.Ops = receipts, ops
		remount(w.nodes()[1:]...)
		w.expectNext(usWest, partition, 1)
	})
}

func TestAShardThatHasLostAllItsDataWaits(t *testing.T) {
	t.Parallel()
	for _, found := range []bool{true, false} {
		play(t, func(w *world) {
			partition := w.homed(usWest, "user")
			w.must(w.write(w.gateway(usWest), partition))
			w.unattended = true
			w.kill(w.nodes()...)
			restore := w.backUp()
			w.wipeData(w.nodes()...)()
			w.run(10 * second)
			w.expect(!w.mustFound(w.gateway(usEast)).fresh, "a repeated order did something")
			w.run(5 * second)
			w.expectRefusals(partition)
			waiting := w.leader(euWest).cells()[0].Status().Waiting
			w.expect(strings.Contains(waiting, "`homestead start-empty`"), "status names no order: %s", waiting)
			if found {
				restore(w.nodes()...)()
				w.expectNext(usWest, partition, 1)
				return
			}
			w.watch.stopped, w.receipts, w.history.Ops = true, nil, nil
			w.insist(euWest, call.StartEmpty, 0)
			w.expectNext(usWest, partition, 0)
		})
	}
}

// The order must not outlast a wait that it was not meant for.
func TestStartEmptyDoesNothingWhileARegionIsSilent(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition := w.homed(usWest, "user")
		w.must(w.write(w.gateway(usWest), partition))
		w.unattended = true
		w.kill(w.nodes()...)
		restore := w.backUp()
		back := w.wipeData(w.nodesIn(usWest)...)
		w.wipeData(w.nodes()[3:]...)()
		w.run(5 * second)
		w.insist(usEast, call.StartEmpty, 0)
		back()
		w.run(10 * second)
		w.expectRefusals(partition)
		restore(w.nodes()...)()
		w.expectNext(usWest, partition, 1)
	})
}

// The founder's cells recover first, and then hear of the others' leaps. They used to take
// those for bids, and stand back for so long that a neighbour took their lanes.
func TestANewClustersLanesStartAtHome(t *testing.T) {
	t.Parallel()
	playUnfounded(t, 30, func(w *world) {
		w.mustFound(w.gateway(usWest))
		w.await(recoveryTime, w.unsettled)
		w.expect(w.coverage[takeover] == w.regions*w.shards, "the lanes were taken %d times", w.coverage[takeover])
	})
}

// The other nodes have run since the roll call, and so know that nothing has been served.
func TestARepeatedOrderFinishesAfterTheFounderHasLostItsDisk(t *testing.T) {
	t.Parallel()
	playUnfounded(t, scriptSeeds, func(w *world) {
		w.interruptFounding()
		w.wipe(w.nodes()[0])
		w.endFaults()
		w.run(3 * second)
		w.expect(w.mustFound(w.gateway(usEast)).fresh, "the order did nothing")
		w.expectNext(usWest, w.homed(usWest, "user"), 0)
	})
}

// Stand-ins that have the founding from a node that never saw it finished know nothing of the kind.
func TestAnUnfinishedLaggardLetsNoOrderStartAUsedShard(t *testing.T) {
	t.Parallel()
	playUnfounded(t, scriptSeeds, func(w *world) {
		founder, laggard, partition := w.nodes()[0], w.nodesIn(euNorth)[2], w.homed(usWest, "user")
		w.interruptFounding()
		m := w.unattendedMounts()
		m.swap(laggard)
		w.endFaults()
		w.run(second)
		w.mustFound(founder)
		w.expectNext(usWest, partition, 0)
		w.loseFoundingNotes()
		m.swap(w.nodes()...)()
		w.run(5 * second)
		w.outcome(w.found(founder))
		w.run(3 * second)
		w.expectRefusals(partition)
		m.swap(w.nodes()...)()
		w.expectNext(usWest, partition, 1)
	})
}

// The founder's folder from amid the founding comes back, as one beneath a mount point does, beside stand-ins or others like it.
func TestAFolderFromAmidTheFoundingLetsNoOrderStartAUsedShard(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		stale int // nodes with such a folder
		// The founder's machine is the one that finished the founding, a new one, or the one that began it.
		finishedOn, returnsOn uint64
	}{
		"the founder's": {1, 0, 0}, "all": {12, 0, 0}, "on a new machine": {1, 0, 1}, "on its first machine": {1, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playUnfounded(t, 2, func(w *world) {
				founder, partition := w.nodes()[0], w.homed(usWest, "user")
				w.interruptFounding()
				m := w.unattendedMounts()
				for _, p := range w.nodes()[:c.stale] {
					m.other[p] = p.folder.copy()
				}
				if founder.machine = c.finishedOn; c.finishedOn != 0 {
					w.wipe(founder)
				}
				w.endFaults()
				w.run(3 * second)
				w.mustFound(founder)
				w.expectNext(usWest, partition, 0)
				restart := all(w.reboot(w.nodes()...), m.swap(w.nodes()...))
				for _, p := range w.nodes() {
					p.machine = c.returnsOn
				}
				restart()
				for range 3 {
					w.run(3 * second)
					w.outcome(w.found(founder))
				}
				w.run(3 * second)
				w.expectRefusals(partition)
				restart = m.swap(w.nodes()...)
				for _, p := range w.nodes() {
					p.machine = 0
				}
				founder.machine = c.finishedOn
				restart()
				w.expectNext(usWest, partition, 1)
			})
		})
	}
}

// loseFoundingNotes leaves the nodes with only their folders' word.
func (w *world) loseFoundingNotes() {
	for _, p := range w.nodes() {
		clear(p.foundings)
	}
}

// interruptFounding kills the founder once every node has the founding, before any shard has begun.
func (w *world) interruptFounding() {
	founder := w.nodes()[0]
	w.found(founder)
	w.until("every node's joining", func() bool {
		return !slices.ContainsFunc(w.nodes(), func(p *process) bool { return p.folder.founding.ID == 0 })
	})
	w.kill(founder)
}

// A repeated order starts every shard that has no data. So none may have had a write by then.
func TestNoWriteIsTakenUntilTheFoundingIsFinished(t *testing.T) {
	t.Parallel()
	playUnfounded(t, scriptSeeds, func(w *world) {
		founder := w.nodes()[0]
		w.found(founder)
		w.until("a shard's beginning", func() bool { return w.coverage["the cell has recovered"] >= w.shards*w.regions })
		w.kill(founder)()
		w.run(10 * second)
		w.expect(founder.folder.founding.Unfinished, "the crash came too late")
		for region := range topology.Region(w.regions) {
			r := w.wait(w.write(w.gateway(region), w.homed(region, "user")))
			w.expect(r.Outcome == history.Refused, "a write ended as %+v", r.Op)
		}
		w.mustFound(w.gateway(usEast))
		w.expectNext(usWest, w.homed(usWest, "user"), 0)
	})
}

// A node that restarts can no longer say that it has lost nothing. Here that is a whole region, and one in each other.
func TestARepeatedOrderFinishesAfterALostDiskAndARestart(t *testing.T) {
	t.Parallel()
	playUnfounded(t, scriptSeeds, func(w *world) {
		w.interruptFounding()
		w.wipe(w.nodes()[0])
		w.kill(slices.Concat(w.nodesIn(euWest), w.nodesIn(usEast)[:1], w.nodesIn(euNorth)[:1])...)
		w.endFaults()
		w.run(3 * second)
		w.expect(w.mustFound(w.gateway(usEast)).fresh, "the order did nothing")
		w.expectNext(usWest, w.homed(usWest, "user"), 0)
	})
}

// Only the nodes that later lack their folders have heard that the founding is finished.
func TestNodesThatMissedTheFoundingsEndLetNoOrderStartAUsedShard(t *testing.T) {
	t.Parallel()
	for informedInEast := range 4 {
		playUnfounded(t, 1, func(w *world) {
			founder, partition, m := w.nodes()[0], w.homed(usWest, "user"), w.unattendedMounts()
			informed := slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast)[:informedInEast])
			w.interruptFounding()
			for _, p := range others(w.nodes(), informed...) {
				p.ignores = func(e host.Event) bool {
					message := reflect.ValueOf(e).FieldByName("message").Elem()
					return message.IsValid() && message.Type() == reflect.TypeFor[*founding.Answer]()
				}
			}
			w.endFaults()
			w.run(second)
			w.mustFound(founder)
			w.run(3 * second)
			holders := slices.Concat(w.in(usWest), w.nodesIn(usEast)[:2])
			heal := w.cut(holders, bothWays, others(w.nodes(), holders...))
			w.expectNext(usWest, partition, 0)
			w.loseFoundingNotes()
			all(m.swap(informed...), heal)()
			w.run(5 * second)
			w.expect(founder.folder.founding.Unfinished == (informedInEast < 2), "the founder has misjudged the founding")
			w.outcome(w.found(founder))
			for _, p := range w.nodes() {
				p.ignores = nil
			}
			w.expectNoFewer(partition)
			m.swap(informed...)()
			w.expectNext(usWest, partition, 1)
		})
	}
}

// Its answer is cut off, so the gateway sends it on, to nodes that have meanwhile started without their volumes.
func TestOneOrderFoundsOnce(t *testing.T) {
	t.Parallel()
	for _, informed := range []bool{true, false} {
		playUnfounded(t, scriptSeeds, func(w *world) {
			via, founder, partition := w.gateway(usEast), w.nodes()[0], w.homed(usWest, "user")
			o := w.found(via)
			w.until("an id", func() bool {
				return founder.folder.founding.ID != 0 && (!informed || via.life.host.Founding().ID() != 0)
			})
			heal := w.cut([]*process{via}, inward, w.nodes())
			w.until("the founding's end", func() bool { return !founder.folder.founding.Unfinished })
			w.expectNext(usWest, partition, 0)
			remount := w.unmount(w.nodes()...)
			w.expect(!o.over(), "the order ended too soon")
			heal()
			err := w.outcome(o).err
			w.expect(w.foundingOf(w.nodes()...) == 0, "the cluster was founded again")
			w.expect(err != nil && strings.Contains(err.Error(), "empty folder"), "the order ended with %v", err)
			remount(w.nodes()...)
			w.expectNext(usWest, partition, 1)
		})
	}
}

// The last region has helped the others to recover, and has yet to itself. So it looks as if it had lost its disks.
func TestAFoundingOutlivesAPowerCutBeforeItsLastRegionHasRecovered(t *testing.T) {
	t.Parallel()
	playUnfounded(t, scriptSeeds, func(w *world) {
		for _, p := range w.nodesIn(euNorth) {
			p.ignores = func(e host.Event) bool { return strings.Contains(render(reflect.ValueOf(e)), "lane.Report{") }
		}
		w.found(w.nodes()[0])
		w.run(5 * second)
		w.expect(w.coverage["the cell has recovered"] == w.shards*(w.regions-1), "%d cells have recovered", w.coverage["the cell has recovered"])
		for _, p := range w.nodes() {
			p.ignores = nil
		}
		w.reboot(w.processes...)()
		w.run(second)
		w.mustFound(w.gateway(usEast))
		w.expectNext(euNorth, w.homed(euNorth, "user"), 0)
	})
}

// The processes are killed at some moment after the first region's recovery, which the second may not have heard of.
func TestARepeatedFoundingOfTwoRegionsNeedsNoVouch(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions = 2
	for seed := range uint64(8) {
		w := newWorld(newRandom(seed), l, flaggedTrace())
		w.unattended = true
		if err := w.attempt(func() {
			w.run(100 * millisecond)
			w.found(w.nodes()[0])
			w.until("the first recovery", func() bool { return w.coverage["the cell has recovered"] > 0 })
			w.run(time.Duration(seed) * 50 * millisecond)
			heal := w.apart(regions(usWest), bothWays, usEast)
			w.run(second)
			all(w.kill(w.nodes()...), heal)()
			w.run(second)
			w.mustFound(w.nodes()[0])
			w.expectNext(usEast, w.homed(usEast, "user"), 0)
			w.conclude()
		}); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// Every disk is lost before the first write, so the operator founds the cluster again.
func TestTheOperatorEmptiesTheFoldersOfAnEarlierFounding(t *testing.T) {
	t.Parallel()
	playUnfounded(t, 1, func(w *world) {
		w.unattended = false
		w.until("a founding", func() bool { return w.nodesIn(usEast)[0].folder.founding.ID != 0 })
		w.run(200 * millisecond)
		remount := w.unmount(w.nodes()...)
		w.await(recoveryTime, w.unsettled)
		remount(w.nodesIn(usEast)...)
		w.run(second)
		w.expectSeen("operator: empty an earlier founding's folder")
	})
}
