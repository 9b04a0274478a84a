package storebench

import (
	"bytes"
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/bench/ledger"
	"github.com/homestead-db/homestead/internal/storage/keycount"
	"github.com/homestead-db/homestead/internal/storage/store"
)

var (
	savedMiB      = flag.Int64("saved", 150, "of orders, for BenchmarkSaving")
	checkpointMiB = flag.Int64("checkpoint", 28, "applied between its checkpoints")
	savingUsers   = flag.Int("saving-users", 50_000, "that it has")
	savingMiB     = flag.Int64("saving-memory", 1024, "MiB that it may use")
	replicas      = flag.Int("replicas", 6, "that take turns in it")
	backlogKiB    = flag.Int64("backlog", 32<<10, "KiB that a follower applies together, or 0 for each entry")
)

// BenchmarkSaving has replicas of one of six shards take a workload's writes, which are made beforehand. They take
// turns, and so each finds the processor's caches as cold as in a node. It reports the processor's time for a write:
// on the loop, in applying a backlog, and for all else. Run it with -benchtime 1x.
func BenchmarkSaving(b *testing.B) {
	for name, shape := range map[string]goods{
		"noise": referenceGoods(false),
		"json":  referenceGoods(true),
		"shop":  {ledger.Shape{OrderBytes: 1800}, 200},
	} {
		b.Run(name, func(b *testing.B) {
			s := newShopOf(*savingUsers, topology.SlotRange{End: topology.Slots / 6}, shape)
			batches, writes := s.record(*savedMiB << 20)
			for _, role := range []string{"follower", "leader"} {
				b.Run(role, func(b *testing.B) {
					for b.Loop() {
						s.replay(b, batches, float64(writes)*float64(*replicas), role == "leader")
					}
					b.ReportMetric(0, "ns/op")
				})
			}
		})
	}
}

// record returns the effects of writes whose orders come to so many bytes.
func (s *shop) record(payloadBytes int64) (batches [][]byte, writes int64) {
	made := make(chan []byte)
	var making sync.WaitGroup
	for _, h := range s.homes {
		making.Go(func() { h.serve(payloadBytes/homes, made) })
	}
	go func() {
		making.Wait()
		close(made)
	}()
	for effects := range made {
		batches = append(batches, bytes.Clone(effects))
	}
	for _, h := range s.homes {
		writes += h.writes
	}
	s.homes = nil
	return interleave(batches, s.random), writes
}

// interleave spreads each visit's writes among those of the next few seconds, and cuts them into entries as small as a node's.
func interleave(batches [][]byte, random *rand.Rand) (entries [][]byte) {
	const spreadWrites, entryWrites = 100_000, 16
	var turns []topology.Slot
	bySlot := map[topology.Slot][][]byte{}
	for _, effects := range batches {
		for transaction := range store.Transactions(effects) {
			for w := range store.Writes(transaction) {
				turns, bySlot[w.Slot] = append(turns, w.Slot), append(bySlot[w.Slot], transaction)
				break
			}
		}
	}
	for some := range slices.Chunk(turns, spreadWrites) {
		random.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
	}
	for some := range slices.Chunk(turns, entryWrites) {
		var effects []byte
		for _, slot := range some {
			effects, bySlot[slot] = append(effects, bySlot[slot][0]...), bySlot[slot][1:]
		}
		entries = append(entries, effects)
	}
	return entries
}

func (s *shop) replay(b *testing.B, batches [][]byte, writes float64, leads bool) {
	var stores []*store.Store
	var banks []*store.Bank
	for range *replicas {
		data := must(store.Open(b.TempDir(), store.Options{MemoryBytes: *savingMiB << 20}))
		data.Hurry()
		s.open(data)
		s.shard.SetWarm(leads)
		stores, banks = append(stores, data), append(banks, s.shard)
	}
	runtime.GC()
	var loop, backlog time.Duration
	cpu, written := usage()
	for defers := !leads && *backlogKiB > 0; len(batches) > 0; {
		full := func() bool {
			return len(batches) == 0 || banks[0].DirtyBytes()-banks[0].BacklogBytes() >= *checkpointMiB<<20
		}
		loop += timeThread(func() {
			for ; !full() && banks[0].BacklogBytes() <= *backlogKiB<<10; batches = batches[1:] {
				for _, bank := range banks {
					if defers {
						check(bank.Defer(batches[0], keycount.Count{}, math.MaxInt64))
					} else {
						check(bank.Apply(batches[0]))
					}
				}
			}
		})
		for _, bank := range banks {
			backlog += timeThread(bank.ApplyBacklog)
		}
		if full() {
			for _, bank := range banks {
				check(bank.Freeze(nil).Write())
			}
		}
	}
	for _, data := range stores {
		check(data.Close()) // which waits for a merge
	}
	cpuNow, writtenNow := usage()
	b.ReportMetric(float64(loop)/writes, "loop-ns/write")
	b.ReportMetric(float64(backlog)/writes, "backlog-ns/write")
	b.ReportMetric(float64(cpuNow-cpu-loop-backlog)/writes, "save-ns/write")
	b.ReportMetric(float64(writtenNow-written)/writes, "disk-B/write")
}

func timeThread(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := threadTime()
	work()
	return threadTime() - began
}

func threadTime() time.Duration {
	var t unix.Timespec
	check(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t))
	return time.Duration(t.Nano())
}
