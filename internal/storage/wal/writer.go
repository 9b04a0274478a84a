package wal

import (
	"crypto/rand"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/sys/directio"
)

// Syncing blocks that a file has never written costs a metadata update, and
// nearly twice the CPU. So in a new file, a run of small batches writes zeros
// ahead for its successors to overwrite. Large ones do not, as that would double
// the traffic to the disk when it can least spare it.
const (
	smallBatchBytes = 8 << 10
	smallRunBatches = 8
	zeroAheadBytes  = 256 << 10
)

// A writer puts batches on disk, each one durable before the next begins.
// Recovery relies on that to tell damage from a torn tail.
type writer struct {
	segments     *directory
	segmentBytes int
	disk         *directio.Writer

	file     vfs.File // of the newest segment; nil before the first write
	header   header
	end      int // of that segment's last record
	smallRun int // how many batches in a row have been small
	written  int // how much of the file has been written, in this or a past life
	// A segment gets its name only once its header and first batch are durable, so a segment
	// with a bad header is always damage. Until then, this is not nil.
	naming *directio.Naming
}

func (w *writer) hasBegun(segment uint32) bool { return w.file != nil && segment == w.header.number }

// write waits for the disk, and for room on it.
func (w *writer) write(b batch) error {
	d := w.segments
	if !w.hasBegun(b.segment) {
		s, err := d.takeSpare()
		if err != nil {
			return err
		}
		w.turnTo(s, b.segment)
	}
	if w.naming != nil {
		if _, err := w.file.WriteAt(w.naming.Head, 0); err != nil {
			return err
		}
	}
	if err := w.disk.WriteAndSync(w.file, w.prepare(b), int64(b.offset)); err != nil || w.naming == nil {
		return err
	}
	return d.rename(d.fs.PathJoin(d.path, w.naming.From), d.fs.PathJoin(d.path, w.naming.To))
}

// begin has the disk's thread do what write does, and reports whether it could. It does no I/O.
func (w *writer) begin(b batch, then *directio.Patch) bool {
	if !w.hasBegun(b.segment) {
		s, ok := w.segments.takeReady()
		if !ok {
			return false
		}
		w.turnTo(s, b.segment)
	}
	if !w.disk.CanBegin(w.file) || w.naming != nil && !w.disk.CanBegin(w.naming.Dir) {
		return false
	}
	w.disk.Begin(w.file, w.prepare(b), int64(b.offset), w.naming, then)
	return true
}

// synced follows each batch that has become durable. It does no I/O.
func (w *writer) synced(b batch) {
	if w.naming != nil {
		w.naming = nil
		w.segments.add(w.header)
	}
	if b.end() > w.segmentBytes/2 { // any sooner, and an idle log would hold two files
		w.segments.expect(b.segment + 1)
	}
}

// turnTo makes a spare file the one to write. It does no I/O.
func (w *writer) turnTo(s spare, number uint32) {
	if w.file != nil {
		w.segments.closeLater(w.file)
	}
	w.file, w.written = s.file, 0
	if s.recycled {
		w.written = w.segmentBytes
	}
	var salt [4]byte
	_, _ = rand.Read(salt[:]) // never fails
	w.header = header{number: number, salt: order.Uint32(salt[:]), previousEnd: uint32(w.end)}
	w.naming = &directio.Naming{
		Head: directio.Grow(nil, blockBytes)[:blockBytes],
		Dir:  w.segments.handle, From: fileName(s.number, spareSuffix), To: fileName(number, segmentSuffix),
	}
	w.header.encode(w.naming.Head)
}

// prepare returns the blocks to write for a batch of the newest segment.
func (w *writer) prepare(b batch) []byte {
	w.header.seal(b.data, b.offset)
	size := directio.RoundUp(len(b.data))
	if w.smallRun++; size > smallBatchBytes {
		w.smallRun = 0
	}
	if w.smallRun >= smallRunBatches && b.offset+size > w.written {
		size = max(size, min(zeroAheadBytes, directio.RoundDown(w.segmentBytes-b.offset)))
	}
	blocks := directio.Grow(b.data, size-len(b.data))[:size]
	clear(blocks[len(b.data):])
	w.written = max(w.written, b.offset+size)
	if len(b.data) > batchHeaderBytes {
		w.end = b.end()
	}
	return blocks
}

func (w *writer) close() error {
	if w.file == nil {
		return nil
	}
	file := w.file
	w.file = nil
	return file.Close()
}
