package storebench

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

var crowd = flag.Int("users", 1_000_000, "for BenchmarkUsers")

// BenchmarkUsers gives each user a cart of four items and a balance. It reports the memory that they take,
// how long a collection then lasts, and the time to look a cart up in batches of 32. Run it with -benchtime 1x.
func BenchmarkUsers(b *testing.B) {
	data := must(store.Open(b.TempDir(), store.Options{MemoryBytes: 64 << 30}))
	defer func() { check(data.Close()) }()
	data.Hurry()
	s := home{slots: topology.SlotRange{End: topology.Slots}}
	s.open(data)
	userOf := func(n int) *user {
		tag := strconv.AppendInt([]byte("us-west/u"), int64(n), 10)
		return &user{tag: tag, slot: partition.Slot(tag)}
	}
	item := make([]byte, 48)
	for n := range *crowd {
		u := userOf(n)
		s.write(u, false, words("HSET", u.key("cart"), "1", item, "2", item), words("INCRBY", u.key("balance"), "1000"))
		s.write(u, false, words("HSET", u.key("cart"), "3", item, "4", item))
		if s.effects = s.effects[:0]; s.shard.DirtyBytes() > 128<<20 || n == *crowd-1 {
			check(s.shard.Freeze(nil).Write())
		}
	}
	b.ReportMetric(float64(data.Stats().CachedBytes)/float64(*crowd), "B/user")
	runtime.GC()
	began := time.Now()
	runtime.GC()
	b.ReportMetric(time.Since(began).Seconds()*1000, "collection-ms")

	const batches, batchKeys = 20_000, 32
	var glances store.Glances
	var values []byte
	var spent time.Duration
	for range batches {
		var users [batchKeys]*user
		var keys [batchKeys][]byte
		for i := range users {
			users[i] = userOf(rand.IntN(*crowd))
			keys[i] = layout.AppendRecordKey(nil, users[i].key("cart"))
		}
		began := time.Now()
		for i, u := range users {
			glances.Add(s.shard, u.slot, u.tag, keys[i], true)
		}
		if values = glances.Take(values[:0]); glances.All[0].Value == nil {
			b.Fatal("a cart is not in memory")
		}
		glances.Reset()
		spent += time.Since(began)
	}
	b.ReportMetric(float64(spent)/batches/batchKeys, "ns/op")
}
