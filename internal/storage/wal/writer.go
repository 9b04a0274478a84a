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
}

func (w *writer) write(b batch) error {
	if w.file != nil && b.segment == w.header.number {
		return w.writeBatch(b)
	}
	// A segment gets its name only once its header is durable, so a segment
	// with a bad header is always damage.
	if err := w.close(); err != nil {
		return err
	}
	path, recycled := w.segments.takeSpare()
	if err := w.begin(path, b.segment, recycled); err != nil {
		return err
	}
	if err := w.writeBatch(b); err != nil {
		return err
	}
	return w.segments.install(path, w.header)
}

// begin makes a spare file the newest segment, and writes its header.
func (w *writer) begin(path string, number uint32, recycled bool) error {
	file, err := w.segments.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.file, w.written = file, 0
	if recycled {
		w.written = w.segmentBytes
	}
	directio.Use(file, true)
	directio.Reserve(file, directio.RoundUp(w.segmentBytes))

	var salt [4]byte
	_, _ = rand.Read(salt[:]) // never fails
	w.header = header{number: number, salt: order.Uint32(salt[:]), previousEnd: uint32(w.end)}
	block := directio.Grow(nil, blockBytes)[:blockBytes]
	w.header.encode(block)
	_, err = file.WriteAt(block, 0)
	return err
}

func (w *writer) writeBatch(b batch) error {
	return w.disk.WriteAndSync(w.file, w.prepare(b), int64(b.offset))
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
