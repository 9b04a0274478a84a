package lsm

import (
	"cmp"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/sys/directio"
	"github.com/homestead-db/homestead/internal/sys/openfiles"
)

// mergeWindowBytes returns how much of a table a merge reads at once. It has that much of each layer.
func mergeWindowBytes(blockCacheBytes int64) int {
	const leastBytes, mostBytes, cacheParts = 32 << 10, 256 << 10, 2048
	return directio.RoundUp(int(min(max(blockCacheBytes/cacheParts, leastBytes), mostBytes)))
}

// A mergedFile is a table that Pebble has opened once more, to go through it. A merge would make a system call for each
// block, and fill the page cache with what it is about to delete. This reads large pieces, past that cache. It opens the
// file for each, as merges of dozens of layers in every shard would take more files than a process may have.
type mergedFile struct {
	vfs.File    // for any other use than a merge's, and nil after the first ReadAt
	open        func() (vfs.File, error)
	windowBytes int

	start  int64
	window []byte
}

func (f *mergedFile) ReadAt(p []byte, offset int64) (n int, err error) {
	if end := offset + int64(len(p)); offset < f.start || end > f.start+int64(len(f.window)) {
		f.start = offset &^ (directio.BlockBytes - 1)
		err = f.refill(max(f.windowBytes, directio.RoundUp(int(end-f.start))))
	}
	if n = copy(p, f.window[min(int(offset-f.start), len(f.window)):]); n == len(p) {
		return n, nil
	}
	return n, cmp.Or(err, io.EOF)
}

func (f *mergedFile) refill(bytes int) error {
	_ = f.Close() // it was only read
	f.window = directio.Grow(f.window[:0], bytes)
	file, err := openfiles.Persist(f.open)
	if err != nil {
		return err
	}
	directio.Use(file, true)
	n, err := file.ReadAt(f.window[:bytes], f.start)
	f.window = f.window[:n]
	return cmp.Or(err, file.Close())
}

func (f *mergedFile) Close() (err error) {
	if f.File != nil {
		err, f.File = f.File.Close(), nil
	}
	return err
}
