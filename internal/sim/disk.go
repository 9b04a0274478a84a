package sim

import (
	"errors"
	"slices"

	"github.com/homestead-db/homestead/internal/host"
	"github.com/homestead-db/homestead/internal/store"
	"github.com/homestead-db/homestead/internal/wal"
)

// A folder is all that a node has on disk.
type folder struct {
	store     *store.Store
	log       log
	directory []byte
}

// newFolder returns an empty one. The smallest layouts leave its store next to no cache.
func (l layout) newFolder() *folder {
	return &folder{store: store.NewMemoryWithCache(l.limits.DirtyBytes / 4)}
}

// copy returns what is durable, and the given number of records that are not.
func (f *folder) copy(unsynced int) *folder {
	l := &f.log
	kept := l.synced - l.dropped + unsynced
	return &folder{store: f.store.Reopen(), directory: f.directory, log: log{records: slices.Clone(l.records[:kept]), synced: kept}}
}

// tear loses the last records of a log that is not open, although they were
// synced. The real log notices that unless it looks like a crash's torn tail.
func (f *folder) tear(records int, noticed bool) {
	l := &f.log
	l.records, l.synced, l.damaged = l.records[:l.synced-records], l.synced-records, noticed
}

// A log is a host.Disk in memory. It gives no more than wal.Log promises.
type log struct {
	records []record
	damaged bool
	// These count records from the first that the log had when it was opened.
	dropped  int
	synced   int
	syncable int // those appended before the present job was asked for

	segmentBytes int
	next         wal.Location
}

type record struct {
	at   wal.Location
	data []byte
}

func (l *log) open(segmentBytes int, replay host.Replay) (host.Disk, error) {
	l.segmentBytes, l.next = segmentBytes, wal.Location{Segment: 1}
	for _, r := range l.records {
		if err := replay(r.data, r.at); err != nil {
			return nil, err
		}
		l.next.Segment = r.at.Segment + 1
	}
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
}

// Damaged implements host.Disk.
func (l *log) Damaged() bool { return l.damaged }
