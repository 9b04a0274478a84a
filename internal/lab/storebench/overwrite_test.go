package storebench

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// BenchmarkOverwrites sets untagged keys at random, which history files can do nothing for, until
// it has written its data six times over. Run it with -benchtime 1x.
func BenchmarkOverwrites(b *testing.B) {
	for _, c := range []struct{ dataMB, valueBytes int }{{100, 4000}, {1000, 1000}, {1000, 4000}, {1000, 100_000}} {
		b.Run(fmt.Sprintf("%dMB/%dB", c.dataMB, c.valueBytes), func(b *testing.B) {
			for b.Loop() {
				overwrite(b, c.dataMB*1e6/c.valueBytes, c.valueBytes)
			}
		})
	}
}

func overwrite(b *testing.B, keys, valueBytes int) {
	dir := b.TempDir()
	data := must(store.Open(dir, store.Options{}))
	data.Hurry()
	shard, _, err := data.Shard(topology.SlotRange{End: topology.Slots})
	check(err)
	shard.SetWarm(true)
	pending, random, noise := shard.NewPending(), rand.New(rand.NewPCG(1, 2)), make([]byte, 64<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	var runner command.Runner
	var tx store.Tx
	var effects, reply []byte
	cpu, written := usage()
	writes := 6 * keys
	for i := range uint64(writes) {
		key := fmt.Append(nil, "key:", random.IntN(keys))
		p := command.Program{Commands: [][][]byte{{[]byte("SET"), key, noise[random.IntN(len(noise)-valueBytes):][:valueBytes]}}}
		pending.Begin(&tx, partition.Slot(key))
		reply, _ = runner.Run(&p, &tx, engine.Env{Partition: key, Seed: i + 1}, reply[:0])
		effects = pending.Commit(&tx, i+1, effects[:0])
		check(cmp.Or(tx.End(), shard.Apply(effects)))
		if pending.Release(i + 1); shard.DirtyBytes() > 28<<20 {
			check(data.Reclaim(b.Context(), func() int64 { return 1 << 40 })) // first, or it would find that writes have paused
			check(shard.Freeze(nil).Write())
		}
	}
	check(data.Close())
	cpuNow, writtenNow := usage()
	b.ReportMetric(float64((cpuNow-cpu).Microseconds())/float64(writes), "cpu-us/write")
	b.ReportMetric(float64(writtenNow-written)/float64(writes*valueBytes), "disk/written")
	b.ReportMetric(float64(folderBytes(dir, "*"))/float64(keys*valueBytes), "all/payload")
}
