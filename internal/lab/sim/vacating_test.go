package sim

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/storage/store"
)

const (
	gaveUpHeader      = "giving up a header"
	refusedBelowFloor = "refusing a call that may be older than a header that was given up"
)

// storedKeys counts the keys in a space of a partition's slot, in all replicas together.
func (w *world) storedKeys(space store.Space, name string) (n int) {
	for _, p := range w.nodes() {
		data, _ := p.cells()[0].Snapshot()
		err := data.Walk(partition.Slot([]byte(name)), space, nil, func(key, _ []byte) bool {
			if !partition.IsFloor(key) {
				n++
			}
			return true
		})
		data.Close()
		w.expect(err == nil, "%v", err)
	}
	return n
}

func (w *world) runOn(via *process, key string, words ...string) string {
	return w.runCommand(via, []byte(key), partition.Slot([]byte(key)), words...)
}

func (w *world) epochOf(name string) int64 {
	r := w.must(w.send(w.gateway(usWest), &request{Op: history.Op{Kind: history.Route, Partition: name}}))
	epoch, err := strconv.ParseInt(r.Epoch, 10, 64)
	w.expect(err == nil, "%v", err)
	return epoch
}

func TestExpiredKeysLeaveNothing(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.limits.SweepKeys = 1 << 15
	playOn(t, l, 1, func(w *world) {
		replicas := len(w.nodes())
		doomed := []string{"a", "b", "c", "d", "e", "f"}
		for _, key := range doomed {
			w.runOn(w.gateway(usWest), key, "SET", key, "1", "EX", "2")
		}
		w.runOn(w.gateway(usWest), "kept", "SET", "kept", "1")
		w.must(w.move(w.gateway(usWest), w.homed(usWest, "gone"), euWest))
		before := w.epochOf("a")
		w.expect(w.storedKeys(store.Headers, "a") == replicas, "not every replica has a header")

		w.await(120*second, func() string {
			for _, key := range append(doomed, w.homed(usWest, "gone")) {
				if n := w.storedKeys(store.Records, key) + w.storedKeys(store.Members, key) + w.storedKeys(store.Headers, key); n > 0 {
					return fmt.Sprintf("%d keys are left of %s", n, key)
				}
			}
			return ""
		})
		w.expect(w.storedKeys(store.Headers, "kept") == replicas, "a partition with a key gave up its header")
		after := w.epochOf("a")
		w.expect(after>>32 >= before>>32+1, "the epoch went from %d to %d", before, after)
	})
}

// floorMate returns another partition that has the same floor.
func (w *world) floorMate(name string, home topology.Region) string {
	for i := 0; ; i++ {
		if mate := w.homed(home, fmt.Sprint(i)); partition.Slot([]byte(mate)) == partition.Slot([]byte(name)) {
			return mate
		}
	}
}

// Each rise of the floor leaves some writes under way that were sent under the last.
func TestRisingFloorCostsItsOtherPartitionsNothing(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		name := w.homed(usWest, "user")
		mate, busy := w.floorMate(name, usWest), w.probe(w.gateway(usEast), name, false)
		for range 8 {
			w.must(w.move(w.gateway(usWest), mate, euWest))
			for range 2 {
				w.run(400 * millisecond)
				w.vacate(mate)
			}
			w.run(400 * millisecond)
		}
		w.stop(busy)
		w.expect(w.coverage[gaveUpHeader] == 8 && w.coverage[refusedBelowFloor] == 0 && busy.failure() == "", "%s, with %v", busy.failure(), w.coverage)
	})
}

// The walk takes over an hour here, and meets the partition while that is still too young.
func TestAHeaderIsGivenUpWithoutASecondWalk(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		ahead := topology.Slot(w.now/second+5) * 4
		var idle, used string
		for i := 0; used == ""; i++ {
			if name := w.homed(usWest, fmt.Sprint(i)); partition.Slot([]byte(name))/4 == ahead/4 {
				idle, used = name, idle
				w.must(w.move(w.gateway(usWest), name, euWest))
			}
		}
		w.run(15 * second)
		w.must(w.write(w.gateway(euWest), used))
		w.run(13 * second)
		w.expect(w.coverage[gaveUpHeader] == 0, "%s gave up its header early", idle)
		w.run(25 * second)
		w.expect(w.coverage[gaveUpHeader] == 1, "%d headers were given up", w.coverage[gaveUpHeader])
	})
}
