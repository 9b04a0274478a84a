package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/storage/store"
	"github.com/homestead-db/homestead/internal/storage/wal"
)

const (
	logDir = "log"
	// The real log pads each sync to a block, so its segments hold far fewer records.
	padding         = 32
	maxSegmentBytes = 256 << 10

	sectorBytes       = 512
	recordHeaderBytes = 8 // before each record of the real log
)

// files are a disk with the real log and the real store, on a file system in memory.
//
// Both have goroutines, which must not sway a run. The store's only merge tables.
// The log's deletes released segments, and a copy finishes that work for it.
type files struct {
	fs    *vfs.MemFS
	store *store.Store
	*wal.Log

	records   []wal.Location
	synced    int    // of the records
	released  uint32 // the first segment that is not
	cleanFrom uint32
}

func (f *files) open(l layout) (*store.Store, openLog, error) {
	var err error
	f.store, err = store.Open("store", store.Options{
		FS: f.fs, MemoryBytes: l.limits.DirtyBytes, Repeatable: true, Now: func() time.Time { return time.Time{} },
	})
	if err != nil {
		return nil, nil, err
	}
	f.store.Hurry() // or else it would sleep
	return f.store, func(replay host.Replay) (host.Disk, error) {
		f.records = nil
		options := wal.Options{FS: f.fs, SegmentBytes: min(padding*l.segmentBytes, maxSegmentBytes)}
		f.Log, err = wal.Open(logDir, options, func(record []byte, at wal.Location) error {
			f.records = append(f.records, at)
			return replay(record, at)
		})
		f.synced, f.released = len(f.records), 0
		return f, err
	}, nil
}

// Append implements host.Disk.
func (f *files) Append(head, body []byte) wal.Location {
	f.records = append(f.records, f.Log.Append(head, body))
	return f.records[len(f.records)-1]
}

// Sync implements host.Disk.
func (f *files) Sync() error {
	f.synced = len(f.records)
	return f.Log.Sync()
}

// Release implements host.Disk.
func (f *files) Release(before uint32) {
	if f.synced > 0 {
		f.released = max(f.released, min(before, f.records[f.synced-1].Segment))
		f.Log.Release(f.released)
	}
}

// Purge implements host.Disk.
func (f *files) Purge() uint32 {
	f.cleanFrom = f.Log.Purge()
	return f.cleanFrom
}

// Purged implements host.Disk. The real log would answer by how far its goroutine has got.
func (f *files) Purged() bool { return f.released >= f.cleanFrom }

func (f *files) queue() (begin func()) { return func() {} }

func (f *files) copy() disk {
	kept := slices.DeleteFunc(slices.Clone(f.records[:f.synced]), func(at wal.Location) bool { return at.Segment < f.released })
	clone := &files{fs: f.fs.CrashClone(vfs.CrashCloneCfg{}), records: kept, synced: len(kept)}
	if f.released > 0 {
		for segment := range f.released {
			if err := clone.fs.Remove(segmentPath(segment)); !errors.Is(err, fs.ErrNotExist) {
				must(err)
			}
		}
		dir, err := clone.fs.OpenDir(logDir)
		must(err)
		must(errors.Join(dir.Sync(), dir.Close()))
	}
	return clone
}

// crash sometimes comes just as a sync is ending, and may tear its last record.
func (f *files) crash(random *rand.Rand) disk {
	syncing := f.synced < len(f.records) && random.IntN(3) == 0
	if syncing {
		must(f.Sync())
	}
	left := f.copy().(*files)
	if syncing && random.IntN(2) == 0 {
		left.loseLastSector()
	}
	return left
}

// loseLastSector leaves other bytes in the one where the last record begins. The log would take a single wrong byte for damage.
func (f *files) loseLastSector() {
	sector := f.records[f.synced-1]
	sector.Offset -= sector.Offset % sectorBytes
	f.records = slices.DeleteFunc(f.records, func(at wal.Location) bool {
		return at.Segment == sector.Segment && at.Offset+recordHeaderBytes+at.Length > sector.Offset
	})
	f.synced = len(f.records)
	f.invert(sector, sectorBytes)
}

func (f *files) tear(random *rand.Rand) {
	if f.synced > 0 {
		f.garble(f.synced - 1 - random.IntN(min(f.synced, pick(random, 3, f.synced))))
	}
}

// garble spoils a record's checksum.
func (f *files) garble(record int) {
	at := f.records[record]
	f.records, f.synced = slices.Delete(f.records, record, record+1), f.synced-1
	f.invert(at, 1)
}

func (f *files) invert(at wal.Location, bytes int) {
	file, err := f.fs.OpenReadWrite(segmentPath(at.Segment), vfs.WriteCategoryUnspecified)
	must(err)
	b := make([]byte, bytes)
	_, unread := file.ReadAt(b, int64(at.Offset))
	for i := range b {
		b[i] = ^b[i]
	}
	_, unwritten := file.WriteAt(b, int64(at.Offset))
	must(cmp.Or(unread, unwritten, file.Sync(), file.Close()))
}

func (f *files) close() { must(errors.Join(f.Close(), f.store.Close())) }

func segmentPath(segment uint32) string { return fmt.Sprintf("%s/%010d.log", logDir, segment) }

// must is for errors that no simulated fault gives cause for.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
