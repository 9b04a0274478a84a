package history

import (
	"slices"

	"github.com/homestead-db/homestead/internal/sys/aio"
	"github.com/homestead-db/homestead/internal/sys/directio"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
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

// A Window reads entries that the system's page cache has, and never waits for the disk. Once it is asked for two that lie
// close together, as in a pack, it reads whole blocks and keeps the last. The zero value is ready for use.
type Window struct {
	Decoder
	file   *handle
	offset int64
	read   []byte
	codec  *codec // that it last loaded
	ahead  prefetch.Batch
}

// maxWindowEntryBytes keeps a read brief, and an idle window small.
const maxWindowEntryBytes = 16 << 10

// Rest says that the processor may have forgotten the window's tables by its next use.
func (w *Window) Rest() { w.codec = nil }

// Fetch returns bytes for Decode, which are valid until the next call, or nil if they would take a read of the disk.
func (w *Window) Fetch(f *File, at Pointer) []byte {
	if at = f.Clip(at); !f.cacheable || at.Length == 0 || at.Length > maxWindowEntryBytes {
		return nil
	} else if w.codec != f.codec {
		w.codec = f.codec
		w.codec.expect(&w.ahead)
	}
	start, end, readTo := at.Offset(), at.Offset()+int64(at.Length), w.offset+int64(len(w.read))
	if w.file != f.handle || start < w.offset || end > readTo {
		if w.file == f.handle && end+directio.BlockBytes > w.offset && start < readTo+directio.BlockBytes {
			start, end = int64(directio.RoundDown(int(start))), int64(directio.RoundUp(int(end)))
		}
		w.file, w.offset, w.read = nil, start, slices.Grow(w.read[:0], int(end-start))[:end-start]
		if !aio.ReadCached(f.fd, w.read, start) {
			return nil
		}
		w.file = f.handle
	}
	return w.read[at.Offset()-w.offset:]
}
