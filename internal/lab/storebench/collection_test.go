package storebench

import (
	"math"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/bench/ledger"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// apply runs a command in the shop's own store.
func (s *shop) apply(u *user, args [][]byte) {
	s.writes++
	s.pending.Begin(&s.tx, u.slot)
	s.reply, _ = s.runner.Run(&command.Program{Commands: [][][]byte{args}}, &s.tx, s.env(u), s.reply[:0])
	s.effects = s.pending.Commit(&s.tx, uint64(s.writes), s.effects[:0])
	check(s.tx.End())
	check(s.shard.Apply(s.effects))
	s.pending.Release(uint64(s.writes))
}

func (s *shop) setOrder(u *user, n uint32, stage ledger.Stage) [][]byte {
	ledger.FillHistory(&s.request, uint64(u.number), n, stage, s.shape.Shape)
	return words("SET", u.order(n), s.request.Payload)
}

// BenchmarkCollection gives every user 40 orders, one at each checkpoint, deletes every other, and reports
// the CPU that it takes to collect the files, for each order that stays. Run it with -benchtime 1x.
func BenchmarkCollection(b *testing.B) {
	const users, orders = 20_000, 40
	s, data := newShopOf(users, slots, referenceGoods(true)), must(store.Open(b.TempDir(), store.Options{MemoryBytes: *memoryMiB << 20}))
	defer func() { check(data.Close()) }()
	s.open(data)
	data.Hurry()
	round := func(write func(u *user) [][]byte) {
		for i := range s.users {
			s.apply(&s.users[i], write(&s.users[i]))
		}
		check(s.shard.Freeze(nil).Write())
	}
	for n := range uint32(orders) {
		round(func(u *user) [][]byte { return s.setOrder(u, n, ledger.Placed) })
	}
	round(func(u *user) [][]byte {
		args := words("DEL")
		for n := uint32(0); n < orders; n += 2 {
			args = append(args, u.order(n))
		}
		return args
	})
	before, _ := data.Footprint()
	began, _ := usage()
	for b.Loop() {
		for range 3 {
			check(data.Reclaim(b.Context(), func() int64 { return math.MaxInt64 }))
		}
	}
	ended, _ := usage()
	after, _ := data.Footprint()
	b.ReportMetric(float64(ended-began)/(users*orders/2), "cpu-ns/order")
	b.ReportMetric(float64(after)/float64(before), "after/before")
}
