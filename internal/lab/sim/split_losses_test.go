package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/lab/slow"
)

// These scripts combine splits with orders that give up data.

// expectSessionsEndAt checks that a key refuses the sessions that began before a date, and no others.
func (w *world) expectSessionsEndAt(date lane.Date, key string) {
	for _, kind := range []call.Kind{call.Read, call.StrongRead, call.Write} {
		for _, begun := range []lane.Date{date - 1, date} {
			c := callOf(kind, key, []string{"EXISTS", key})
			c.Session.Begun = begun
			w.callAll(w.gateway(usEast), c)
			w.expect(c.Outcome == call.Answered && strings.Contains(string(c.Reply), "BADTOKEN") == (begun < date),
				"a session that began %d ms after the loss got %q for %s", begun-date, c.Reply, key)
		}
	}
}

func TestNewShardsRefuseSessionsFromBeforeTheirParentsLoss(t *testing.T) {
	t.Parallel()
	l := splittingLayout()
	l.regions, l.splits = 3, 2
	playOn(t, l, 1, func(w *world) {
		w.startAgainWithout(w.movingUser(usWest, 3))
		lost := w.leader(usWest).cells()[0].Lanes().RolledBack()
		w.double()
		w.await(recoveryTime, w.unsplit)
		for range 2 {
			w.await(recoveryTime, w.unsettled)
			w.run(2 * second)
			for shard := range topology.Shard(4) {
				w.expectSessionsEndAt(lost, w.userIn(usWest, shard))
			}
			w.kill(w.nodes()...)()
		}
	})
}

// startEmpty gives that order to one shard.
func (w *world) startEmpty(shard topology.Shard) {
	w.until("the shard's start", func() bool {
		order := &call.Call{Request: call.Request{Kind: call.StartEmpty, Slot: w.cluster.SlotsOf(shard).First, Target: shard.Target()}}
		w.callAll(w.gateway(usWest), order)
		return order.Is(call.Begun)
	})
}

// Shards 3 and 5 are children of 1, and 7 is one of 3. Both 5 and 7 have one of the feed's streams.
func TestShardsThatAreGivenUpAfterSplitsServeAndFeedAgain(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it simulates 48 nodes")
	}
	const streams = 4
	l := splittingLayout()
	l.regions, l.nodesPerRegion, l.shards, l.splits = 2, 24, 2, 2
	for _, lost := range [][]topology.Shard{{7}, {1, 3, 5}, {1, 3, 7}} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			t.Parallel()
			playOn(t, l, 1, func(w *world) {
				w.feedOrder("CREATE", "carts", "MATCH", "*", "STREAMS", fmt.Sprint(streams))
				w.double()
				w.await(3*recoveryTime, w.unsplit)
				w.await(5*recoveryTime, func() string {
					var holders []*process
					for shard := range topology.Shard(w.shards) {
						holders = append(holders, w.holdersOf(shard)...)
					}
					if len(holders) != len(w.nodes()) || len(others(w.nodes(), holders...)) > 0 {
						return "the shards have not parted"
					}
					return ""
				})
				w.run(5 * second)
				w.unattended, w.watch.stopped = true, true
				for _, shard := range lost {
					w.wipeData(w.holdersOf(shard)...)()
				}
				w.run(8 * second)
				for _, shard := range lost {
					w.startEmpty(shard)
					w.run(3 * second)
				}
				for _, shard := range lost {
					key := "{" + w.userIn(usWest, shard) + "}:note"
					w.await(recoveryTime, func() string {
						if _, err := w.askAny(call.Write, key, "INCR", key); err != nil { // the first may be in the feed's gap
							return err.Error()
						}
						for number := range streams {
							stream := fmt.Sprintf("feed:{carts:%d}", number)
							if entries, _ := w.askAny(call.StrongRead, stream, "XRANGE", stream, "-", "+"); strings.Contains(string(entries.Bytes), key) {
								return ""
							}
						}
						return fmt.Sprint("the feed lacks a change in shard ", shard)
					})
				}
			})
		})
	}
}

func TestAChildThatIsStartedTwiceKeepsItsSecondHistory(t *testing.T) {
	t.Parallel()
	for _, dated := range []uint64{0, 2} {
		playSeed(t, threeSplittingRegions(), dated, (*world).startAChildTwice)
	}
}

// The notes go with the folders, so only a date could rank the two histories.
func TestAChildThatIsStartedTwiceWithoutADateKeepsItsSecondHistory(t *testing.T) {
	t.Parallel()
	w := newWorld(newRandom(1), threeSplittingRegions(), flaggedTrace())
	w.undated = true
	w.playBug(t, "splits-after-a-loss", "waits for an operator, as its final entries conflict", (*world).startAChildTwice)
}

func threeSplittingRegions() layout {
	l := splittingLayout()
	l.regions = 3
	return l
}

// The parent no longer knows that it has started the child before, and the operator's order does not reach that first.
func (w *world) startAChildTwice() {
	user, old := w.movingUser(usWest, 1), []*process{}
	w.makeAllRoom()
	release := w.awaitBackup()
	w.double()
	w.until("the first copy", func() bool { return w.coverage["a new shard is catching up"] > 0 })
	for range 2 {
		w.reboot(w.nodes()...)()
		w.run(8 * second)
	}
	release()
	m := w.unattendedMounts()
	w.watch.stopped, w.watch.rivalry = true, true
	m.swap(w.nodes()...)
	w.reboot(w.nodes()...)
	for _, p := range w.nodes() {
		p.folder.founding, p.folder.directory = m.other[p].founding, m.other[p].directory
	}
	w.endFaults()
	w.startEmpty(0)
	w.await(recoveryTime, w.unsplit)
	w.expectNext(usWest, user, 0)
	m.settle()
	for region := range topology.Region(w.regions) {
		old = append(old, pick(w.random, w.nodesIn(region)...))
	}
	all(w.reboot(w.nodes()...), m.swap(old...))()
	m.settle()
	w.expectNext(usWest, user, 1)
	for _, p := range w.nodes() {
		w.expect(len(p.givenUp()) > 0 == slices.Contains(old, p), "%s has set aside %v", p.node.Name, p.givenUp())
		w.expect(!slices.ContainsFunc(p.cells(), func(c *cell.Cell) bool { return c.Shard() == 1 && c.Lanes().RolledBack() != 0 }), "the start counts as a loss")
	}
}

// outliveTheParent has that lose its data at some point of a split, and offers it a write before it hears from the child again.
func (w *world) outliveTheParent(at split.Stage, childStopsAtOnce bool) {
	user := w.movingUser(usWest, 1)
	w.startAgainWithout(user) // so the next history may have lower epochs
	for region := range topology.Region(w.regions) {
		for range 20 {
			w.must(w.write(w.gateway(region), w.movingUser(region, 1)))
		}
	}
	w.makeAllRoom()
	release := w.holdSplit()
	if at > split.Following {
		release()
	}
	parents, children := w.holdersOf(0), w.holdersOf(1)
	w.until(at.String(), func() bool { return reached(children, at) })
	w.wipeData(parents...)()
	if release(); childStopsAtOnce {
		for _, p := range parents {
			p.folder.directory = children[0].folder.directory
		}
		w.kill(parents...)()
	} else {
		w.run(8 * second)
	}
	childBack := w.kill(children...)
	w.receipts, w.history.Ops = nil, nil
	w.startEmpty(0)
	w.run(3 * second)
	writes := 0
	if r := w.wait(w.write(w.gateway(usWest), user)); r.Outcome == history.OK {
		writes = 1
	} else if at >= split.Filled {
		writes = 21 // which the child has
	}
	childBack()
	w.await(recoveryTime, w.unsplit)
	w.expectNext(usWest, user, writes)
	w.receipts, w.history.Ops = nil, nil // as the record lacks the first writes
}

// No process that runs has heard that the child was filled.
func TestAParentThatHasLostDataWaitsForItsChild(t *testing.T) {
	t.Parallel()
	for _, at := range []split.Stage{split.Filled, split.Open} {
		t.Run(at.String(), func(t *testing.T) {
			playOn(t, partingLayout(), 1, func(w *world) {
				user := w.movingUser(usWest, 1)
				for range 5 {
					w.must(w.write(w.gateway(usWest), user))
				}
				w.makeAllRoom()
				release := w.holdSplit()
				parents, children := w.holdersOf(0), w.holdersOf(1)
				early := parents[0].folder.directory
				release()
				w.until(at.String(), func() bool { return reached(children, at) })
				w.unattended, w.watch.stopped, w.receipts, w.history.Ops = true, true, nil, nil
				othersBack, parentsBack := w.kill(others(w.processes, parents...)...), w.wipeData(parents...)
				for _, p := range parents {
					p.folder.directory = early
				}
				parentsBack()
				w.gateway(usWest).start()
				w.run(8 * second)
				w.startEmpty(0)
				stays := user
				for i := 0; w.cluster.SlotsOf(1).Has(partition.Slot([]byte(stays))); i++ {
					stays = w.homed(usWest, fmt.Sprint("stays", i))
				}
				w.expectNext(usWest, stays, 0)
				w.run(3 * second)
				w.expect(w.wait(w.write(w.gateway(usWest), user)).Outcome != history.OK, "the parent took a write that its child lacks")
				w.gateway(usWest).crash()
				othersBack()
				w.await(recoveryTime, w.unsplit)
				w.expectNext(usWest, user, 5)
				w.receipts, w.history.Ops = nil, nil // as the record lacks the first writes
			})
		})
	}
}

func TestAnEarlierLossKeepsNoRangeRefusedForLonger(t *testing.T) {
	t.Parallel()
	l := splittingLayout()
	l.regions = 3
	playOn(t, l, 1, func(w *world) {
		user := w.movingUser(usWest, 1)
		w.startAgainWithout(user)
		w.makeAllRoom()
		w.double()
		back := w.kill(w.nodesIn(euWest)...) // so the child cannot start
		w.run(8 * second)
		w.expect(!reached(w.nodes(), split.Clearing), "the child has started")
		w.must(w.write(w.gateway(usWest), user))
		back()
		w.await(recoveryTime, w.unsplit)
		w.expectNext(usWest, user, 2)
	})
}

// reached reports whether some replica of shard 1 has come to a stage.
func reached(nodes []*process, at split.Stage) bool {
	return slices.ContainsFunc(nodes, func(p *process) bool {
		return slices.ContainsFunc(p.cells(), func(c *cell.Cell) bool { return c.Shard() == 1 && c.Relay().Splits.Progress().Stage >= at })
	})
}

func partingLayout() layout {
	l := splittingLayout()
	l.regions, l.nodesPerRegion = 3, 6
	return l
}

func TestACopyOfALostHistoryReplacesNoLaterWrite(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for _, at := range []split.Stage{split.Following, split.Filled, split.Open} {
		for _, atOnce := range []bool{false, true} {
			t.Run(fmt.Sprint(at, " ", atOnce), func(t *testing.T) {
				playOn(t, partingLayout(), 1, func(w *world) { w.outliveTheParent(at, atOnce) })
			})
		}
	}
}

// Such a folder lacks the new shard, or has too little of it, and its machine's note had no entry for that when it was taken.
func TestFoldersFromAnyStepOfASplitHideNoLaterWrite(t *testing.T) {
	t.Parallel()
	l := splittingLayout()
	l.regions, l.limits.CheckpointInterval = 2, 1000*second
	for i, step := range splitSteps {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			playPastSeed(t, l, uint64(i), func(s *past) {
				s.user, s.writes = s.movingUser(usWest, 1), 0
				s.confirm()
				s.makeAllRoom()
				s.double()
				s.until(step, func() bool { return step == "" || s.coverage[step] > 0 })
				old := s.snapshot()
				s.await(recoveryTime, s.unsplit)
				s.settle()
				west, east := s.nodesIn(usWest), s.nodesIn(usEast)
				s.hide(old, west[0], west[2], east[0], east[2])
			})
		})
	}
}
