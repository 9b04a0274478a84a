package storebench

import (
	"math"
	"strconv"
	"testing"

	"github.com/homestead-db/homestead/internal/storage/store"
)

// BenchmarkMisses is the leader of a shard whose carts far exceed its memory. It has one lookup on disk
// for three writes, and reports the CPU for those, with their checkpoints and merges. Run it with -benchtime 1x.
func BenchmarkMisses(b *testing.B) {
	const carts, perCheckpoint, checkpoints = 800_000, 60_000, 40
	s, data := newShopOf(1, slots, referenceGoods(false)), must(store.Open(b.TempDir(), store.Options{MemoryBytes: 64 << 20}))
	defer func() { check(data.Close()) }()
	s.open(data)
	data.Hurry()
	key := func(cart int) []byte { return strconv.AppendInt([]byte("cart:{us-west/u"), int64(cart), 10) }
	write := func(cart int) {
		s.writes++
		s.pending.Begin(&s.tx, slots.First)
		s.tx.Put(store.Records, key(cart), s.noise(100))
		s.effects = s.pending.Commit(&s.tx, uint64(s.writes), s.effects[:0])
		check(s.tx.End())
		check(s.shard.Apply(s.effects))
		if s.pending.Release(uint64(s.writes)); s.writes%perCheckpoint == 0 {
			check(s.shard.Freeze(nil).Write())
			check(data.Reclaim(b.Context(), func() int64 { return math.MaxInt64 }))
		}
	}
	for cart := range carts {
		write(cart)
	}
	began, writtenBefore := usage()
	for b.Loop() {
		for i := range checkpoints * perCheckpoint {
			if write(s.random.IntN(carts)); i%3 == 0 {
				cart := key(s.random.IntN(carts))
				check(s.shard.Read(&s.tx, slots.First, func() { s.tx.Get(store.Records, cart) }))
			}
		}
	}
	ended, written := usage()
	b.ReportMetric((ended - began).Seconds(), "cpu-s")
	b.ReportMetric(float64(written-writtenBefore)/(checkpoints*perCheckpoint), "disk-B/write")
}
