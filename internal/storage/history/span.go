package history

import (
	"github.com/homestead-db/homestead/internal/sys/aio"
	"github.com/homestead-db/homestead/internal/sys/directio"
)

// gapBytes between two entries cost less to read than a second access to the disk does.
const gapBytes = 2 * directio.BlockBytes

// FirstSpan returns what to read in one access for the first n of some entries, which are in the order of their addresses.
func FirstSpan[E any](entries []E, place func(E) Pointer) (span Pointer, n int) {
	for span, n = place(entries[0]), 1; n < len(entries); n++ {
		next := place(entries[n])
		length := max(uint64(span.Length), next.Address+uint64(next.Length)-span.Address)
		if next.File() != span.File() || next.Address > span.Address+uint64(span.Length)+gapBytes || length > aio.MaxBytes {
			break
		}
		span.Length = uint32(length)
	}
	return span, n
}

// Cut returns an entry's part of what was read for a span.
func (p Pointer) Cut(read []byte, entry Pointer) []byte {
	return read[min(entry.Address-p.Address, uint64(len(read))):]
}

// Clip leaves out the part of a span that is past the file's extent.
func (e *Extent) Clip(p Pointer) Pointer {
	return Pointer{p.Address, uint32(max(0, min(int64(p.Length), e.Bytes-p.Offset())))}
}

// A Window reads entries that the system's page cache has, and never waits for the disk. It keeps
// its last blocks, as a pack has the next entry there too. The zero value is ready for use.
type Window struct {
	Decoder
	file   *handle
	offset int64
	blocks []byte
}

// maxWindowEntryBytes keeps a read brief, and an idle window small.
const maxWindowEntryBytes = 16 << 10

// Fetch returns bytes for Decode, which are valid until the next call, or nil if they would take a read of the disk.
func (w *Window) Fetch(f *File, at Pointer) []byte {
	if at = f.Clip(at); !f.cacheable || at.Length == 0 || at.Length > maxWindowEntryBytes {
		return nil
	}
	if end := at.Offset() + int64(at.Length); w.file != f.handle || at.Offset() < w.offset || end > w.offset+int64(len(w.blocks)) {
		w.file, w.offset = nil, int64(directio.RoundDown(int(at.Offset())))
		size := directio.RoundUp(int(end - w.offset))
		if cap(w.blocks) < size {
			w.blocks = make([]byte, size)
		}
		if w.blocks = w.blocks[:size]; !aio.ReadCached(f.fd, w.blocks, w.offset) {
			return nil
		}
		w.file = f.handle
	}
	return w.blocks[at.Offset()-w.offset:]
}
