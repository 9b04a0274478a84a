package sim

import "testing"

// strandDamagedLeader leaves us-east with a damaged leader, and two members that are behind its log.
func (w *world) strandDamagedLeader() (nodes []*process) {
	w.stock(usWest, usWest, "old", 50, 200, 10*millisecond)
	w.run(10 * second)
	nodes, restore := w.nodesIn(usEast), w.backUp()
	laggard := w.kill(nodes[1])
	w.stock(usWest, usEast, "new", 100, 200, 10*millisecond)
	w.run(10 * second)
	members := all(laggard, restore(nodes[2]))
	pick(w.random, w.kill, w.reboot)(nodes[0])
	w.spoilStores(nodes[0])
	w.run(1100 * millisecond)
	members()
	return nodes
}

func TestDamagedLeaderStandsAsideForItsStaleMembers(t *testing.T) {
	t.Parallel()
	for name, alike := range map[string]bool{"that are sound": false, "one of which is damaged too": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOn(t, crampedLayout(), scriptSeeds, func(w *world) {
				nodes := w.strandDamagedLeader()
				if alike {
					w.spoilStores(nodes[1])
				}
				w.await(recoveryTime, func() string { return w.unready(nodes) })
				w.expect(len(readable(nodes...)) == len(nodes), "a member lacks sound data")
			})
		})
	}
}

// Each recovery then needs word from all members of both cells.
func TestDamagedLeaderHoldsUpNoRegionThatRebooted(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), scriptSeeds, func(w *world) {
		w.unattended = true
		w.strandDamagedLeader()
		w.reboot(w.nodesIn(euWest)...)()
		w.await(2*recoveryTime, func() string { return w.unready(w.nodesIn(euWest)) })
	})
}

// One stale member is on an old disk. If the leader counted as having forgotten too, the shard would wait for folders.
func TestDamagedLeaderHoldsUpNoRegionThatWasEmptied(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), scriptSeeds, func(w *world) {
		w.unattended = true
		w.strandDamagedLeader()
		w.run(second)
		w.wipe(w.nodesIn(euWest)...)()
		w.await(2*recoveryTime, func() string { return w.unready(w.nodesIn(euWest)) })
	})
}

// The emptied regions take the orders that the others' recovery needs, though they wait for the leader themselves.
func TestDamagedLeaderHoldsUpNoOrderAboutLostFolders(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), scriptSeeds, func(w *world) {
		w.unattended = true
		nodes := w.strandDamagedLeader()
		w.run(second)
		w.wipe(append(w.nodesIn(euWest), w.nodesIn(euNorth)...)...)()
		w.until("a generation without the leader", func() bool {
			return w.coverage["rejoining, as no leader has brought the replica up to date"] > 0
		})
		w.unattended = false
		w.await(recoveryTime, func() string { return w.unready(nodes) })
	})
}

// The other regions go back to old disks, so that the last writes are only in the damaged member's.
func TestRecoveryWaitsForAMemberThatStandsAsideWithMoreThanTheOthers(t *testing.T) {
	t.Parallel()
	w := newWorld(newRandom(0), crampedLayout(), flaggedTrace())
	if err := w.attempt(func() {
		w.await(recoveryTime, w.unsettled)
		w.unattended = true
		restore := w.backUp()
		rest := others(w.nodes(), w.strandDamagedLeader()...)
		all(w.reboot(rest...), restore(rest...))()
		clear(w.coverage)
		w.run(recoveryTime)
		w.expect(w.coverage["re-forming the cell, which may have forgotten"] > 0 && w.coverage["the cell has recovered"] == 0, "a cell has recovered")
	}); err != nil {
		t.Fatal(err)
	}
}

// The leader stands aside, but the member with the next best log is damaged too, and the third is behind both.
func TestTwoDamagedMembersHoldUpNoStaleOne(t *testing.T) {
	t.Parallel()
	playOn(t, crampedLayout(), scriptSeeds, func(w *world) {
		w.unattended = true
		nodes := w.nodesIn(usEast)
		w.stock(usWest, usWest, "old", 50, 200, 10*millisecond)
		w.run(10 * second)
		restore := w.backUp()
		w.stock(usWest, usEast, "newer", 100, 200, 10*millisecond)
		w.run(10 * second)
		laggard := w.kill(nodes[1])
		w.stock(usWest, usEast, "newest", 100, 200, 10*millisecond)
		w.run(10 * second)
		members := all(laggard, restore(nodes[2]), w.kill(nodes[0]))
		w.spoilStores(nodes[0], nodes[1])
		members()
		w.run(second)
		w.await(4*recoveryTime, func() string { return w.unready(nodes) })
	})
}
