package wal

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// The alternative to segments: Pebble as the log, one key for each record,
// ordered by cell and index, with range deletions to release them.
const pebbleCells = 24

func openPebbleLog(dir string) *pebble.DB {
	o := &pebble.Options{FormatMajorVersion: pebble.FormatNewest, MemTableSize: 64 << 20, L0StopWritesThreshold: 1000}
	o.Levels[0].BlockSize = 32 << 10
	o.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	return must(pebble.Open(dir, o))
}

func pebbleKey(buf []byte, cell, index int) []byte {
	return binary.BigEndian.AppendUint64(append(buf[:0], byte(cell)), uint64(index))
}

func BenchmarkPebbleLog(b *testing.B) {
	const keptSyncs = benchKeptBytes / (pebbleCells * benchRecordBytes)
	dir, record := b.TempDir(), benchRecord()
	db := openPebbleLog(dir)
	b.Run("sync", func(b *testing.B) {
		var key []byte
		report := measure(b)
		for index := 0; b.Loop(); index++ {
			batch := db.NewBatch()
			for cell := range pebbleCells {
				key = pebbleKey(key, cell, index)
				check(batch.Set(key, record, nil))
				if index > keptSyncs && index%2000 == 0 {
					check(batch.DeleteRange(pebbleKey(nil, cell, 0), pebbleKey(nil, cell, index-keptSyncs), nil))
				}
			}
			check(batch.Commit(pebble.Sync))
			check(batch.Close())
		}
		check(db.Close())
		report()
	})
	b.Run("open and scan", func(b *testing.B) {
		for range b.N / keptSyncs { // once, after a run long enough to fill the log
			db := openPebbleLog(dir)
			opened := b.Elapsed()
			it, size := must(db.NewIter(nil)), 0
			for it.First(); it.Valid(); it.Next() {
				size += len(must(it.ValueAndErr()))
			}
			b.Logf("opened in %v, and had scanned %d bytes by %v", opened, size, b.Elapsed())
			check(it.Close())
			check(db.Close())
		}
	})
}
