package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/sends"
)

func TestAShardThatSentBeforeAnUpgradeIsPurgedOnce(t *testing.T) {
	t.Parallel()
	for founded, want := range map[wire.Version]int{sends.SendersSince - 1: 1, 0: 0} {
		playSend(t, founded, want, want, (*world).finishUpgrade)
	}
}

func TestAShardThatSentIsPurgedAfterItsFoldersAreRestored(t *testing.T) {
	t.Parallel()
	playSend(t, 0, 0, 1, func(w *world) {
		m := w.unattendedMounts()
		m.restoreFolders()()
		m.settle()
	})
}

// playSend has a shard make a send, and counts the tombstones that it has before and after some change.
func playSend(t *testing.T, founded wire.Version, before, after int, change func(*world)) {
	w := newWorld(newRandom(1), crampedLayout(), flaggedTrace())
	w.outdated = founded
	w.play(t, 1, func(w *world) {
		expectTombstones := func(want int) {
			w.run(10 * second)
			shard := w.cluster.ShardOf(partition.Slot([]byte("ann")))
			for _, p := range w.nodes() {
				for _, c := range p.cells() {
					data, _ := c.Snapshot()
					found, err := command.Erasures(data, w.cluster.SlotsOf(c.Shard()))
					data.Close()
					w.expect(err == nil && (c.Shard() != shard || len(found) == want), "the sender's shard has %v (%v), and not %d", found, err, want)
				}
			}
		}
		w.callAll(w.processes[0], callOf(call.Write, "ann", []string{"INCR", "ann"}, []string{"HS.SEND", "SET", "bob", "secret"}))
		expectTombstones(before)
		change(w)
		expectTombstones(after)
	})
}
