package directio

import (
	"cmp"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// largestSectorBytes is a multiple of any disk's sector.
	largestSectorBytes = 64 << 10
	windowBytes        = 4 * largestSectorBytes
)

// Uncached returns a file whose ReadAt reads the device, where the file system allows that, whatever the
// system has cached. It is for one goroutine that goes through the file, and takes any offsets.
func Uncached(f vfs.File) vfs.File {
	set(f, true)
	return &uncached{File: f}
}

type uncached struct {
	vfs.File
	start  int64
	window []byte
}

func (u *uncached) ReadAt(p []byte, offset int64) (n int, err error) {
	if end := offset + int64(len(p)); offset < u.start || end > u.start+int64(len(u.window)) {
		u.start = offset &^ (largestSectorBytes - 1)
		size := max(windowBytes, int(end-u.start+largestSectorBytes-1)&^(largestSectorBytes-1))
		u.window = Grow(u.window[:0], size)[:size]
		n, err = u.File.ReadAt(u.window, u.start)
		u.window = u.window[:n]
	}
	if n = copy(p, u.window[min(int(offset-u.start), len(u.window)):]); n == len(p) {
		return n, nil
	}
	return n, cmp.Or(err, io.EOF)
}
