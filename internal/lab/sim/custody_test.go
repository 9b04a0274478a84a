package sim

import (
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// A nemesis that was too shy would leave the rule untested, and no seed would say so.
func TestAnyOneHolderOfAWriteLetsTheOthersBeDestroyed(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		west, east := w.nodesIn(usWest), w.nodesIn(usEast)
		w.freeze(west[2])
		w.kill(east[2])
		w.split(usWest, usEast, outward)
		w.must(w.write(w.gateway(usWest), w.homed(usWest, "user")))

		holders := slices.Concat(west[:2], east[:2])
		got := w.holders(0, lane.ID(usWest))
		w.expect(slices.Equal(got, holders), "the write is held by %v", names(got))
		w.expect(!w.expendable(holders...), "all its holders may be destroyed")
		for _, p := range holders {
			w.expect(w.expendable(others(w.nodes(), p)...), "%s alone is not enough", p.node.Name)
		}

		w.wipe(holders[1:]...)
		w.expect(!w.expendable(holders[0]), "its last holder may be destroyed")
		w.reboot(holders[0])
		w.expect(w.expendable(others(w.nodes(), holders[0])...), "a holder that is down does not count")
	})
}

func TestAWriteThatOnlyItsHomeHasNeedsNoHolder(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		w.isolate(usWest, outward)
		before := w.last(usWest, usWest)
		w.write(w.gateway(usWest), w.homed(usWest, "user"))
		w.run(200 * millisecond)
		w.expect(w.last(usWest, usWest) > before, "the home did not log the write")
		w.expect(w.expendable(w.nodesIn(usWest)...), "the home may not be destroyed")
	})
}

func TestNoDiskOfACellInDoubtHoldsWhatItHasFetched(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		w.must(w.write(w.gateway(usWest), w.homed(usWest, "user")))
		w.wipe(w.nodesIn(usEast)...)()
		rest := slices.Concat(w.nodesIn(usWest), w.nodesIn(euWest), w.nodesIn(euNorth))
		w.until("the recovery", func() bool {
			recovered := slices.ContainsFunc(w.nodesIn(usEast), func(p *process) bool {
				return len(p.cells()) > 0 && !p.cells()[0].Lanes().Doubt
			})
			w.expect(recovered || !w.expendable(rest...), "a cell in doubt counts as a holder")
			return recovered
		})
		w.await(recoveryTime, w.unsettled)
		w.run(second)
		w.expect(w.expendable(rest...), "a cell that has recovered does not count")
	})
}

// Seeds 69070 and 115603, which are the nemesis's mistake. It destroys a write's only copy
// while that write is on its way to a region that it has declared lost, which then applies it.
func TestWriteOnItsWayToARegionThatWasDeclaredLost(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		n := &nemesis{world: w}
		w.expect(n.forsakeRegion(usEast), "us-east may not be declared lost")
		w.apart(regions(usWest, usEast), outward, euWest, euNorth)
		before := w.last(usEast, usWest)
		w.write(w.leader(usWest), w.homed(usWest, "user"))
		w.run(15 * millisecond) // half of the way
		n.empty(w.nodesIn(usWest)...)
		w.run(100 * millisecond)
		w.expect(w.last(usEast, usWest) > before, "the write did not arrive")
		w.expect(len(w.holders(0, lane.ID(usWest))) > 0, "a write that two regions have committed has no holder")
	})
}

// The custody would veto each of these, if it were asked.
func TestOneRegionOrOneDiskInEachMayAlwaysBeLost(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		w.must(w.write(w.gateway(usWest), w.homed(usWest, "user")))
		unvetoed := func(nodes ...*process) bool {
			synced := w.custody.synced
			defer func() { w.custody.synced = synced }()
			w.custody.synced = nil // as if every node had discarded its data
			return w.mayLose(nodes...)
		}
		west, east := w.nodesIn(usWest), w.nodesIn(usEast)
		w.expect(unvetoed(west...) && unvetoed(w.nth(1)...), "a loss was called off")
		w.expect(!unvetoed(west[0], west[1], east[0]), "any loss is allowed")

		back := w.wipe(east[0])
		w.run(second)
		w.expect(unvetoed(east...) && unvetoed(w.nth(0)...), "a loss that includes the first was called off")
		w.expect(!unvetoed(west...) && !unvetoed(w.nth(1)...), "the first loss does not count")

		back()
		w.run(2 * second)
		w.kill(w.nodesIn(euWest)...)
		w.expect(unvetoed(west...) && unvetoed(w.nth(1)...), "a loss that was made good still counts")
	})
}

// holds reports whether the checks count a node as having all that is owed of a shard.
func (w *world) holds(p *process, shard topology.Shard) bool {
	return new(w.heldBy([]*process{p}, shard)).covers(new(w.owed(shard)))
}

// twoShards plays a script once a write to each of two shards is in every store.
func twoShards(t *testing.T, script func(w *world)) {
	t.Helper()
	l := referenceLayout()
	l.shards = 2
	playOn(t, l, scriptSeeds, func(w *world) {
		w.stock(usWest, usWest, "old", 20, 100, 10*millisecond)
		w.run(5 * second)
		w.await(recoveryTime, w.unsaved)
		script(w)
	})
}

// unsaved names a replica that has yet to save some of its data.
func (w *world) unsaved() string {
	for _, p := range w.nodes() {
		for _, c := range p.cells() {
			data, _, err := p.model().store.Reopen().Shard(w.cluster.SlotsOf(c.Shard()))
			w.expect(err == nil, "%v", err)
			saved := data.Snapshot()
			live, _ := c.Snapshot()
			savedSum, _ := saved.Digest()
			liveSum, _ := live.Digest()
			saved.Close()
			if live.Close(); savedSum != liveSum {
				return "a replica has unsaved data\n  on " + p.node.Name
			}
		}
	}
	return ""
}

// A folder is marked as spoiled for all its shards, and until a scrub finds it sound again.
func TestAReplicaHoldsWritesWhileItsOwnDataIsSound(t *testing.T) {
	t.Parallel()
	twoShards(t, func(w *world) {
		p := w.nodesIn(usEast)[2]
		w.spoiling, p.folder.spoiled = true, p.model().store.Spoil(20) // the first shard
		w.expect(!w.holds(p, 0), "a replica counts although it has damage that nobody has read")
		w.expect(w.holds(p, 1), "a replica does not count because another shard is damaged")
		w.expect(damaged(p.cells()[0]) && !w.holds(p, 0), "a replica counts although it knows of its damage")
		w.run(10 * second)
		w.expect(p.folder.spoiled && w.holds(p, 0), "a replica that has been mended does not count")
		p.scrub()
	})
}

func TestADeclaredNodeHoldsWritesForTheCellsThatHaveNotGivenItUp(t *testing.T) {
	t.Parallel()
	twoShards(t, func(w *world) {
		n, p := &nemesis{world: w}, w.nodesIn(usEast)[2]
		n.follow(usEast, p.node.Name)
		w.run(second)
		w.expect(w.coverage["operator: declare a node lost"] == 1 && w.coverage[dismissed] == 0, "the order was not given, or took effect")
		w.expect(w.holds(p, 0) && w.holds(p, 1), "a member that no cell has given up does not count")
		w.expect(!slices.Contains(w.holders(0, lane.ID(usWest)), p), "the nemesis still counts on it")

		back := w.reboot(p)
		w.reboot(others(w.nodesIn(usEast), p)...)()
		dark := w.isolate(euNorth, bothWays)
		w.run(6 * second)
		order := &call.Call{Request: call.Request{Kind: call.DeclareNodeLost, Node: p.node.ID, Slot: w.cluster.SlotsOf(1).First}, Done: func(*call.Call) {}}
		gateway := w.gateway(usEast).life
		gateway.deliver(gateway.host.Prepare(order))
		w.until("the dismissal", func() bool { return w.coverage[dismissed] > 0 })
		w.expect(w.holds(p, 0), "a member does not count because another cell has given it up")
		w.expect(!w.holds(p, 1), "a member counts although its cell has given it up")
		all(back, dark)()
	})
}

// The only other holders are a damaged leader, and a region that was declared lost but has sound disks.
func TestDiscardingTheLastSoundCopyFailsARun(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		n, west := &nemesis{world: w}, w.nodesIn(usWest)
		heal := w.apart(regions(usWest, usEast), outward, euWest, euNorth)
		w.stock(usWest, usWest, "old", 20, 100, 10*millisecond)
		w.run(5 * second)
		discard := func() error { return w.attempt(func() { west[2].checkLastCopy(0) }) }
		w.expect(n.forsakeRegion(usEast), "us-east may not be declared lost")
		w.spoiling, west[0].folder.spoiled = true, west[0].model().store.Spoil(20)
		w.expect(discard() == nil, "a sound member does not count")
		west[1].folder.spoiled = west[1].model().store.Spoil(20)
		w.expect(discard() != nil, "the last sound copy may be discarded")
		heal()
		west[0].scrub()
		west[1].scrub()
	})
}
