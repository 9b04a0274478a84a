package sim

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/storage/store"
	"github.com/homestead-db/homestead/internal/storage/wal"
)

// A folder is all that a node has on disk.
type folder struct {
	disk
	founding  founding.Record
	directory []byte
	// spoiled says that its store may have damage.
	spoiled bool
	// imprint is kept by a copy, as by a snapshot of a whole device. A test that copies files changes it.
	imprint uint64
}

// A disk holds a node's store and its log.
type disk interface {
	open(layout) (*store.Store, openLog, error)
	// queue notes that a job is asked for, and returns what begins it.
	queue() (begin func())
	// copy returns what is durable, and crash may add some of what is not.
	copy() disk
	crash(*rand.Rand) disk
	// tear loses records of a log that is not open, although they were synced.
	tear(*rand.Rand)
	close()
}

type openLog = func(host.Replay) (host.Disk, error)

// newFolder returns an empty one. The smallest layouts leave its store next to no cache.
func (l layout) newFolder() *folder {
	if l.realFiles {
		return &folder{disk: &files{fs: vfs.NewCrashableMem()}}
	}
	return &folder{disk: &model{store: store.NewMemoryWithCache(l.limits.DirtyBytes / 4)}}
}

func (f *folder) copy() *folder {
	return &folder{f.disk.copy(), f.founding, f.directory, f.spoiled, f.imprint}
}

// A model is a disk without files, which is many times cheaper to simulate.
type model struct {
	store *store.Store
	log   log
}

func (m *model) open(l layout) (*store.Store, openLog, error) {
	return m.store, func(replay host.Replay) (host.Disk, error) { return m.log.open(l.segmentBytes, replay) }, nil
}

func (m *model) queue() (begin func()) {
	appended := m.log.appended()
	return func() { m.log.syncable = appended }
}

func (m *model) copy() disk { return m.keep(0) }

func (m *model) crash(random *rand.Rand) disk {
	return m.keep(pick(random, 0, 0, random.IntN(m.log.unsynced()+1)))
}

// keep returns what is durable, and the given number of records that are not.
func (m *model) keep(unsynced int) *model {
	l := &m.log
	kept := l.synced - l.dropped + unsynced
	return &model{m.store.Reopen(), log{records: slices.Clone(l.records[:kept]), synced: kept, damage: l.damage}}
}

// tear either loses the log's end, which looks like a crash's torn tail, or makes a hole.
func (m *model) tear(random *rand.Rand) {
	l := &m.log
	from := l.synced - random.IntN(min(l.synced, pick(random, 3, l.synced))+1)
	if random.Float64() < 0.3 {
		l.records, l.synced = l.records[:from], from
	} else if from < l.synced {
		l.spoil(from, min(l.synced, from+pick(random, 1, 1, 4, l.synced)))
	}
}

// spoil damages some records of a log that is not open.
func (l *log) spoil(from, end int) {
	if at := l.records[end-1].at; l.damage.Before(at) {
		l.damage = at
	}
	l.records, l.synced = slices.Delete(l.records, from, end), l.synced-(end-from)
}

func (m *model) close() {}

// A log is a host.Disk in memory. It gives no more than wal.Log promises.
type log struct {
	records []record
	damage  wal.Location
	// These count records from the first that the log had when it was opened.
	dropped  int
	synced   int
	syncable int // those appended before the present job was asked for

	segmentBytes int
	next         wal.Location
	cleanFrom    uint32
	ruler        wal.Ruler
}

type record struct {
	at   wal.Location
	data []byte
}

func (l *log) open(segmentBytes int, replay host.Replay) (host.Disk, error) {
	l.segmentBytes, l.next, l.ruler = segmentBytes, wal.Location{Segment: 1}, wal.Ruler{}
	for i, r := range l.records {
		if i+1 == len(l.records) || l.records[i+1].at.Segment != r.at.Segment {
			l.ruler = l.ruler.Ended(r.at.Segment, int(r.at.Offset+r.at.Length), segmentBytes)
		}
		if err := replay(r.data, r.at); err != nil {
			return nil, err
		}
		l.next.Segment = r.at.Segment + 1
	}
	l.next.Segment = max(l.next.Segment, l.damage.Segment+1)
	return l, nil
}

func (l *log) appended() int { return l.dropped + len(l.records) }
func (l *log) unsynced() int { return l.appended() - l.synced }

// Append implements host.Disk.
func (l *log) Append(head, body []byte) wal.Location {
	if int(l.next.Offset) >= l.segmentBytes {
		l.next = wal.Location{Segment: l.next.Segment + 1}
	}
	r := record{l.next, slices.Concat(head, body)}
	r.at.Length = uint32(len(r.data))
	l.records, l.next.Offset = append(l.records, r), l.next.Offset+r.at.Length
	return r.at
}

// Read implements host.Disk.
func (l *log) Read(at wal.Location) ([]byte, error) {
	place := func(at wal.Location) int { return int(at.Segment)<<32 | int(at.Offset) }
	i, found := slices.BinarySearchFunc(l.records, at, func(r record, at wal.Location) int { return place(r.at) - place(at) })
	switch {
	case !found:
		return nil, wal.ErrReleased
	case l.dropped+i >= l.synced:
		return nil, errors.New("the record has not been synced")
	}
	return l.records[i].data, nil
}

// Sync implements host.Disk.
func (l *log) Sync() error {
	l.synced = max(l.synced, l.syncable)
	return nil
}

// Release implements host.Disk. The newest segment on disk always stays.
func (l *log) Release(before uint32) {
	if l.synced == l.dropped {
		return
	}
	before = min(before, l.records[l.synced-l.dropped-1].at.Segment)
	for l.records[0].at.Segment < before {
		l.records, l.dropped = l.records[1:], l.dropped+1
	}
	if l.damage.Segment < before {
		l.damage = wal.Location{}
	}
}

// Purge implements host.Disk.
func (l *log) Purge() uint32 {
	if l.next.Offset > 0 {
		l.ruler = l.ruler.Ended(l.next.Segment, int(l.next.Offset), l.segmentBytes)
		l.next = wal.Location{Segment: l.next.Segment + 1}
	}
	l.cleanFrom = l.next.Segment
	return l.cleanFrom
}

// Purged implements host.Disk.
func (l *log) Purged() bool { return len(l.records) > 0 && l.records[0].at.Segment >= l.cleanFrom }

// Ruler implements host.Disk.
func (l *log) Ruler() wal.Ruler { return l.ruler }

// Damage implements host.Disk.
func (l *log) Damage() wal.Location { return l.damage }
