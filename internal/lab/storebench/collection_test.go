package storebench

import (
	"math"
	"testing"

	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/lab/bench/ledger"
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

// BenchmarkCollection gives every user 40 orders, one at each checkpoint, and reports the CPU that it takes to collect
// the files, for each order that stays. Every other order has been deleted, or else each has changed twice, and a
// seller has as many as 2,500 users. Run it with -benchtime 1x.
func BenchmarkCollection(b *testing.B) {
	const users, orders, sellerShare = 20_000, 40, 2_500
	b.Run("deleted", func(b *testing.B) {
		collect(b, users, users*orders/2, orders+1, func(s *shop, u *user, round uint32) {
			if round < orders {
				s.apply(u, s.setOrder(u, round, ledger.Placed))
				return
			}
			args := words("DEL")
			for n := uint32(0); n < orders; n += 2 {
				args = append(args, u.order(n))
			}
			s.apply(u, args)
		})
	})
	b.Run("changed", func(b *testing.B) {
		collect(b, users/2, (users/2+sellerShare)*orders, orders+2, func(s *shop, u *user, round uint32) {
			each := uint32(1)
			if u == &s.users[0] {
				each += sellerShare
			}
			for stage := ledger.Placed; stage <= ledger.Shipped; stage++ {
				for i, n := uint32(0), round-uint32(stage); i < each && n < orders; i++ {
					s.apply(u, s.setOrder(u, n*each+i, stage))
				}
			}
		})
	})
}

func collect(b *testing.B, users, staying int, rounds uint32, write func(s *shop, u *user, round uint32)) {
	s, data := newShopOf(users, slots, referenceGoods(true)), must(store.Open(b.TempDir(), store.Options{MemoryBytes: *memoryMiB << 20}))
	defer func() { check(data.Close()) }()
	s.open(data)
	s.shape.FinalStage = ledger.Shipped
	data.Hurry()
	for round := range rounds {
		for i := range s.users {
			write(s, &s.users[i], round)
		}
		check(s.shard.Freeze(nil).Write())
	}
	before, _ := data.Footprint()
	began, _ := usage()
	for b.Loop() {
		for range 3 {
			check(data.Reclaim(b.Context(), func() int64 { return math.MaxInt64 }))
		}
	}
	ended, _ := usage()
	after, _ := data.Footprint()
	b.ReportMetric(float64(ended-began)/float64(staying), "cpu-ns/order")
	b.ReportMetric(float64(after)/float64(before), "after/before")
	b.ReportMetric(float64(after)/float64(staying), "B/order")
}
