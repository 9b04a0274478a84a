package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

func (p *process) logSegments() uint32 {
	records := p.model().log.records
	return records[len(records)-1].at.Segment - records[0].at.Segment + 1
}

// Each of two nodes leads a cell that the other follows. When the path between them fails, each is
// left with entries that it never hears to be committed, while its other cells go on.
func TestReplicaThatIsNotLedKeepsNoOtherCellsLog(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions, l.shards, l.segmentBytes = 2, 3, 16<<10
	for name, restarts := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOn(t, l, scriptSeeds, func(w *world) {
				west := w.nodesIn(usWest)
				w.run(10 * second) // for the leads to spread
				w.stock(usEast, usEast, "old", 100, 200, millisecond)
				w.cut(west[:1], bothWays, west[1:2])
				w.stock(usEast, usEast, "new", 1500, 1000, 10*millisecond)
				w.run(5 * second)
				logs := func(p *process) (ends string) {
					for _, c := range p.cells() {
						if unled(c) {
							ends += fmt.Sprint(c.Shard(), c.Group().Last())
						}
					}
					return ends
				}
				before := logs(west[0])
				w.expect(before != "", "every replica is led")
				for _, p := range west {
					w.expect(p.logSegments() <= 2*l.keptSegments, "%s keeps %d segments", p.node.Name, p.logSegments())
				}
				if restarts {
					w.reboot(west[0])()
					w.until("the start", func() bool { return west[0].life != nil })
					w.expect(strings.Contains(logs(west[0]), before), "its logs ended at %s, and now at %s", before, logs(west[0]))
				}
			})
		})
	}
}

func unled(c *cell.Cell) bool { return c.Group().Leader() == 0 }

// The disk fills before the log is old enough to be carried. It then heeds no leader, even one that it can hear.
func TestAFullDiskLetsGoOfTheLogThatFillsIt(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions, l.shards, l.segmentBytes, l.keptSegments = 2, 3, 16<<10, 1000
	playOn(t, l, scriptSeeds, func(w *world) {
		west := w.nodesIn(usWest)
		w.run(10 * second) // for the leads to spread
		w.stock(usEast, usEast, "old", 100, 200, millisecond)
		mend := w.cut(west[:1], bothWays, west[1:2])
		w.stock(usEast, usEast, "new", 600, 1000, 10*millisecond)
		before := west[0].logSegments()
		w.expect(before > 20, "the log has only %d segments", before)
		w.fillDisks(headroom.Exhausted, west[0])
		mend()
		w.run(10 * second)
		w.expect(west[0].logSegments() <= before/2, "the full disk keeps %d of its %d segments", west[0].logSegments(), before)
	})
}
