package sim

import (
	"fmt"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
)

// These scripts interrupt bootstraps, copies and operators' orders with each other.

// fill writes so many partitions in a region, and waits until the logs have let go of them.
func (w *world) fill(region topology.Region, partitions int) {
	for i := range partitions {
		w.write(w.gateway(region), w.homed(region, fmt.Sprint("filler", i)))
		w.run(5 * millisecond)
	}
	w.run(6 * second)
}

// The members that have data are no quorum until a copy of it is whole.
func TestSlowRebuildOutlastsAGenerationWithoutALeader(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.limits.ChunkBytes, l.diskTime, l.nodesPerRegion = 64, 20*millisecond, 4
	for name, fault := range map[string]func(w *world, nodes []*process) (up []*process){
		"two empty disks": func(w *world, nodes []*process) []*process {
			w.wipe(nodes[1:3]...)()
			return nodes[:3]
		},
		"an empty disk and a dead node": func(w *world, nodes []*process) []*process {
			w.kill(nodes[2])
			w.wipe(nodes[1])()
			return nodes[:2]
		},
		"the same among four voters": func(w *world, nodes []*process) []*process {
			w.reassign(nodes[3], nil, nodes[2:3])
			w.until("four voters", func() bool { return len(nodes[0].cells()[0].Group().Members().Voters) == 4 })
			w.kill(nodes[2])
			w.wipe(nodes[3])()
			return others(nodes, nodes[2])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOn(t, l, 1, func(w *world) {
				w.fill(usWest, 1500)
				up := fault(w, w.nodesIn(usEast))
				w.run(second)
				took := w.await(recoveryTime, func() string { return w.unready(up) })
				w.expect(took > 7*second, "a rebuild of %v is too quick to show anything", took)
			})
		})
	}
}

// A record of the order would keep the two members that never stopped from going on.
func TestDrainDoesNotCostAWaitingCellItsMarks(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		w.kill(w.nodesIn(euNorth)...)
		w.run(5 * second)
		followers := others(w.nodesIn(usEast), w.leader(usEast))
		resume := w.pause(followers[0])
		w.reboot(followers[1])()
		w.run(6 * second)
		w.order(usEast, call.Drain, 0)
		w.run(second)
		resume()
		w.run(10 * second)
		w.expectServed(w.gateway(usEast), w.homed(usEast, "user"))
	})
}

// us-west is loading a copy from a region that has yet to hear that it was declared lost.
// It is told between the two chunks, and gets the last before it has emptied itself.
func TestDeclarationInterruptsALoad(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.limits.ChunkBytes = 8 << 10
	playOn(t, l, scriptSeeds, func(w *world) {
		reconnect := w.isolate(usWest, bothWays)
		w.fill(euWest, 200)
		heal := w.isolate(euNorth, bothWays)
		w.reboot(w.nodesIn(euNorth)...)()
		w.insist(euNorth, call.DeclareLost, usWest)
		sealed := func(region topology.Region) func() bool {
			lane := &w.leader(region).cells()[0].Lanes().Logs[euWest]
			promised := lane.Promised
			return func() bool { return lane.Promised > promised }
		}
		asks, recorded := sealed(euNorth), sealed(euWest)
		heal()
		w.until("the second round", asks)
		deaf := w.apart(regions(euNorth, euWest), outward, usEast)
		w.until("its record in one region", recorded)
		heal = all(w.isolate(euNorth, bothWays), w.isolate(euWest, bothWays), deaf)
		w.run(2 * second) // for the letters that it relays to end
		loader := w.leader(usWest)
		tell := w.waylay(w.leader(euWest), loader)
		reconnect()
		w.until("the first chunk", func() bool {
			running := copies(loader)
			return len(running) > 0 && running[0].Bytes > 0
		})
		w.after(100*millisecond, w.freeze(w.nodesIn(usWest)...))
		tell()
		w.run(50 * millisecond)
		w.expectSeen(forsaken)
		heal()
		w.await(recoveryTime, w.unsettled)
		w.await(recoveryTime, w.unequal) // before any write can hide a missing key
	})
}

// The late member's log would outrank any record of the order that the other two made.
func TestDeclarationIsNotTakenUntilItWillHold(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition, late := w.homed(usEast, "user"), w.leader(usEast)
		w.must(w.write(w.gateway(usEast), partition))
		w.wipe(w.nodesIn(euNorth)...)
		back := w.reboot(late)
		w.wipe(others(w.nodesIn(usEast), late)...)()
		w.run(12 * second)
		taken := w.order(usEast, call.DeclareLost, euNorth)
		w.expectWait(usEast, partition, "declare-lost "+late.node.Name)
		w.expect(*taken == 0, "the order was taken")

		heal := w.isolate(usEast, bothWays) // so that the recovery outlasts a reboot
		back()
		w.run(second)
		w.insist(usEast, call.DeclareLost, euNorth)
		w.reboot(w.nodesIn(usEast)...)()
		heal()
		w.run(8 * second)
		w.expectWait(usEast, partition, "declare-lost eu-north") // as no order is stored
		w.insist(usEast, call.DeclareLost, euNorth)
		w.expectNext(usEast, partition, 1)
	})
}

// us-west declares us-east lost, and goes dark before anyone has heard. It is then
// declared lost itself, and its word must go with its data.
func TestRegionThatWasDeclaredLostDeclaresNoOther(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition := w.homed(usEast, "user")
		back := w.isolate(usWest, bothWays)
		w.reboot(w.nodesIn(usWest)...)()
		w.insist(usWest, call.DeclareLost, usEast)
		w.reboot(w.nodesIn(usEast)...)()
		w.insist(usEast, call.DeclareLost, usWest)
		w.expectNext(usEast, partition, 0)
		w.overhear = func(p *process, event string) {
			w.expect(event != forsaken || p.node.Region == usWest, "%s gives its data up", p.node.Name)
		}
		back()
		w.run(5 * second)
		w.expectSeen(forsaken)
	})
}

// Two members only ever crash. One of them misses the bootstrap that lists it, and cannot
// hear the third, which has rebooted.
func TestFounderThatMissedAnIntactBootstrapFormsAgain(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		nodes := w.nodesIn(usEast)
		w.kill(w.nodesIn(euNorth)...)
		w.cut(nodes[:1], outward, nodes[2:])
		last := w.kill(nodes[1])
		w.reboot(nodes[0])()
		w.kill(nodes[2])()
		w.run(200 * millisecond)
		w.overhear = func(*process, string) {
			w.overhear = nil
			w.after(0, func() { w.kill(nodes[2])() })
		}
		last()
		w.run(15 * second)
		w.expectServed(w.gateway(usEast), w.homed(usEast, "user"))
	})
}

// The member that was paused cannot hear the new leader, so only a follower can tell it
// of the new generation. Those two have never stopped.
func TestMemberLearnsOfALaterGenerationFromAFollower(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		nodes := w.nodesIn(usEast)
		w.kill(w.nodesIn(euNorth)...)
		w.cut(nodes[:1], bothWays, nodes[2:])
		resume := w.pause(nodes[2])
		w.reboot(nodes[0])()
		w.run(8 * second)
		w.expect(w.leader(usEast) == nodes[0], "the member that rebooted does not lead")
		resume()
		w.run(10 * second)
		w.expectServed(w.gateway(usEast), w.homed(usEast, "user"))
	})
}

// A sync outlasts a campaign, but is too quick to count as stalled.
func TestCellWithSlowDisksElectsALeader(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		healthy := w.diskTime
		w.diskTime = 300 * millisecond
		w.kill(w.nodesIn(usEast)...)()
		w.run(second)
		w.until("an election", func() bool { return w.leader(usEast).cells()[0].Announcement() != nil })
		w.diskTime = healthy
	})
}

func (w *world) declareLost(p *process) {
	taken := w.command(p.node.Region, call.Request{Kind: call.DeclareNodeLost, Node: p.node.ID})
	w.until("the declaration", func() bool { return *taken == w.shards })
}

// The backup is from a recovery that went on without the node. That node has returned since.
func TestOldDisksBringBackNoDeclarationOfANode(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition, nodes := w.homed(usWest, "user"), w.nodesIn(usEast)
		w.must(w.write(w.gateway(usWest), partition))
		dark := w.isolate(euNorth, bothWays)
		back := w.wipe(nodes[2])
		w.reboot(nodes[:2]...)()
		w.run(6 * second)
		w.declareLost(nodes[2])
		w.run(second)
		restore := w.backUp()
		back()
		dark()
		w.run(second)
		w.await(recoveryTime, w.unsettled)
		w.run(2 * second)

		heal := w.apart(regions(usWest, usEast), outward, euWest, euNorth)
		w.must(w.write(w.gateway(usWest), partition))
		w.run(30 * millisecond)
		resume := w.pause(nodes[2])
		w.reboot(nodes[:2]...)
		restore(nodes[:2]...)()
		w.wipe(w.nodesIn(usWest)...)()
		heal()
		w.run(10 * second)
		w.expectWait(usEast, partition, nodes[2].node.Name)
		resume()
		w.expectNext(usEast, partition, 2)
	})
}

// The node was declared lost long ago, and is a member again. Its cell has since been
// emptied, so only an old disk knows of the declaration.
func TestOldDiskDisownsNoMemberThatHasReturned(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition, nodes := w.homed(usWest, "user"), w.nodesIn(usEast)
		settle := func() {
			w.run(second)
			w.await(recoveryTime, w.unsettled)
			w.run(4 * second)
		}
		dark, back := w.isolate(euNorth, bothWays), w.wipe(nodes[2])
		w.reboot(nodes[:2]...)()
		w.run(6 * second)
		w.declareLost(nodes[2])
		back()
		dark()
		settle()
		restore := w.backUp()
		w.wipe(nodes...)()
		settle()

		heal := w.apart(regions(usWest, usEast), outward, euWest, euNorth)
		w.must(w.write(w.gateway(usWest), partition))
		w.run(30 * millisecond)
		restore(nodes[0])()
		w.wipe(append(w.nodesIn(usWest), nodes[1])...)()
		heal()
		w.expectNext(usEast, partition, 1)
	})
}

// The member that rebooted leads. Of the two that only crashed, it cannot hear one.
func TestFounderThatItsLeaderCannotHearFormsAgain(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		nodes := w.nodesIn(usEast)
		w.kill(w.nodesIn(euNorth)...)
		w.cut(nodes[1:2], outward, nodes[:1])
		last := w.kill(nodes[2])
		w.reboot(nodes[0])()
		w.run(4 * second)
		last()
		w.run(15 * second)
		w.expectServed(w.gateway(usEast), w.homed(usEast, "user"))
	})
}
