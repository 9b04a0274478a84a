package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/lab/slow"
)

// While a current member's disk holds a confirmed write, the cluster serves it or waits.
// Each script here once broke that rule, or waited without need.

// A stop is world.kill or world.reboot.
type stop = func(*world, ...*process) (restart func())

// eitherWay runs a script whose machines keep their memory, and one whose machines lose it.
func eitherWay(t *testing.T, seeds uint64, script func(w *world, stop stop)) {
	t.Helper()
	for name, stop := range map[string]stop{"crashes": (*world).kill, "reboots": (*world).reboot} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOn(t, referenceLayout(), seeds, func(w *world) { script(w, stop) })
		})
	}
}

// expectWait holds a region to refusing a partition, and to saying why.
func (w *world) expectWait(region topology.Region, partition string, reasons ...string) {
	for _, r := range []*request{w.write(w.gateway(region), partition), w.read(w.gateway(region), partition, history.Bounded)} {
		w.expect(w.wait(r).Outcome == history.Refused, "the cluster did not wait: %+v", r.Op)
	}
	var waiting string
	for _, p := range w.nodesIn(region) {
		if p.life != nil && p.life.paused.shut == 0 && len(p.cells()) > 0 && p.cells()[0].Announcement() != nil {
			waiting = p.cells()[0].Status().Waiting
		}
	}
	for _, reason := range reasons {
		w.expect(strings.Contains(waiting, reason), "the cell waits for %q, with no word of %q", waiting, reason)
	}
}

// expectNext waits until a region takes a write, which must follow so many.
func (w *world) expectNext(region topology.Region, partition string, writes int) {
	r := &request{Op: history.Op{Kind: history.Write, Partition: partition, ID: w.nextWrite()}, once: true}
	for began := w.now; w.wait(w.send(w.gateway(region), r)).Outcome != history.OK; w.run(100 * millisecond) {
		w.expect(w.now-began < recoveryTime, "no write is taken: %s", r.Detail)
	}
	w.expect(int(r.Position) == writes+1, "after %d confirmed writes, the next is at position %d", writes, r.Position)
}

// No disk is lost. A leader applies a write ahead of its followers, and its cell
// then loads a copy that suits the next leader but is older than that write.
func TestLoadedCopyIsOlderThanAFormerLeader(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), 10, func(w *world) {
		partition := w.homed(usWest, "user")
		w.must(w.write(w.gateway(usWest), partition))

		// us-east falls behind the others' logs, in eu-north's lane.
		heal := w.isolate(usEast, bothWays)
		busy := w.probe(w.gateway(euNorth), w.homed(euNorth, "busy"), false)
		w.run(6 * second)
		w.stop(busy)
		w.run(4 * second)
		old := w.leader(usEast)
		heal()

		// It is back, and confirms writes. us-west dies just as it decides to load.
		var last *request
		stopped := false
		var step func()
		step = func() {
			if !stopped {
				w.write(w.leader(usWest), partition).then = func(r *request) {
					if r.Outcome == history.OK {
						last = r
					}
				}
				w.after(20*millisecond, step)
			}
		}
		w.run(800 * millisecond)
		step()
		w.run(120 * millisecond)
		w.apart(regions(usWest), outward, euWest, euNorth)
		w.until("the freeze", func() bool { return strings.Contains(old.cells()[0].Status().Waiting, "a copy of another") })
		resume := w.pause(old)
		w.run(35 * millisecond)
		stopped = true
		restart := w.kill(w.nodesIn(usWest)...)
		w.run(second)
		resume()
		w.run(15 * second)
		w.expectSeen(loaded)
		r := w.must(w.read(w.gateway(usEast), partition, history.Strong))
		w.expect(r.ID >= last.ID, "write %d was confirmed, and a strong read gives %d", last.ID, r.ID)
		w.expect(w.must(w.write(w.gateway(usEast), partition)).Position > last.Position, "a confirmed write was overwritten")
		restart()
	})
}

// stillborn leaves us-east's first node down, with the only entry of a generation that
// may outrank the one in which the other two then serve. No disk loses anything.
func (w *world) stillborn(stop stop) (back func()) {
	nodes := w.nodesIn(usEast)
	stop(w, nodes...)()
	var rest func()
	w.overhear = func(p *process, event string) {
		if p == nodes[0] && event == "leading the cell" {
			w.overhear = nil
			w.after(microsecond, func() { rest = stop(w, nodes[1:]...) })
			w.after(20*millisecond, func() { back = stop(w, nodes[0]) })
		}
	}
	w.until("the second crash", func() bool { return back != nil })
	rest()
	w.run(second)
	w.await(recoveryTime, func() string { return w.unready(nodes[1:]) })
	return back
}

func TestStillbornGenerationErasesCommittedEntries(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	t.Run("and the other region is lost", func(t *testing.T) {
		eitherWay(t, 10, func(w *world, stop stop) {
			partition := w.homed(usWest, "user")
			w.must(w.write(w.gateway(usWest), partition))
			back := w.stillborn(stop)
			w.run(20 * second)
			heal := w.apart(regions(usWest, usEast), outward, euWest, euNorth)
			w.must(w.write(w.gateway(usWest), partition))
			replace := w.wipe(w.nodesIn(usWest)...)
			back()
			w.run(second)
			heal()
			w.run(5 * second)
			replace()
			w.expectNext(usEast, partition, 2)
		})
	})
	t.Run("and no disk is lost anywhere", func(t *testing.T) {
		eitherWay(t, 10, func(w *world, stop stop) {
			partition := w.homed(usWest, "user")
			w.must(w.write(w.gateway(usWest), partition))
			back := w.stillborn(stop)
			heal := w.apart(regions(usWest, usEast), outward, euWest, euNorth)
			w.must(w.write(w.gateway(usWest), partition))
			late := stop(w, w.nodesIn(usWest)...)
			stop(w, w.outside(usWest)...)()
			back()
			heal()
			w.run(12 * second)
			r := w.wait(w.write(w.gateway(usEast), partition))
			w.expect(r.Outcome == history.Refused || r.Position == 3, "after two confirmed writes, the next is %+v", r.Op)
			late()
			w.expectNext(usEast, partition, max(2, int(r.Position)))
		})
	})
}

// Two members come back empty, and form the cell in a generation below the one that the
// third still has. No other region loses anything, or is given up on.
func TestReformedGenerationLosesToTheOldOne(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for _, late := range []time.Duration{3050 * millisecond, 3150 * millisecond, 3300 * millisecond, 6 * second} {
		t.Run(fmt.Sprint("third member ", late, " late"), func(t *testing.T) {
			eitherWay(t, 10, func(w *world, stop stop) {
				partition, nodes := w.homed(usWest, "user"), w.nodesIn(usEast)
				stop(w, nodes...)() // any earlier restart of the region
				w.run(second)
				w.await(recoveryTime, w.unsettled)
				w.run(4 * second)
				w.must(w.write(w.gateway(usWest), partition))

				third := nodes[0]
				back := stop(w, third)
				w.run(second)
				heal := w.apart(regions(usWest, usEast), outward, euWest, euNorth)
				w.must(w.write(w.gateway(usWest), partition))
				reconnect := w.isolate(usWest, bothWays)
				stop(w, others(nodes, third)...) // only a reboot makes them forget their terms
				w.wipe(others(nodes, third)...)()
				if late < 5*second { // or else us-east is still cut off when the third returns
					heal()
				}
				w.run(late)
				back()
				w.run(second)
				heal()
				w.run(8 * second)
				w.expectWait(usEast, partition, "word from us-west")
				reconnect()
				w.expectNext(usEast, partition, 2)
			})
		})
	}
}

// strandInAPausedNode loses one region, and one disk in its partner. A partition's second
// write is then only on a node that is paused.
func (w *world) strandInAPausedNode(stop stop, partition string) (holder *process, resume func()) {
	w.must(w.write(w.gateway(usWest), partition))
	holder = w.leader(usEast)
	rest := others(w.nodesIn(usEast), holder)
	back := stop(w, rest[1])
	w.run(100 * millisecond)
	heal := w.apart(regions(usWest, usEast), outward, euWest, euNorth)
	w.must(w.write(w.gateway(usWest), partition))
	resume = w.pause(holder)
	stop(w, append(w.nodesIn(usWest), rest[0])...)
	w.wipe(w.nodesIn(usWest)...)()
	w.wipe(rest[0])()
	back()
	heal()
	w.run(8 * second)
	return holder, resume
}

func TestTwoCellsInDoubtVouchForEachOther(t *testing.T) {
	t.Parallel()
	eitherWay(t, 5, func(w *world, stop stop) {
		partition := w.homed(usWest, "user")
		holder, resume := w.strandInAPausedNode(stop, partition)
		w.run(time.Minute)
		for _, region := range regions(usWest, usEast) {
			w.expectWait(region, partition, "homestead declare-lost "+holder.node.Name+"` in us-east gives up")
		}
		resume()
		w.expectNext(usWest, partition, 2)
	})
}

// The same with no region lost: two of the write's four disks are emptied, and
// the other two are paused.
func TestOneEmptyDiskInEachOfTwoCells(t *testing.T) {
	t.Parallel()
	eitherWay(t, 5, func(w *world, stop stop) {
		partition := w.homed(usWest, "user")
		w.must(w.write(w.gateway(usWest), partition))
		a, b := w.leader(usWest), w.leader(usEast)
		as, bs := others(w.nodesIn(usWest), a), others(w.nodesIn(usEast), b)
		back := stop(w, as[1], bs[1])
		w.run(100 * millisecond)
		heal := w.apart(regions(usWest, usEast), outward, euWest, euNorth)
		w.must(w.write(w.gateway(usWest), partition))
		resume := w.pause(a, b)
		stop(w, as[0], bs[0])
		w.wipe(as[0], bs[0])()
		back()
		heal()
		w.run(8 * second)
		w.expectWait(usWest, partition, a.node.Name, b.node.Name)
		resume()
		w.expectNext(usWest, partition, 2)
	})
}

// Restarted disks used to be believed after 3 s.
func TestDarkShortcut(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for _, old := range []int{3, 2} {
		t.Run(fmt.Sprint(old, " old disks"), func(t *testing.T) {
			eitherWay(t, 5, func(w *world, stop stop) {
				partition := w.homed(usWest, "user")
				w.must(w.write(w.gateway(usWest), partition))
				w.run(3 * second)
				restore := w.backUp()
				nodes := w.nodesIn(usEast)
				back := stop(w, nodes[old:]...)
				heal := w.apart(regions(usWest, usEast), outward, euWest, euNorth)
				w.must(w.write(w.gateway(usWest), partition))
				reconnect := w.isolate(usWest, bothWays)
				stop(w, nodes[:old]...)
				restore(nodes[:old]...)()
				back()
				heal()
				w.run(12 * second)
				w.expectWait(usEast, partition, "word from us-west", "homestead declare-lost us-west")
				reconnect()
				w.expectNext(usEast, partition, 2)
			})
		})
	}
}

func (w *world) expectServed(via *process, partition string) {
	w.must(w.write(via, partition))
	w.must(w.read(via, partition, history.Session))
}

// Another region's nodes restart with all their data, the last 4 s late.
func TestStaggeredRebootWhileARegionIsDark(t *testing.T) {
	t.Parallel()
	stagger := func(w *world, stop stop) {
		w.kill(w.nodesIn(euNorth)...)
		w.run(5 * second)
		late := stop(w, w.nodesIn(usEast)[2])
		stop(w, w.nodesIn(usEast)[:2]...)()
		w.run(4 * second)
		late()
		w.run(5 * time.Minute)
	}
	t.Run("of the processes, whose marks speak for them", func(t *testing.T) {
		t.Parallel()
		play(t, func(w *world) {
			stagger(w, (*world).kill)
			w.expectServed(w.gateway(usWest), w.homed(usEast, "user"))
		})
	})
	t.Run("of the machines, for which an operator must", func(t *testing.T) {
		t.Parallel()
		play(t, func(w *world) {
			partition := w.homed(usEast, "user")
			w.must(w.write(w.gateway(usEast), partition))
			stagger(w, (*world).reboot)
			w.expectWait(usEast, partition, "word from eu-north", "homestead vouch")
			w.insist(usEast, call.Vouch, 0)
			w.expectNext(usWest, partition, 1)
		})
	})
}

// One follower restarts while the other is paused for 4 s. The leader never stops.
func TestOneRestartAndOnePauseWhileARegionIsDark(t *testing.T) {
	t.Parallel()
	eitherWay(t, scriptSeeds, func(w *world, stop stop) {
		w.kill(w.nodesIn(euNorth)...)
		w.run(5 * second)
		followers := others(w.nodesIn(usEast), w.leader(usEast))
		resume := w.pause(followers[0])
		stop(w, followers[1])()
		w.run(4 * second)
		resume()
		w.run(5 * time.Minute)
		w.expectServed(w.gateway(usWest), w.homed(usEast, "user"))
	})
}

func TestRebootBesideADeadNodeNeedsNoOperator(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition, nodes := w.homed(usEast, "user"), w.nodesIn(usEast)
		w.must(w.write(w.gateway(usEast), partition))
		w.kill(nodes[0])
		w.reboot(nodes[1])()
		w.run(second)
		w.await(6*second, func() string { return w.unready(nodes[1:]) })
		w.expectNext(usEast, partition, 1)
	})
}

// The late nodes led, so their logs are the best. The others have waited in a generation of
// their own, and give it up without copying any data.
func TestPowerCutWithLateNodesCostsNoRebuild(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		probers := w.probeAll(0)
		w.run(second)
		var leaders []*process
		for region := range topology.Region(w.regions) {
			leaders = append(leaders, w.leader(region))
		}
		w.cut(leaders, outward, others(w.nodes(), leaders...))
		w.run(50 * millisecond)
		late := w.reboot(leaders...)
		w.reboot(others(w.nodes(), leaders...)...)()
		w.stop(probers...)
		w.run(10 * second)
		w.expectWait(usEast, w.homed(usEast, "user"), leaders[usWest].node.Name)
		late()
		w.endFaults()
		w.await(recoveryTime, w.unsettled)
		w.expect(w.coverage["rebuilding the replica from its leader"]+w.coverage[outranked] == 0, "a replica was rebuilt")
	})
}

const outranked = "the replica's log ends in a generation that the cell has given up"

func TestVouchingIsRefusedForDisksThatAreKnownToBeOld(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition, restore := w.homed(usEast, "user"), w.backUp()
		w.must(w.write(w.gateway(usEast), partition))
		w.kill(w.nodesIn(euNorth)...)
		restore(w.nodesIn(usEast)...)()
		w.run(5 * second)
		taken := w.order(usEast, call.Vouch, 0)
		w.run(5 * second)
		w.expect(*taken == 0, "the order was taken")
		w.expectWait(usEast, partition, "word from eu-north")
	})
}

// Its log is the best, but it cannot lead.
func TestCellFormsWithoutAMemberWhoseDiskIsFrozen(t *testing.T) {
	t.Parallel()
	eitherWay(t, scriptSeeds, func(w *world, stop stop) {
		leader := w.leader(usEast)
		rest := others(w.nodesIn(usEast), leader)
		w.freeze(leader)
		restart := stop(w, rest...)
		w.write(leader, w.homed(usEast, "user"))
		w.run(10 * millisecond)
		restart()
		w.run(second)
		w.await(10*second, func() string { return w.unready(rest) })
	})
}

// The cell has just replaced a founder, which the directory has yet to record. All the
// founders then lose their disks, and so does the partner. The write is on the new member.
func TestFoundersWaitForTheNodeThatTheCellWasMovingTo(t *testing.T) {
	t.Parallel()
	playRoomy(t, func(w *world, founders, spares []*process) {
		partition := w.homed(usWest, "user")
		w.must(w.write(w.gateway(usWest), partition))
		w.reassign(spares[0], nil, founders[2:])
		w.until("the move", func() bool { return len(holders(founders)) < topology.CellSize })
		holder := holders(spares)[0]
		heal := w.apart(regions(usWest, usEast), outward, euWest, euNorth)
		w.kill(founders[1])
		w.must(w.write(w.gateway(usWest), partition))
		resume := w.pause(holder)
		w.wipe(slices.Concat(founders, w.nodesIn(usWest))...)()
		heal()
		w.run(30 * second)
		w.expectWait(usWest, partition, holder.node.Name)
		resume()
		w.expectNext(usWest, partition, 2)
	})
}
