package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
)

// imprinted restarts each node on a folder that can be told from its copies.
func (w *world) imprinted() mounts {
	for _, p := range w.nodes() {
		p.folder.imprint = uint64(p.node.ID)
	}
	w.kill(w.nodes()...)()
	w.run(second)
	w.await(recoveryTime, w.unsettled)
	w.run(second)
	return w.unattendedMounts()
}

// copyFiles kills nodes, and mounts copies of their folders over the originals.
func (m mounts) copyFiles(nodes ...*process) (restart func()) {
	return m.replace(func(p *process) *folder {
		next := p.folder.copy()
		m.other[p], next.imprint = p.folder, m.random.Uint64()|1
		return next
	}, nodes...)
}

func TestAFolderDoesNotPassForItsCopy(t *testing.T) {
	t.Parallel()
	for _, atOnce := range []int{1, 3, 6} { // so that the cell's members record it, or the other regions
		t.Run(fmt.Sprint(atOnce), func(t *testing.T) {
			t.Parallel()
			play(t, func(w *world) {
				m, partition := w.imprinted(), w.homed(usWest, "user")
				for nodes := range slices.Chunk(slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast)), atOnce) {
					m.copyFiles(nodes...)()
					w.run(second)
					w.await(recoveryTime, w.unsettled)
				}
				w.run(2 * second)
				_, restart := w.writeWithout((*world).reboot, partition)
				moved := slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast))
				all(m.swap(moved...), restart)()
				w.run(8 * second)
				w.expectRefusals(partition)
				m.swap(moved...)()
				w.expectNext(usWest, partition, 1)
			})
		})
	}
}

func TestAClusterMovesOntoCopiesWithoutAnOrder(t *testing.T) {
	t.Parallel()
	for _, stop := range stops {
		play(t, func(w *world) {
			m, partition := w.imprinted(), w.homed(usWest, "user")
			_, restart := w.writeWithout(stop, partition)
			all(m.copyFiles(w.nodes()...), restart)()
			w.expectNext(usWest, partition, 1)
		})
	}
}

// No region would record that the copy has taken its original's place.
func TestNobodyVouchesBesideACopy(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		m, west := w.imprinted(), w.nodesIn(usWest)
		back := w.reboot(w.nodesIn(euNorth)...)
		all(w.reboot(west...), m.copyFiles(west[0]))()
		w.run(6 * second)
		taken := w.order(usWest, call.Vouch, 0)
		w.run(2 * second)
		w.expect(*taken == 0, "the order was taken")
		back()
	})
}
