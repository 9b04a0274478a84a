package storebench

import (
	"encoding/binary"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

var oldMB = flag.Int("old", 500, "megabytes of orders to convert")

// BenchmarkConversion times the first start on a store of six shards that is laid out as v0.3.0's.
func BenchmarkConversion(b *testing.B) {
	cluster := &topology.Cluster{Shards: 6}
	for b.Loop() {
		parent := b.TempDir()
		writeOldStore(parent+"/store", cluster)
		before, most, done := folderBytes(parent, "*"), make(chan int64), make(chan struct{})
		go watchFolder(parent, done, most)

		began := time.Now()
		data := must(store.Open(parent+"/store", store.Options{Upgrade: layout.UpgradeChunk}))
		for shard := range topology.Shard(cluster.Shards) {
			_, _, err := data.Shard(cluster.SlotsOf(shard))
			check(err)
		}
		b.ReportMetric(time.Since(began).Seconds(), "convert-s")
		close(done)
		check(data.Close())
		b.ReportMetric(float64(before)/1e6, "before-MB")
		b.ReportMetric(float64(<-most)/1e6, "most-MB")
		b.ReportMetric(float64(folderBytes(parent, "*"))/1e6, "after-MB")
	}
}

func watchFolder(dir string, done <-chan struct{}, result chan<- int64) {
	for most := int64(0); ; most = max(most, folderBytes(dir, "*")) {
		select {
		case <-done:
			result <- most
			return
		case <-time.After(100 * time.Millisecond):
		}
	}
}

func writeOldStore(dir string, cluster *topology.Cluster) {
	options := &pebble.Options{DisableWAL: true, FormatMajorVersion: pebble.FormatValueSeparation, MemTableSize: 256 << 20}
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 512, MaxBlobReferenceDepth: 20, TargetGarbageRatio: 1}
	}
	db, s := must(pebble.Open(dir, options)), newShop(false)
	slotKey := func(slot topology.Slot, space store.Space) []byte {
		return append(binary.BigEndian.AppendUint16(nil, uint16(slot)), byte(space))
	}
	for i := range *oldMB * 1e6 / orderBytes {
		u := user{tag: fmt.Append(nil, "us-west/u", i%10_000)}
		key := u.order(uint32(i))
		stored := binary.BigEndian.AppendUint32(slotKey(partition.Slot(partition.Of(key)), store.Records), uint32(partition.Hash(key)))
		const stringKind, versionBytes = 1, 8
		check(db.Set(append(stored, key...), append([]byte{stringKind}, s.noise(versionBytes+orderBytes)...), pebble.NoSync))
	}
	for shard := range topology.Shard(cluster.Shards) {
		slots, stamp := cluster.SlotsOf(shard), wire.Version(1).Encoder(nil)
		wire.Int(&stamp, &slots.End)
		wire.Int(&stamp, new(uint64(1)))
		stamp.Bytes(new([]byte("meta")))
		check(db.Set(slotKey(slots.First, 0), stamp.Buffer(), pebble.NoSync))
	}
	check(db.Flush())
	check(db.Close())
}
