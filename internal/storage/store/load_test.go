package store

import (
	"math/rand/v2"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// The load on one node of a busy shop.
const (
	loadUsers           = 1_000_000
	loadShards          = 24
	loadWarmShards      = 8 // a node leads a third of its cells
	loadWritesPerSecond = 100_000
	loadReadsPerSecond  = 85_000
	loadCheckpointEvery = 30 // seconds
	loadMemoryBytes     = 2 << 30
)

// A shop makes that load's effects. Three writes in four replace a cart. The
// fourth is a checkout: an order, a balance and an outcome, and the cart goes.
type shop struct {
	random *rand.Rand
	noise  []byte
	serial int64
	key    []byte
}

func newShop() *shop {
	s := &shop{random: rand.New(rand.NewPCG(1, 2)), noise: make([]byte, 256<<10)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(s.noise)
	return s
}

func loadShardSlots(shard int) topology.SlotRange {
	return (&topology.Cluster{Shards: loadShards}).SlotsOf(topology.Shard(shard))
}

func (s *shop) user(slots topology.SlotRange) (user int64, slot topology.Slot) {
	slot = slots.First + topology.Slot(s.random.IntN(int(slots.End-slots.First)))
	return s.random.Int64N(loadUsers/topology.Slots)*topology.Slots + int64(slot), slot
}

func (s *shop) name(kind string, user int64) []byte {
	s.key = append(strconv.AppendInt(append(append(s.key[:0], kind...), ":{u"...), user, 10), '}')
	return s.key
}

func (s *shop) value(size int) []byte { return s.noise[s.random.IntN(len(s.noise)-size):][:size] }

func (s *shop) appendWrite(effects []byte, slots topology.SlotRange) []byte {
	user, slot := s.user(slots)
	s.serial++
	return appendTransaction(effects, slot, func(buf []byte) []byte {
		if s.serial%4 != 0 {
			return appendRecord(buf, opPut, Records, s.name("cart", user), s.value(250))
		}
		buf = appendRecord(buf, opPut, Records, strconv.AppendInt(s.name("order", user), s.serial, 10), s.value(650))
		buf = appendRecord(buf, opPut, Records, s.name("balance", user), s.value(20))
		buf = appendRecord(buf, opPut, Outcomes, strconv.AppendInt(s.name("", user), s.serial, 10), s.value(60))
		return appendRecord(buf, opDelete, Records, s.name("cart", user), nil)
	})
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkNodeLoad reports the cores that a node's storage takes, the making
// of the load included. An operation is one second of load, run as fast as
// compactions keep up. Try -benchtime 300x, which needs 10 GB of disk.
func BenchmarkNodeLoad(b *testing.B) {
	s := must(Open(b.TempDir(), Options{MemoryBytes: loadMemoryBytes}))
	defer func() { check(s.Close()) }()
	db := s.base.(*pebbleBase).db
	var shards [loadShards]*Shard
	for i := range shards {
		shards[i] = openShard(s, loadShardSlots(i))
		shards[i].SetWarm(i < loadWarmShards)
	}

	const rounds = 200 // a second
	var tx Tx
	var effects []byte
	var applying, reading, checkpointing time.Duration
	shop, second, start := newShop(), 0, cpuTime()
	for ; b.Loop(); second++ {
		for range rounds {
			for shard := range loadShards {
				effects = effects[:0]
				for range loadWritesPerSecond/rounds/loadShards + 1 {
					effects = shop.appendWrite(effects, loadShardSlots(shard))
				}
				began := time.Now()
				check(shards[shard].Apply(effects))
				applying += time.Since(began)
			}
			began := time.Now()
			for i := range loadReadsPerSecond / rounds {
				user, slot := shop.user(loadShardSlots(i % loadWarmShards))
				shards[i%loadWarmShards].Begin(&tx, slot)
				tx.Get(Records, shop.name([]string{"cart", "cart", "balance"}[i%3], user))
				check(tx.End())
			}
			reading += time.Since(began)
		}
		if shard := second % loadCheckpointEvery; shard < loadShards {
			began := time.Now()
			check(shards[shard].Freeze(nil).Write())
			checkpointing += time.Since(began)
		}
		for db.Metrics().Compact.NumInProgress > 0 {
			time.Sleep(5 * time.Millisecond)
		}
	}
	seconds, metrics := float64(second), db.Metrics()
	total := metrics.Total()
	b.ReportMetric((cpuTime()-start).Seconds()/seconds, "cores")
	b.ReportMetric(applying.Seconds()/seconds, "apply-s/op")
	b.ReportMetric(reading.Seconds()/seconds, "read-s/op")
	b.ReportMetric(checkpointing.Seconds()/seconds, "checkpoint-s/op")
	b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted+total.BlobBytesFlushed+total.BlobBytesCompacted)/1e6/seconds, "written-MB/op")
	b.ReportMetric(float64(metrics.DiskSpaceUsage())/1e6, "disk-MB")
}
