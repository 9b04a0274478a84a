package storebench

import (
	"fmt"
	"math"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/lab/bench/driver"
	"github.com/homestead-db/homestead/internal/lab/bench/ledger"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// BenchmarkPages is the leader of one shard in six, through ten minutes of orders.json at 400,000 operations a
// second. It has no page cache, and reports how many reads of the disk a page takes. Run it with -benchtime 1x.
func BenchmarkPages(b *testing.B) {
	const users, oldOrders, ordersPerSecond, pagesPerSecond, minutes = 16_667, 50, 700, 303, 10
	var skipped time.Duration // of the seconds, whose work takes less
	tick := func() time.Time { return time.Now().Add(skipped) }
	s, device := newShopOf(users, slots, referenceGoods(true)), must(store.NewDevice())
	data := must(store.Open(b.TempDir(), store.Options{MemoryBytes: *memoryMiB << 20, Now: tick}))
	defer func() { check(device.Close()); check(data.Close()) }()
	s.open(data)
	data.Hurry()
	save := func() {
		if s.shard.DirtyBytes() > min(*memoryMiB<<20/8, 28<<20) {
			check(s.shard.Freeze(nil).Write())
		}
	}
	for i := range users * oldOrders {
		u := &s.users[i%users]
		s.apply(u, s.setOrder(u, u.orders, ledger.Placed))
		u.orders++
		save()
	}
	for b.Loop() {
		began, _ := usage()
		for minute := 1; minute <= minutes; minute++ {
			var reads uint64
			for range 60 {
				second := time.Now()
				for range ordersPerSecond { // each of which takes the two before it a stage further
					u := s.visitor(1)
					for stage := range uint32(3) {
						s.apply(u, s.setOrder(u, u.orders-stage, ledger.Stage(stage)))
					}
					u.orders++
				}
				reads -= data.Reads().Disk.Load()
				for range pagesPerSecond {
					s.readPage(s.visitor(regions), device)
				}
				reads += data.Reads().Disk.Load()
				save()
				check(data.Reclaim(b.Context(), func() int64 { return math.MaxInt64 }))
				skipped += max(0, time.Second-time.Since(second))
			}
			if minute <= 2 || minute == minutes {
				b.ReportMetric(float64(reads)/60/pagesPerSecond, fmt.Sprint("reads/page-in-minute-", minute))
			}
		}
		ended, _ := usage()
		b.ReportMetric((ended - began).Seconds(), "cpu-s")
	}
}

func (s *shop) readPage(u *user, device *store.Device) {
	files := s.shard.HoldFiles()
	for _, f := range files.Files() {
		fd, _ := f.Fd()
		check(unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED))
	}
	files.Release()
	args := words("MGET")
	for i := range uint32(driver.PageOrders) {
		args = append(args, u.order(u.orders-1-i))
	}
	for loaded := (*store.ReadSet)(nil); ; {
		s.shard.Begin(&s.tx, u.slot)
		s.tx.Use(loaded)
		s.tx.StayInMemory()
		if s.reply, _ = s.runner.Run(&command.Program{Commands: [][][]byte{args}}, &s.tx, s.env(u), s.reply[:0]); s.tx.End() == nil {
			return
		}
		loaded = s.tx.ReadSet()
		var done bool
		if !device.Start(loaded, func() { done = true }) {
			check(loaded.Load())
			continue
		}
		for device.Submit(); !done; device.Collect(func(done func()) { done() }) {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(device.Signal()), Events: unix.POLLIN}}, -1)
			_, _ = unix.Read(device.Signal(), make([]byte, 8))
		}
	}
}
