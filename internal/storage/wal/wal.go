// Package wal is a node's write-ahead log: checksummed records in a series of
// segment files, appended by one goroutine and made durable by another.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/sys/directio"
)

// MaxRecordBytes is the size of the largest record.
const MaxRecordBytes = 64 << 20

const (
	defaultSegmentBytes = 64 << 20
	maxSegmentBytes     = 1 << 30

	// A batch's buffer is used again unless a burst made it larger than this.
	maxIdleBufferBytes = 8 << 20
	// One batch fills while another is written, so two buffers take turns.
	maxIdleBuffers = 2
)

var (
	// ErrDamaged reports a record that fails its checksum.
	ErrDamaged = errors.New("the log is damaged")
	// ErrReleased reports a read from a segment that the log does not keep.
	ErrReleased = errors.New("the log does not keep that segment")

	// ErrMustWait says that a sync which was begun must be finished by Sync, which can wait for room or for a file.
	ErrMustWait = errors.New("the sync must be waited for")

	errClosed = errors.New("wal: the log is closed")
)

// A Location is where a record lies. Segments are numbered upwards from one.
type Location struct {
	Segment uint32
	Offset  uint32
	Length  uint32 // of the record
}

// Before reports whether a record was appended before another.
func (at Location) Before(other Location) bool {
	return at.Segment < other.Segment || at.Segment == other.Segment && at.Offset < other.Offset
}

// Options configure Open.
type Options struct {
	// FS is the file system. The default is the operating system's.
	FS vfs.FS
	// SegmentBytes is the size at which a segment ends, by default 64 MiB. A
	// larger record gets a segment to itself.
	SegmentBytes int
	Logger       *slog.Logger
}

// A Log is an open write-ahead log.
type Log struct {
	segments     *directory
	segmentBytes int
	damage       Location

	syncing sync.Mutex // guards writer and begun; taken before mu
	writer  writer
	begun   []batch         // what is left of a BeginSync; the first is being written
	then    *directio.Patch // follows the last of them

	mu      sync.Mutex // guards what follows; never held during I/O
	open    batch      // takes the next record
	full    []batch    // before it, ended by their segments
	idle    [][]byte   // buffers for the next batches
	synced  Location   // the end of the last batch that is
	failure error
}

// A batch is the records that one Sync writes to one segment.
type batch struct {
	segment uint32
	offset  int
	data    []byte // empty, or room for the batch's header and then frames
}

func (b *batch) end() int { return b.offset + max(len(b.data), batchHeaderBytes) }

// Open opens the log in dir, creating it if need be, and replays its records in
// order. A record is valid only during the call of replay, and is durable by
// the time Open returns. A torn tail ends the log. Damage does not: every sound
// record after it is replayed too. The caller keeps other processes out of dir.
func Open(dir string, o Options, replay func(record []byte, at Location) error) (*Log, error) {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	o.SegmentBytes = cmp.Or(o.SegmentBytes, defaultSegmentBytes)
	if o.SegmentBytes < 0 || o.SegmentBytes > maxSegmentBytes {
		return nil, fmt.Errorf("wal: a segment cannot have %d bytes", o.SegmentBytes)
	}
	segments, numbers, err := openDirectory(o.FS, dir, o.SegmentBytes)
	if err != nil {
		return nil, fmt.Errorf("wal: open %s: %w", dir, err)
	}
	found, err := recoverLog(segments, numbers, replay)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("wal: open %s: %w", dir, err), segments.close())
	}
	disk, err := directio.NewWriter()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("wal: %w", err), segments.close())
	}
	if found.damage != (Location{}) && o.Logger != nil {
		o.Logger.Warn("the log is damaged, and its sound records are kept", "dir", dir, "segment", found.damage.Segment, "offset", found.damage.Offset)
	}
	// Old segments are never written again, so whatever lies beyond a torn tail
	// cannot become part of the log.
	l := &Log{
		segments:     segments,
		segmentBytes: o.SegmentBytes,
		damage:       found.damage,
		writer:       writer{segments: segments, segmentBytes: o.SegmentBytes, disk: disk, end: found.end},
		open:         batch{segment: found.next, offset: blockBytes},
	}
	segments.cutFrom = found.damage.Segment + 1 // what is damaged stays as it was found
	segments.start(segments.janitor, segments.tidy, l.fail)
	segments.start(segments.preparer, segments.prepare, l.fail)
	return l, nil
}

// Damage returns the last place at which Open may have missed records that had been
// synced, or zero. After a crash, a sector that the very last Sync has lost looks like a torn
// tail (decay.go), and the loss of the oldest files looks like their release.
func (l *Log) Damage() Location { return l.damage }

// Append adds the record head+body, which it copies. It does no I/O, and the
// caller bounds how much waits for Sync. A record over MaxRecordBytes fails the
// log.
func (l *Log) Append(head, body []byte) Location {
	length := len(head) + len(body)
	if length > MaxRecordBytes {
		_ = l.fail(fmt.Errorf("a record of %d bytes exceeds the limit of %d", length, MaxRecordBytes))
		return Location{}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	b := &l.open
	if b.end()+frameHeaderBytes+length > l.segmentBytes && b.end() > blockBytes+batchHeaderBytes {
		l.endBatch(b.segment+1, blockBytes)
	}
	at := Location{Segment: b.segment, Offset: uint32(b.end()), Length: uint32(length)}
	if len(b.data) == 0 {
		if last := len(l.idle) - 1; last >= 0 {
			b.data, l.idle = l.idle[last], l.idle[:last]
		}
		b.data = directio.Grow(b.data, batchHeaderBytes)[:batchHeaderBytes]
	}
	b.data = directio.Grow(b.data, frameHeaderBytes+length)
	b.data = order.AppendUint32(order.AppendUint32(b.data, 0), uint32(length)) // Sync adds the checksum
	b.data = append(append(b.data, head...), body...)
	return at
}

// endBatch queues the open batch for writing, and opens one at a new place.
func (l *Log) endBatch(segment uint32, offset int) {
	if len(l.open.data) > 0 {
		l.full = append(l.full, l.open)
	}
	l.open = batch{segment: segment, offset: offset}
}

// Sync makes durable every record appended before the call. Once it has failed
// it always fails: after a failed fsync, no one knows what the disk holds.
func (l *Log) Sync() error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	return l.sync()
}

// takeBatches returns all that a sync is to write.
func (l *Log) takeBatches() (batches []batch, failure error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.open.data) > 0 {
		l.endBatch(l.open.segment, directio.RoundUp(l.open.end()))
	}
	batches, l.full = l.full, nil
	return batches, l.failure
}

func (l *Log) sync() error {
	batches, err := l.takeBatches()
	if err != nil {
		return err
	}
	for _, b := range batches {
		if err := l.writer.write(b); err != nil {
			return l.fail(err)
		}
		l.recycle(b)
	}
	return nil
}

// recycle follows a batch's sync.
func (l *Log) recycle(b batch) {
	l.writer.synced(b)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.synced = Location{Segment: b.segment, Offset: uint32(b.end())}
	if cap(b.data) <= maxIdleBufferBytes && len(l.idle) < maxIdleBuffers {
		l.idle = append(l.idle, b.data[:0])
	}
}

// Signal returns an eventfd that is written to when EndSync is due, if BeginSync ever works.
func (l *Log) Signal() (fd int, ok bool) { return l.writer.disk.Signal() }

// BeginSync starts a Sync without waiting, and answers as EndSync does. No other sync may
// start until one of the two has reported the end. A patch, unless nil, is written once all is durable, or else not at all.
func (l *Log) BeginSync(then *directio.Patch) (ended bool, err error) {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	l.then = then
	batches, err := l.takeBatches()
	if err != nil {
		return true, err
	}
	return l.beginFirst(batches)
}

func (l *Log) beginFirst(batches []batch) (ended bool, err error) {
	if len(batches) == 0 {
		return true, nil
	}
	then := l.then
	if len(batches) > 1 {
		then = nil
	}
	if !l.writer.begin(batches[0], then) {
		return true, l.putBack(batches)
	}
	l.begun = batches
	return false, nil
}

// putBack leaves batches to Sync.
func (l *Log) putBack(batches []batch) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.full = slices.Concat(batches, l.full)
	return ErrMustWait
}

// EndSync reports whether a sync that was begun has now ended, and how. If not, it may have begun its next batch.
func (l *Log) EndSync() (ended bool, err error) {
	if !l.syncing.TryLock() { // so the signal was a stale one
		return false, nil
	}
	defer l.syncing.Unlock()
	return l.endSync()
}

func (l *Log) endSync() (ended bool, err error) {
	batches := l.begun
	if len(batches) == 0 {
		return false, nil
	}
	if ended, err = l.writer.disk.End(); !ended {
		return false, nil
	}
	switch l.begun = nil; {
	case errors.Is(err, directio.ErrNoRoom):
		return true, l.putBack(batches)
	case err != nil:
		return true, l.fail(err)
	}
	l.recycle(batches[0])
	return l.beginFirst(batches[1:])
}

// fail records the log's first failure, and returns it.
func (l *Log) fail(err error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failure == nil {
		l.failure = fmt.Errorf("wal: %w", err)
	}
	return l.failure
}

// Read returns a record that has been synced. Any goroutine may call it.
func (l *Log) Read(at Location) ([]byte, error) {
	record, err := l.segments.read(at)
	if err != nil {
		return nil, fmt.Errorf("wal: segment %d, offset %d: %w", at.Segment, at.Offset, err)
	}
	return record, nil
}

// Release gives up the segments numbered below before, except for the newest on
// disk. They go in the background, oldest first, so a crash may bring some back.
func (l *Log) Release(before uint32) { l.segments.release(before) }

// SetThrifty says whether room matters more than speed. If so, the log deletes the
// files that it would keep for recycling. Even one could keep a disk full that has no more to free.
func (l *Log) SetThrifty(thrifty bool) { l.segments.setThrifty(thrifty) }

// Close syncs the log and closes it.
func (l *Log) Close() error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	for _, _ = l.endSync(); len(l.begun) > 0; _, _ = l.endSync() { // sync repeats it, or reports its failure
		time.Sleep(time.Millisecond)
	}
	err := l.sync()
	if errors.Is(err, errClosed) {
		return err
	}
	l.mu.Lock()
	last := l.open
	l.mu.Unlock()
	if err == nil && last.offset > blockBytes {
		// An empty batch proves that the one before it was not torn.
		last.data = directio.Grow(nil, batchHeaderBytes)[:batchHeaderBytes]
		err = l.writer.write(last)
	}
	l.writer.disk.Close()
	err = errors.Join(err, l.writer.close(), l.segments.close())
	l.mu.Lock()
	l.failure = errClosed
	l.mu.Unlock()
	return err
}
