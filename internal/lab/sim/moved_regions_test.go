package sim

import (
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/storage/marks"
)

// moveAndReturn has two regions move to other machines, and confirm a write there. They then return to their
// first, which have kept their folders and their marks, and hear no other region.
func (m mounts) moveAndReturn(partition string, move func()) (heal func()) {
	w := m.world
	moved, first := slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast)), map[*process]*marks.Table{}
	for _, p := range moved {
		first[p] = p.marks
	}
	move()
	w.expectNext(usWest, partition, 0)
	w.run(3 * second)

	side := slices.Concat(w.in(usWest), w.in(usEast))
	heal, restart := w.cut(side, bothWays, others(w.processes, side...)), m.swap(moved...)
	for _, p := range moved {
		p.marks = first[p]
	}
	restart()
	w.run(8 * second)
	return heal
}

// The folders that east leaves behind know of west's move.
func TestTwoRegionsThatMovedInTurnServeNothingOldOnTheirReturn(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition, moved := w.homed(usWest, "user"), slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast))
		m := w.unattendedMounts()
		w.watch.stopped = true // east is not in doubt until it hears from a third region
		heal := m.moveAndReturn(partition, func() {
			for _, region := range regions(usWest, usEast) {
				w.reboot(w.nodesIn(region)...)
				m.settleOnOthers(w.nodesIn(region)...)
			}
		})
		w.expectNothingOld(partition)
		heal()
		w.expectWaitFor(partition, moved...)
		all(w.reboot(moved...), m.swap(moved...))()
		w.expectNext(usWest, partition, 1)
	})
}

// Both stop at once, and take copies of their folders along. Nothing that they leave behind knows of either move.
func TestTwoRegionsThatMovedTogetherServeNothingOldOnTheirReturn(t *testing.T) {
	t.Parallel()
	playBug(t, "two-regions-move-and-return", referenceLayout(), "old data", func(w *world) {
		partition, moved := w.homed(usWest, "user"), slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast))
		m := w.unattendedMounts()
		m.moveAndReturn(partition, func() {
			w.reboot(moved...)
			for _, p := range moved {
				m.other[p] = p.folder.copy()
			}
			m.settleOnOthers(moved...)
		})
		w.expectNothingOld(partition)
	})
}

// expectNothingOld is for a partition that has had one write. Either request may be refused.
func (w *world) expectNothingOld(partition string) {
	read := w.wait(w.read(w.gateway(usWest), partition, history.Session))
	write := w.wait(w.write(w.gateway(usWest), partition))
	missed, replaced := read.Outcome == history.OK && read.ID == 0, write.Outcome == history.OK && write.Position == 1
	w.expect(!missed && !replaced, "old data was served: a read missed the write: %v, and another took its place: %v", missed, replaced)
}
