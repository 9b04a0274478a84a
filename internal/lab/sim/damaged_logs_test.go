package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/lab/history"
)

const loggedWrites = 14

// logWrites confirms some writes that no checkpoint covers. For each node it returns
// the entry that brought each of them.
func (w *world) logWrites(partition string) map[*process][]group.Point {
	entries := make(map[*process][]group.Point)
	for range loggedWrites {
		before := make(map[*process]int)
		for _, p := range w.nodes() {
			before[p] = len(p.model().log.records)
		}
		w.must(w.write(w.gateway(usWest), partition))
		w.run(500 * millisecond)
		for _, p := range w.nodes() {
			largest := slices.MaxFunc(p.model().log.records[before[p]:], func(a, b record) int { return len(a.data) - len(b.data) })
			entries[p] = append(entries[p], headerOf(largest).Point)
		}
	}
	return entries
}

func headerOf(r record) (h group.Header) {
	_, err := wire.DecodePrefix(r.data, &h)
	must(err)
	return h
}

// spoilEntries stops nodes, and damages the entries of each that a rule picks.
func (w *world) spoilEntries(halt stop, nodes []*process, spoils func(*process, group.Point) bool) (restart func()) {
	restart = halt(w, nodes...)
	for _, p := range nodes {
		l := &p.model().log
		for i, r := range slices.Backward(l.records) {
			if h := headerOf(r); h.PrevTerm != 0 && spoils(p, h.Point) { // a note has no predecessor
				l.spoil(i, i+1)
			}
		}
		w.custody.forget(p)
	}
	return restart
}

// playUnsaved plays a script in which only the logs have the data, after a crash and after a reboot.
func playUnsaved(t *testing.T, script func(w *world, halt stop, partition string, entries map[*process][]group.Point)) {
	l := referenceLayout()
	l.limits.CheckpointInterval = 1000 * second
	for name, halt := range map[string]stop{"after a crash": (*world).kill, "after a reboot": (*world).reboot} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOn(t, l, scriptSeeds, func(w *world) {
				partition := w.homed(usWest, "user")
				script(w, halt, partition, w.logWrites(partition))
			})
		})
	}
}

func (w *world) expectAllWrites(partition string) {
	w.await(recoveryTime, w.unsettled)
	w.expect(w.must(w.write(w.gateway(usWest), partition)).Position == loggedWrites+1, "confirmed writes were lost")
}

func TestHoleInEveryLogIsMended(t *testing.T) {
	playUnsaved(t, func(w *world, halt stop, partition string, entries map[*process][]group.Point) {
		w.spoilEntries(halt, w.nodes(), func(p *process, at group.Point) bool { return at == entries[p][p.node.ID] })()
		w.expectAllWrites(partition)
		w.expectSeen("the replica has mended its log")
		w.expect(w.coverage["rebuilding the replica from its leader"] == 0, "a replica was rebuilt")
	})
}

// Each entry is left on one member, and the last writes are beyond many holes on all.
func TestLogsAreMendedThroughRestarts(t *testing.T) {
	playUnsaved(t, func(w *world, halt stop, partition string, entries map[*process][]group.Point) {
		restart := w.spoilEntries(halt, w.nodes(), func(p *process, at group.Point) bool {
			return at.Index >= entries[p][0].Index && at.Index < entries[p][loggedWrites-1].Index && int(at.Index)%3 != int(p.node.ID)%3
		})
		for range 3 {
			restart()
			w.run(w.between(100*millisecond, 200*millisecond))
			restart = halt(w, w.nodes()...)
		}
		restart()
		w.expectAllWrites(partition)
	})
}

// The second hole is among the entries that the first mend wrote anew, whose older copies are
// still on the disk. Seeds 106346, 122923 and 144937.
func TestLogThatWasMendedTwiceIsWholeAtTheNextStart(t *testing.T) {
	const (
		cut    = "damage has cost the replica part of its log, which it will fetch again"
		mended = "the replica has mended its log"
	)
	playUnsaved(t, func(w *world, halt stop, partition string, entries map[*process][]group.Point) {
		west := w.nodesIn(usWest)
		for _, after := range []int{0, len(west)} {
			spoiled, mends := make(map[*process]bool), w.coverage[mended]
			w.spoilEntries(halt, west, func(p *process, at group.Point) bool {
				newest := !spoiled[p] && at == entries[p][after+int(p.node.ID)]
				spoiled[p] = spoiled[p] || newest
				return newest
			})()
			w.until("the mends", func() bool { return w.coverage[mended] == mends+len(west) })
			w.run(100 * millisecond) // for a sync, but no election, whose checkpoint would cover the holes
		}
		cuts := w.coverage[cut]
		halt(w, west...)()
		w.expectAllWrites(partition)
		w.expect(w.coverage[cut] == cuts, "a replica did not find the log that it had mended")
	})
}

func TestHoleBeforeTheCheckpointCostsNothing(t *testing.T) {
	play(t, func(w *world) {
		partition := w.homed(usWest, "user")
		entries := w.logWrites(partition)
		w.run(5 * second)                      // for the checkpoints
		w.run(2 * w.limits.CheckpointInterval) // idle, and so saving
		w.spoilEntries((*world).kill, w.nodes(), func(p *process, at group.Point) bool { return at == entries[p][0] })()
		w.expectAllWrites(partition)
		w.expect(w.coverage["the cell has recovered"] == 0, "a cell was in doubt")
	})
}

func TestEntryThatACellHasLostComesFromAnotherRegion(t *testing.T) {
	playUnsaved(t, func(w *world, halt stop, partition string, entries map[*process][]group.Point) {
		w.spoilEntries(halt, w.nodesIn(usWest), func(p *process, at group.Point) bool { return at == entries[p][3] })()
		w.expectAllWrites(partition)
	})
}

func TestCellsThatHaveAllLostAWriteRefuse(t *testing.T) {
	for _, first := range []int{3, loggedWrites - 1} {
		t.Run(fmt.Sprint("from write ", first), func(t *testing.T) {
			playUnsaved(t, func(w *world, halt stop, partition string, entries map[*process][]group.Point) {
				restore := w.backUp()
				restart := w.spoilEntries(halt, w.nodes(), func(p *process, at group.Point) bool {
					return at == entries[p][first] || first == loggedWrites-1 && at.Index > entries[p][first].Index
				})
				for range 2 {
					restart()
					w.run(10 * second)
					for _, p := range w.nodes() {
						w.expect(w.wait(w.read(p, partition, history.Bounded)).Outcome != history.OK, "%s answers", p.node.Name)
					}
					waiting := w.leader(usWest).cells()[0].Status().Waiting
					w.expect(strings.Contains(waiting, "declare-lost us-west-"), "the cell waits for %q", waiting)
					restart = w.reboot(w.nodes()...)
				}
				restore(w.nodes()...)()
				w.expectAllWrites(partition)
			})
		})
	}
}

// Nobody can tell that the lost entry had no write in it.
func TestOperatorGivesUpWhatEveryLogHasLost(t *testing.T) {
	playUnsaved(t, func(w *world, halt stop, partition string, _ map[*process][]group.Point) {
		for region := range topology.Region(w.regions) {
			w.insist(region, call.Undrain, 0)
		}
		w.run(2500 * millisecond) // until every member has the last entry, and has noted that
		last := make(map[*process]group.Point)
		for _, p := range w.nodes() {
			last[p] = p.cells()[0].Group().Last()
		}
		w.spoilEntries(halt, w.nodes(), func(p *process, at group.Point) bool { return at == last[p] })()
		w.run(5 * second)
		w.expect(w.coverage["the cell has recovered"] == 0, "a cell has gone on by itself")
		for _, p := range w.nodes() {
			w.command(p.node.Region, call.Request{Kind: call.DeclareNodeLost, Node: p.node.ID})
		}
		w.expectAllWrites(partition)
	})
}
