package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/storage/headroom"
	"github.com/homestead-db/homestead/internal/storage/store"
)

func (w *world) keysOn(p *process, name string) (n int) {
	data, _ := p.cells()[0].Snapshot()
	defer data.Close()
	err := data.Walk(partition.Slot([]byte(name)), store.Records, nil, func(key, _ []byte) bool {
		if !partition.IsFloor(key) {
			n++
		}
		return true
	})
	w.expect(err == nil, "%v", err)
	return n
}

// The disk has room for 20 keys, and a reserve that holds as many again. It is given 80, which are later deleted.
func TestADiskThatWasTooSmallCatchesUpOnceTheDataFits(t *testing.T) {
	t.Parallel()
	// A sudden copy comes while all the keys are there, and is whole before the disk is next measured.
	for _, c := range []struct{ leads, sudden bool }{{}, {leads: true}, {sudden: true}} {
		playOn(t, referenceLayout(), 2, func(w *world) {
			name, via, small := w.homed(usWest, "user"), w.gateway(usWest), w.leader(usEast)
			if !c.leads {
				small = others(w.nodesIn(usEast), small)[0]
			}
			large := others(w.nodesIn(usEast), small)[0]
			measure := func(staging bool) {
				used := w.keysOn(small, name)
				if staging {
					used += w.keysOn(large, name)
				}
				switch small.room = headroom.Ample; {
				case used > 55:
					small.room = headroom.Exhausted
				case used > 50:
					small.room = headroom.Critical
				case used > 20:
					small.room = headroom.Overdrawn
				}
			}
			w.repeatedly(func() { measure(small.cells()[0].Status().Staged) })
			w.overhear = func(p *process, event string) { // as so small a copy takes next to no time
				if p == small && event == "rebuilding the replica from its leader" && !c.sudden {
					measure(true)
				}
			}
			for _, words := range [][]string{{"SET", "1"}, {"DEL"}} {
				for i := range 80 {
					key := fmt.Sprintf("%d{%s}", i, name)
					reply := w.runCommand(via, []byte(name), partition.Slot([]byte(name)), slices.Insert(slices.Clone(words), 1, key)...)
					w.expect(reply == "+OK\r\n" || reply == ":1\r\n", "%s gave %q", words[0], reply)
					w.run(100 * millisecond)
				}
				if c.sudden {
					w.run(15 * second)
				}
			}
			w.run(60 * second)
			w.expect(w.keysOn(small, name) == 0, "%s has not caught up, although no data is left", small.node.Name)
			w.awaitReady(usEast)
		})
	}
}

func TestADiskThatIsTooSmallSeldomCopiesAndStillMakesAQuorum(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		followers := others(w.nodesIn(usEast), w.leader(usEast))
		small := followers[0]
		w.fillDisks(headroom.Overdrawn, small)
		w.run(30 * second)
		copies := small.cells()[0].Counters().Rebuilds
		w.expect(copies <= 3, "%s began %d copies", small.node.Name, copies)

		// With a second region full the cell cannot step aside either, and has to take deletes.
		name, via := w.homed(usEast, "user"), w.gateway(usEast)
		key := "{" + name + "}"
		w.expect(w.runCommand(via, []byte(name), partition.Slot([]byte(name)), "SET", key, "1") == "+OK\r\n", "a write failed")
		w.fillDisks(headroom.Full, w.nodesIn(usWest)...)
		w.kill(others(others(w.nodesIn(usEast), small), w.leader(usEast))...)
		w.run(2 * second)
		w.expect(w.runCommand(via, []byte(name), partition.Slot([]byte(name)), "DEL", key) == ":1\r\n", "a delete failed")
		w.expect(w.keysOn(w.leader(usEast), name) == 0, "the cell did not take the delete")
	})
}

// The disk has no room while it has the old data, and the cluster has deleted all of that.
func TestADiskWhoseReserveIsGoneCatchesUpOnceTheDataFits(t *testing.T) {
	t.Parallel()
	playBug(t, "small-disk-stays-aside", referenceLayout(), "has not caught up", func(w *world) {
		name, via, small := w.homed(usWest, "user"), w.gateway(usWest), others(w.nodesIn(usEast), w.leader(usEast))[0]
		runOnEach := func(want string, words ...string) {
			for i := range 20 {
				key := fmt.Sprintf("%d{%s}", i, name)
				reply := w.runCommand(via, []byte(name), partition.Slot([]byte(name)), slices.Insert(slices.Clone(words), 1, key)...)
				w.expect(reply == want, "%s gave %q", words[0], reply)
			}
			w.run(3 * second)
		}
		runOnEach("+OK\r\n", "SET", "1")
		w.repeatedly(func() {
			if small.room = headroom.Ample; w.keysOn(small, name) > 0 {
				small.room = headroom.Exhausted
			}
		})
		w.run(3 * second)
		runOnEach(":1\r\n", "DEL")
		w.run(60 * second)
		w.expect(w.keysOn(small, name) == 0, "%s has not caught up, although no data is left", small.node.Name)
	})
}
