package storebench

import (
	"flag"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/store"
)

var (
	sizes     = flag.String("sizes", "0.15,1.5", "gigabytes of orders to measure at")
	memoryMiB = flag.Int64("memory", 256, "the store's, in MiB")
)

// BenchmarkGrowth grows a shard by the reference workload's writes, and at each size reports what
// it costs to write, to read, to keep, to restart and to copy. Run it with -benchtime 1x.
func BenchmarkGrowth(b *testing.B) {
	for _, format := range []string{"noise", "json"} {
		b.Run(format, func(b *testing.B) {
			r := &run{shop: newShop(format == "json"), dir: b.TempDir(), disk: &meteredDisk{FS: vfs.Default}}
			r.start()
			defer func() { check(r.data.Close()) }()
			for size := range strings.SplitSeq(*sizes, ",") {
				b.Run(size+"GB", func(b *testing.B) {
					for b.Loop() {
						r.measure(b, int64(must(strconv.ParseFloat(size, 64))*1e9))
					}
					b.ReportMetric(0, "ns/op")
				})
			}
		})
	}
}

type run struct {
	*shop
	dir  string
	disk *meteredDisk
	data *store.Store
}

func (r *run) start() {
	r.data = must(store.Open(r.dir, store.Options{FS: r.disk, MemoryBytes: *memoryMiB << 20}))
	r.open(r.data)
}

func (r *run) measure(b *testing.B, payloadBytes int64) {
	r.data.SetThrifty(true) // days of writes come in minutes, so merges must not rest
	_, written := usage()
	writes := r.growTo(payloadBytes)
	r.data.SetThrifty(false)
	r.data.Hurry()
	for range 3 { // which indexes a day of ONCE ids
		check(r.data.Reclaim(b.Context(), func() int64 { return 1 << 40 }))
	}
	_, writtenNow := usage()
	b.ReportMetric(float64(writtenNow-written)/float64(writes), "disk-B/write")

	check(r.data.Close())
	for name, pattern := range map[string]string{"all": "*", "history": "*.history", "tables": "*.sst"} {
		b.ReportMetric(float64(folderBytes(r.dir, pattern))/float64(payloadBytes), name+"/payload")
	}
	r.shard, r.pending, r.data, r.tx = nil, nil, nil, store.Tx{}
	emptyHeap, began := heapBytes(), time.Now()
	r.start()
	b.ReportMetric(time.Since(began).Seconds(), "open-s")
	check(r.shard.Preload())
	b.ReportMetric(time.Since(began).Seconds(), "preload-s")

	r.measureReads(b, "cold-order", 20_000, r.readOldOrder)
	for range 200_000 {
		r.readOldOrder()
		r.readCart()
	}
	r.measureReads(b, "order", 100_000, r.readOldOrder)
	r.measureReads(b, "absent", 100_000, r.readAbsentKey)
	r.measureReads(b, "cart", 100_000, r.readCart)
	b.ReportMetric(float64(heapBytes()-emptyHeap)/(1<<20), "heap-MiB")

	snapshot := r.shard.Snapshot()
	defer snapshot.Close()
	began, reads := time.Now(), r.disk.reads.Load()
	must(snapshot.Digest())
	b.ReportMetric(float64(payloadBytes)/1e6/time.Since(began).Seconds(), "digest-MB/s")
	b.ReportMetric(float64(r.disk.reads.Load()-reads)/float64(payloadBytes/orderBytes), "digest-reads/order")
}

func (r *run) measureReads(b *testing.B, name string, count int, read func()) {
	reads, pages := r.disk.reads.Load(), r.disk.pages.Load()
	for range count {
		read()
	}
	b.ReportMetric(float64(r.disk.reads.Load()-reads)/float64(count), fmt.Sprint("reads/", name))
	b.ReportMetric(float64(r.disk.pages.Load()-pages)*pageBytes/1024/float64(count), fmt.Sprint("KiB/", name))
}
