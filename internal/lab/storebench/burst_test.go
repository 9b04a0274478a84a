package storebench

import (
	"context"
	"encoding/binary"
	"flag"
	"math"
	"runtime"
	"runtime/pprof"
	"sync"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/store"
)

var (
	burstSeconds = flag.Int("burst-seconds", 600, "of writes, for BenchmarkBurst")
	burstShards  = flag.Int("burst-shards", 4, "that it gives the node")
)

// One of 192 shards, for 40 million users who write 900,000 times a second.
const (
	burstUsers, burstSlots = 208_000, topology.Slots / 192
	burstWritesPerSecond   = 18_750
	burstVisits            = 20_000 // under way
	burstVisitWrites       = 10
	burstEntryWrites       = 20
	burstReplicaBytes      = 8 << 30 / 12
)

// BenchmarkBurst has a node's store take a long burst of writes as fast as it can, with checkpoints, merges and all
// other upkeep. The node leads every third shard. Run it with -benchtime 1x. In a profile, its samples have the label "burst".
func BenchmarkBurst(b *testing.B) {
	h := newShopOf(burstUsers, topology.SlotRange{End: burstSlots}, true).homes[0]
	h.has = func(*user) bool { return true }
	h.measureBurst(b, h.recordVisits(*burstSeconds*burstWritesPerSecond))
}

func (s *home) measureBurst(b *testing.B, entries [][]byte) {
	runtime.GC()
	cpu, written := usage()
	var applying time.Duration
	dir := b.TempDir()
	pprof.Do(b.Context(), pprof.Labels("burst", "yes"), func(ctx context.Context) {
		data := must(store.Open(dir, store.Options{MemoryBytes: int64(*burstShards) * burstReplicaBytes}))
		data.Hurry()
		applying = s.burst(ctx, data, entries)
		check(data.Close()) // which waits for a merge
	})
	cpuNow, writtenNow := usage()
	writes := float64(len(entries) * burstEntryWrites * *burstShards)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(applying)/writes, "apply-ns/write")
	b.ReportMetric(float64(cpuNow-cpu-applying)/writes, "save-ns/write")
	b.ReportMetric(float64(writtenNow-written)/writes, "disk-B/write")
	b.ReportMetric(float64(folderBytes(dir, "*"))/writes, "kept-B/write")
}

// recordVisits returns the effects of so many writes, as the entries of a log.
func (s *home) recordVisits(writes int) (entries [][]byte) {
	visits := make([]*user, burstVisits)
	for range writes / burstEntryWrites {
		for range burstEntryWrites {
			u := &visits[s.random.IntN(len(visits))]
			if *u == nil || s.random.IntN(burstVisitWrites) == 0 {
				*u = s.visitor(1)
			}
			s.shopAs(*u)
		}
		entries, s.effects = append(entries, append([]byte(nil), s.effects...)), s.effects[:0]
	}
	return entries
}

// burst gives each shard the same entries, moved to its own slots. It returns the time that applying them took.
func (s *home) burst(ctx context.Context, data *store.Store, entries [][]byte) time.Duration {
	type replica struct {
		*store.Bank
		saving sync.WaitGroup
		saveAt int64
	}
	replicas := make([]replica, *burstShards)
	for i := range replicas {
		first := topology.Slot(i) * burstSlots
		bank, _, err := data.Shard(topology.SlotRange{First: first, End: first + burstSlots})
		check(err)
		bank.SetWarm(i%3 == 1)
		replicas[i].Bank = bank
		defer replicas[i].saving.Wait()
	}
	var tending sync.WaitGroup
	defer tending.Wait()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var effects []byte
	began := threadTime()
	for n, entry := range entries {
		for i := range replicas {
			effects = append(effects[:0], entry...)
			for transaction := range store.Transactions(effects) {
				binary.LittleEndian.PutUint16(transaction, binary.LittleEndian.Uint16(transaction)+uint16(i)*burstSlots)
			}
			r := &replicas[i]
			if check(r.Apply(effects)); r.DirtyBytes() > r.saveAt {
				r.saving.Wait()
				cp := r.Freeze(nil)
				r.saving.Go(func() { check(cp.Write()) })
				r.saveAt = *checkpointMiB<<20/2 + s.random.Int64N(*checkpointMiB<<20)
			}
		}
		if n%(burstWritesPerSecond/burstEntryWrites) == 0 {
			tending.Wait()
			tending.Go(func() {
				data.TendMemory()
				check(data.Reclaim(ctx, func() int64 { return math.MaxInt32 }))
			})
		}
	}
	return threadTime() - began
}
