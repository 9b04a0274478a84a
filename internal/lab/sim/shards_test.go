package sim

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/lab/slow"
)

func eachSeed(t *testing.T, seeds uint64, try func(seed uint64) error) {
	t.Helper()
	first, last := flaggedSeeds(t, seeds)
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed <= last; seed++ {
		runs.Go(func() error {
			if err := try(seed); err != nil {
				t.Errorf("seed %d: %v", seed, err)
			} else {
				t.Logf("seed %d passed", seed)
			}
			return nil
		})
	}
	_ = runs.Wait()
}

func TestShardsSplitUnderFaults(t *testing.T) {
	slow.SkipIfShort(t)
	eachSeed(t, 4, func(seed uint64) error { return run(seed, drawSplitting, flaggedTrace()).Err })
}

func TestSendsAndFeedsOutliveASplit(t *testing.T) {
	slow.SkipIfShort(t)
	eachSeed(t, 3, func(seed uint64) error {
		random := newRandom(seed)
		l := randomLayout(random)
		l.regions = min(l.regions, 3)
		script := drawSplitting(random, &l)
		l.keptSegments, l.limits.IndexBytes, l.limits.BatchBytes = 1<<20, 1<<30, 1<<20 // as in TestEventsUnderFaults
		w := newWorld(random, l, flaggedTrace())
		return w.attempt(func() {
			w.await(recoveryTime, w.unsettled)
			b := w.openBazaar(pick(random, 100*millisecond, 500*millisecond))
			b.createFeed()
			script(w)
			b.close()
			w.conclude()
		})
	})
}

func splittingLayout() layout {
	l := referenceLayout()
	l.splits = 1
	return l
}

// movingUser returns a partition with a first home, whose slot goes to a new shard.
func (w *world) movingUser(home topology.Region, to topology.Shard) string {
	for i := 0; ; i++ {
		if name := w.homed(home, fmt.Sprint("user", i)); w.cluster.SlotsOf(to).Has(partition.Slot([]byte(name))) {
			return name
		}
	}
}

// makeAllRoom restarts every process, and waits until all is calm.
func (w *world) makeAllRoom() {
	for _, p := range w.processes {
		p.restartWithRoom(w.splits)
	}
	w.await(recoveryTime, w.unsettled)
	w.run(10 * second)
}

// longestOutage returns the longest span in which every request of one kind that was made has failed.
func (p *prober) longestOutage() (longest time.Duration) {
	last := map[history.Kind]time.Duration{}
	for _, r := range p.requests {
		if longest = max(longest, r.Start-cmp.Or(last[r.Kind], r.Start)); r.Outcome == history.OK {
			last[r.Kind] = r.Start
		}
	}
	return longest
}

func TestASplitRefusesNoRangeForASecond(t *testing.T) {
	t.Parallel()
	l := splittingLayout()
	l.shards = 4 // so that each region has a mover
	playOn(t, l, 1, func(w *world) {
		w.makeAllRoom()
		var probers []*prober
		for child := topology.Shard(4); child < 8; child++ {
			for _, home := range []topology.Region{usWest, euNorth} {
				probers = append(probers, w.probe(w.gateway(home), w.movingUser(home, child), false))
			}
		}
		w.double()
		w.await(recoveryTime, w.unsplit)
		w.stop(probers...)
		for i, p := range probers {
			t.Logf("prober %d went unanswered for %v", i, p.longestOutage())
			w.expect(p.longestOutage() > timing.Beacon && p.longestOutage() < second, "a range was refused for %v", p.longestOutage())
		}
		w.await(recoveryTime, w.unswept)
	})
}

// The cut-off region hears of neither the close nor the new map, and must stop reading by itself.
func TestARegionThatMissesASplitServesNoOldRead(t *testing.T) {
	t.Parallel()
	playOn(t, splittingLayout(), 1, func(w *world) {
		w.makeAllRoom()
		user := w.movingUser(usWest, 1)
		w.insist(euNorth, call.Drain, euNorth)
		w.run(5 * second)
		near, far := w.probe(w.gateway(usWest), user, false), w.probe(w.gateway(euNorth), user, false)
		w.double()
		w.runUntil(recoveryTime, func() bool { return w.coverage["closing the slots that go to a new shard"] > 0 })
		heal := w.isolate(euNorth, bothWays)
		w.run(3 * second)
		heal()
		w.stop(near, far)
		var refused bool
		var reopenedAt time.Duration
		for _, r := range near.requests {
			if refused = refused || r.Detail == split.Moving; refused && r.Kind == history.Write && r.Outcome == history.OK {
				reopenedAt = cmp.Or(reopenedAt, r.End)
			}
		}
		w.expect(reopenedAt != 0, "the new shard took no write")
		for _, r := range far.requests {
			for _, earlier := range near.requests {
				missed := r.Kind == history.Read && r.Outcome == history.OK && earlier.Outcome == history.OK && r.Position < earlier.Position
				w.expect(!missed || earlier.End < reopenedAt || earlier.End > r.Start, "%+v misses the new shard's %+v", r.Op, earlier.Op)
			}
		}
		w.insist(euNorth, call.Undrain, euNorth)
		w.await(recoveryTime, w.unsplit)
	})
}

func TestRegionsChangeAfterASplitButAreNotAddedDuringOne(t *testing.T) {
	t.Parallel()
	l := growingLayout()
	l.splits = 1
	playOn(t, l, 1, func(w *world) {
		user := w.movingUser(usWest, 1)
		w.must(w.write(w.gateway(usWest), user))
		for _, p := range w.processes {
			p.file = nil
		}
		w.makeAllRoom()
		w.double()
		w.runUntil(recoveryTime, func() bool { return w.coverage["a new shard is copying"] > 0 })
		outcome := w.nodes()[0].give(adding(euNorth))
		w.run(100 * millisecond)
		w.expect(errors.As(*outcome, new(directory.Refusal)), "adding a region gave %v", *outcome)
		w.expect(w.nodes()[0].life.host.Directory().CheckSplit(2) != nil, "a second split may overlap the first")
		w.await(recoveryTime, w.unsplit)
		w.carryOut(adding(euNorth))
		w.run(10 * second)
		w.pin(user, euNorth)
		w.must(w.write(w.gateway(euNorth), user))
		w.carryOut(removing(usWest))
		w.expect(w.must(w.write(w.gateway(usEast), user)).Position == 3, "writes were lost")
	})
}

func TestASplitOutlivesTheRegionOfItsMover(t *testing.T) {
	t.Parallel()
	for _, step := range splitSteps[1:] {
		playOn(t, splittingLayout(), 1, func(w *world) {
			user := w.movingUser(usWest, 1)
			w.must(w.write(w.gateway(usWest), user))
			w.makeAllRoom()
			w.double()
			w.runUntil(recoveryTime, func() bool { return w.coverage[step] > 0 })
			w.run(50 * millisecond)
			w.wipe(w.nodesIn(usWest)...)
			w.carryOut(removing(usWest))
			w.await(recoveryTime, w.unsplit)
			w.expect(w.must(w.write(w.gateway(usEast), user)).Position == 2, "a write was lost once %s", step)
		})
	}
}

func TestNewShardsStartWithoutARegionThatIsDeclaredLost(t *testing.T) {
	t.Parallel()
	playOn(t, splittingLayout(), 1, func(w *world) {
		user := w.movingUser(euNorth, 1)
		w.makeAllRoom()
		w.wipe(w.nodesIn(euNorth)...)
		w.double()
		w.run(10 * second)
		w.expect(w.shards == 2 && w.coverage["a new shard is copying"] == 0, "there is no order, or the new shard has not waited")
		w.must(w.write(w.gateway(usWest), user))
		for _, region := range []topology.Region{usWest, usEast, euWest} {
			w.insist(region, call.DeclareLost, euNorth)
		}
		w.carryOut(removing(euNorth))
		w.await(recoveryTime, w.unsplit)
		for _, c := range w.nodes()[0].cells() {
			w.expect(c.Lanes().RolledBack() == 0, "shard %d would refuse older tokens", c.Shard())
		}
	})
}

// holdersOf returns the nodes that have a replica of a shard.
func (w *world) holdersOf(shard topology.Shard) []*process {
	return slices.DeleteFunc(slices.Clone(w.nodes()), func(p *process) bool {
		return !slices.ContainsFunc(p.cells(), func(c *cell.Cell) bool { return c.Shard() == shard && !c.Group().Retired() })
	})
}

// awaitBackup is a backup that has yet to copy the new shard.
func (w *world) awaitBackup() (release func()) {
	return w.repeatedly(func() {
		for _, p := range w.nodes() {
			for _, c := range slices.DeleteFunc(slices.Clone(p.cells()), func(c *cell.Cell) bool { return int(c.Shard()) >= w.cluster.Shards }) {
				c.Stream().Receive(p.node.ID, &stream.Hold{Reader: "backup", For: second, Complete: 1})
			}
		}
	})
}

// holdSplit begins one that waits for a backup. It returns once the two shards have no node in common.
func (w *world) holdSplit() (release func()) {
	release = w.awaitBackup()
	w.double()
	w.await(5*recoveryTime, func() string {
		if w.coverage["a new shard is catching up"] == 0 || len(others(w.holdersOf(0), w.holdersOf(1)...)) < len(w.holdersOf(0)) {
			return "the shards have not parted"
		}
		return ""
	})
	w.run(5 * second)
	return release
}

// One of the two shards loses every replica, and an operator starts it empty. What the other has whole must stay.
func TestASplitKeepsWhatOneShardHasWhenTheOtherIsGivenUp(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lost   topology.Shard
		after  string
		writes int
	}{
		"the child as it catches up":      {1, "a new shard is catching up", 1},
		"the child as it begins to serve": {1, "a new shard is serving", 1},
		"the child afterwards":            {1, "a new shard is done", 0},
		"the parent before it closes":     {0, "a new shard is catching up", 0},
		"the parent before it deletes":    {0, "a new shard is serving", 1},
		"the parent afterwards":           {0, "a new shard is done", 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOn(t, partingLayout(), 1, func(w *world) {
				user := w.movingUser(usWest, 1)
				w.must(w.write(w.gateway(usWest), user))
				w.makeAllRoom()
				release := w.holdSplit()
				if w.coverage[c.after] == 0 {
					release()
				}
				w.until(c.after, func() bool { return w.coverage[c.after] > 0 })
				w.run(second)
				w.unattended, w.watch.stopped = true, true
				w.wipeData(w.holdersOf(c.lost)...)()
				stop := w.repeatedly(func() { // as a process with an old slot map would
					stale := w.callFor(&request{Op: history.Op{Kind: history.Read, Level: history.Session, Partition: user}})
					stale.Target, stale.Done = topology.Shard(0).Target(), func(*call.Call) {
						w.expect(stale.Outcome != call.Answered || w.coverage["a new shard is serving"] == 0, "the parent serves what it has given away")
					}
					l := w.gateway(usWest).life
					l.do(func() { l.deliver(l.host.Prepare(stale)) })
				})
				w.receipts, w.history.Ops = nil, nil
				w.run(8 * second)
				w.insist(usWest, call.StartEmpty, 0)
				release()
				w.await(recoveryTime, w.unsplit)
				w.expectNext(usEast, user, c.writes)
				w.await(recoveryTime, w.unswept)
				stop()
				w.receipts, w.history.Ops = nil, nil
			})
		})
	}
}

func (w *world) leaderOfShard(shard topology.Shard, region topology.Region) *process {
	nodes := w.nodesIn(region)
	return nodes[slices.IndexFunc(nodes, func(p *process) bool {
		return slices.ContainsFunc(p.cells(), func(c *cell.Cell) bool { return c.Shard() == shard && c.Announcement() != nil })
	})]
}

// The next mover used to wait for the whole staleness bound again.
func TestAMoverThatDiesInTheSwitchAddsOnlyItsFailover(t *testing.T) {
	t.Parallel()
	for _, at := range []time.Duration{200 * millisecond, 800 * millisecond, 1200 * millisecond, 1400 * millisecond} {
		playOn(t, splittingLayout(), 1, func(w *world) {
			w.makeAllRoom()
			p := w.probe(w.gateway(usWest), w.movingUser(usWest, 1), false)
			w.double()
			w.runUntil(recoveryTime, func() bool { return w.coverage["closing the slots that go to a new shard"] > 0 })
			w.run(at)
			w.kill(w.leaderOfShard(0, usWest))
			w.run(5 * second)
			w.stop(p)
			t.Logf("after a death at %v, the range was refused for %v", at, p.longestOutage())
			w.expect(p.longestOutage() < 2*second, "after a death at %v, a range was refused for %v", at, p.longestOutage())
			w.await(recoveryTime, w.unsplit)
		})
	}
}

func TestDisksFromBeforeASplitServeNoOldData(t *testing.T) {
	t.Parallel()
	for _, regions := range []int{1, 3} {
		playOn(t, splittingLayout(), 2, func(w *world) {
			user := w.movingUser(usWest, 1)
			w.must(w.write(w.gateway(usWest), user))
			w.run(second)
			restore := w.backUp()
			w.makeAllRoom()
			w.double()
			w.await(recoveryTime, w.unsplit)
			w.must(w.write(w.gateway(usWest), user))
			w.run(3 * second)
			restore(w.nodes()[:regions*w.nodesPerRegion]...)()
			w.gateway(usWest).restartWithRoom(0)
			stop := w.repeatedly(func() { w.read(pick(w.random, w.processes...), user, history.Session) })
			w.expectNext(usWest, user, 2)
			w.await(recoveryTime, w.unsplit)
			w.await(recoveryTime, w.unswept)
			stop()
		})
	}
}

// The other regions' new cells ignore the mover's until they have started, so one of them has to be told to.
func TestANewShardStartsThoughItsMoversRegionWasDeclaredLost(t *testing.T) {
	t.Parallel()
	playOn(t, splittingLayout(), 1, func(w *world) {
		w.makeAllRoom()
		w.double()
		w.until("the new replicas", func() bool { return len(w.holdersOf(1)) == len(w.nodes()) })
		heal := w.isolate(euNorth, bothWays)
		w.run(3 * second)
		w.order(euNorth, call.DeclareLost, usWest)
		w.run(second)
		w.expectSeen("an operator has declared a region lost")
		heal()
		w.await(recoveryTime, w.unsplit)
	})
}

// stockChild gives a new shard so much to copy that it takes many steps.
func (w *world) stockChild(to topology.Shard, users int) {
	for i := 0; users > 0; i++ {
		if name := w.homed(usWest, fmt.Sprint("stocked", i)); w.cluster.SlotsOf(to).Has(partition.Slot([]byte(name))) {
			w.must(w.send(w.gateway(usWest), &request{Op: history.Op{Kind: history.Write, Partition: name, ID: w.nextWrite()}, ballast: 8 << 10}))
			users--
		}
	}
}

func copyingLayout() layout {
	l := splittingLayout()
	l.limits.RelayBytes = 256 << 10 // for the smallest steps
	return l
}

func TestACopyTakesManyStepsInEachRoundTrip(t *testing.T) {
	t.Parallel()
	playOn(t, copyingLayout(), 1, func(w *world) {
		const users = 200 // each of which takes a step
		w.stockChild(1, users)
		w.makeAllRoom()
		w.double()
		w.until("the copy", func() bool { return w.coverage["a new shard is copying"] > 0 })
		began := w.now
		w.until("its end", func() bool { return reached(w.nodesIn(usWest), split.Following) })
		w.expect(w.now-began < users/8*w.cluster.RTT[usWest][usEast], "the copy took %v", w.now-began)
		w.await(recoveryTime, w.unsplit)
	})
}

func TestAPartOfACopyStartsAgainOnlyIfItsNodeDies(t *testing.T) {
	t.Parallel()
	for _, dies := range []bool{false, true} {
		playOn(t, copyingLayout(), 1, func(w *world) {
			w.stockChild(1, 400)
			w.makeAllRoom()
			w.double()
			w.until("the copy", func() bool { return reached(w.nodesIn(usWest), split.Copying) })
			mover := w.leaderOfShard(0, usWest)
			if dies {
				defer w.kill(mover)()
			} else {
				mover.life.deliver(host.Exclusive(mover.cells()[0].Group().Resign))
			}
			w.until("the next mover", func() bool {
				return slices.ContainsFunc(others(w.nodesIn(usWest), mover), func(p *process) bool { return p.cells()[0].Announcement() != nil })
			})
			w.expect(w.coverage["a new shard is catching up"] == 0, "the copy has ended too soon")
			w.await(recoveryTime, w.unsplit)
			w.expect(w.coverage["a new shard is starting again"] > 0 == dies, "the copy started again %d times", w.coverage["a new shard is starting again"])
		})
	}
}

func TestACopyGoesOnFromItsWholeSlotsWhileTheyAreWritten(t *testing.T) {
	t.Parallel()
	playOn(t, copyingLayout(), 3, func(w *world) {
		w.stockChild(1, 400)
		w.makeAllRoom()
		var writers []*prober
		for i := 0; len(writers) < 16; i++ {
			if name := w.homed(w.anyRegion(), fmt.Sprint("writer", i)); w.cluster.SlotsOf(1).Has(partition.Slot([]byte(name))) {
				writers = append(writers, w.probe(w.gateway(euWest), name, true))
			}
		}
		var whole topology.Slot
		watch := func() {
			for _, c := range w.nodesIn(euNorth)[0].cells() {
				if a := c.Relay().Splits.Own().Arrival; c.Shard() == 1 {
					w.expect(a.Whole >= whole, "the child has gone back from %d whole slots to %d", whole, a.Whole)
					whole = a.Whole
				}
			}
		}
		w.double()
		w.until("a third of the copy", func() bool {
			watch()
			return whole > topology.Slots/6
		})
		defer w.kill(w.leaderOfShard(0, usWest))()
		w.expect(w.coverage["a new shard is catching up"] == 0, "the copy has ended too soon")
		w.until("the rest", func() bool {
			watch()
			return reached(w.nodesIn(euNorth), split.Following)
		})
		for _, p := range writers {
			w.stop(p)
		}
		w.await(5*recoveryTime, w.unsplit) // whose smallest steps void a few of their ids each
	})
}

func TestOnlyAFewShardsAreCopiedAtOnce(t *testing.T) {
	t.Parallel()
	l := splittingLayout()
	l.shards = 7
	playOn(t, l, 1, func(w *world) {
		w.makeAllRoom()
		release := w.awaitBackup()
		w.double()
		w.run(20 * second)
		w.expect(w.coverage["a new shard is copying"] == 4, "%d copies have begun", w.coverage["a new shard is copying"])
		release()
		w.await(recoveryTime, w.unsplit)
	})
}

// The lanes close one after another. So a courier that no longer looks for a user's earlier sends may yet hear of a later one.
func TestNoSendOvertakesOneWhoseSlotIsClosing(t *testing.T) {
	t.Parallel()
	playOn(t, splittingLayout(), 1, func(w *world) {
		w.makeAllRoom()
		sent, stop := map[string]int{}, false
		for home := range topology.Region(w.regions) {
			key := "{" + w.movingUser(home, 1) + "}"
			var send func()
			send = func() {
				c := callOf(call.Write, key, []string{"HS.SEND", "INCR", "{bank}" + key})
				c.Program.Mode, c.Done = command.Atomic, func(c *call.Call) {
					if w.expect(c.Outcome != call.Unknown, "a send may have been made"); !c.Failed() {
						sent["{bank}"+key]++
					}
				}
				if l := w.gateway(home).life; !stop {
					l.do(func() { l.deliver(l.host.Prepare(c)) })
					w.after(5*millisecond, send)
				}
			}
			send()
		}
		w.double()
		w.until("the switch", func() bool { return w.coverage["a new shard is serving"] > 0 })
		stop = true
		w.await(recoveryTime, w.unsplit)
		w.run(5 * second)
		for _, key := range slices.Sorted(maps.Keys(sent)) {
			got, err := w.askAny(call.StrongRead, key, "GET", key)
			w.expect(err == nil && string(got.Bytes) == fmt.Sprint(sent[key]), "of %d sends, %s has had %s (%v)", sent[key], key, got.Bytes, err)
		}
	})
}
