package sim

import (
	"log/slog"
	"testing"

	"github.com/homestead-db/homestead/internal/base/pool"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/storage/marks"
	"github.com/homestead-db/homestead/internal/storage/store"
	"github.com/homestead-db/homestead/internal/transport"
)

// The fuzz tests start from what a real cluster sent and stored.

// eventfulWorld returns a cluster that has been through a takeover, a rebuild and
// a load, and one frame of each size that it sent.
func eventfulWorld(f *testing.F) (w *world, frames map[int][]byte) {
	w, frames = newWorld(newRandom(1), crampedLayout(), Trace{}), make(map[int][]byte)
	w.network.eavesdrop = func(_, _ *process, frame []byte) { frames[len(frame)] = frame }
	err := w.attempt(func() {
		w.await(recoveryTime, w.unsettled)
		clients := w.startWorkload(400*millisecond, 0.1)
		w.wipe(append(w.nodesIn(euNorth), w.nodesIn(usEast)[2])...)
		w.run(5 * second)
		clients.stopped = true
		w.conclude()
	})
	if err != nil {
		f.Fatal(err)
	}
	w.network.eavesdrop = nil
	return w, frames
}

func FuzzFrame(f *testing.F) {
	w, frames := eventfulWorld(f)
	for size, frame := range frames {
		if size < 200 || size%16 == 0 {
			f.Add(frame)
		}
	}
	leader, sender := w.leader(usWest).life, w.gateway(usWest)
	w.cut([]*process{leader.process}, outward, w.processes)
	f.Fuzz(func(t *testing.T, frame []byte) {
		if err := w.attempt(func() { _, _ = leader.host.Accept(sender.node.ID, transport.Writes, pool.Clone(frame), nil) }); err != nil {
			t.Fatal(err)
		}
	})
}

// open starts a host on a folder. It may refuse to, but not panic.
func open(t *testing.T, p *process, disk *model) {
	env := &life{process: &process{world: p.world, node: p.node, folder: &folder{disk: disk}}, origin: second}
	err := p.attempt(func() {
		h, err := host.New(host.Config{
			Cluster: p.cluster, Self: p.node, Store: disk.store, Marks: marks.Private(p.shards), KeptSegments: p.keptSegments, Limits: p.limits,
			OpenDisk:      func(replay host.Replay) (host.Disk, error) { return disk.log.open(p.segmentBytes, replay) },
			Founding:      founding.Storage{Saved: p.folder.founding},
			SaveDirectory: func([]byte) {}, Env: env, Logger: slog.New(slog.DiscardHandler),
		})
		if err == nil {
			h.Advance()
			for _, c := range h.Cells() {
				c.Status()
			}
		}
	})
	p.queue = queue{}
	if err != nil {
		t.Fatal(err)
	}
}

func FuzzLogRecord(f *testing.F) {
	w, _ := eventfulWorld(f)
	p := w.leader(usWest)
	for i, r := range p.model().log.records {
		f.Add(uint8(i), r.data)
	}
	f.Fuzz(func(t *testing.T, place uint8, data []byte) {
		disk := p.model().keep(0)
		disk.log.records[int(place)%len(disk.log.records)].data = data
		open(t, p, disk)
	})
}

func FuzzCheckpoint(f *testing.F) {
	w, _ := eventfulWorld(f)
	shardOf := func(t testing.TB, s *store.Store) (*store.Bank, []byte) {
		shard, checkpoint, err := s.Shard(w.cluster.SlotsOf(0))
		if err != nil {
			t.Fatal(err)
		}
		return shard, checkpoint
	}
	for _, p := range w.nodes() {
		_, checkpoint := shardOf(f, p.model().store.Reopen())
		f.Add(checkpoint)
	}
	p := w.leader(usWest)
	f.Fuzz(func(t *testing.T, checkpoint []byte) {
		disk := p.model().keep(0)
		shard, _ := shardOf(t, disk.store)
		if err := shard.Freeze(checkpoint).Write(); err != nil {
			t.Fatal(err)
		}
		open(t, p, disk.keep(0))
	})
}
