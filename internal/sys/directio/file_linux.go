package directio

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Use turns direct I/O on or off. Where the file system lacks it, I/O goes
// through the page cache as before.
func Use(f vfs.File, direct bool) {
	flags := 0
	if direct {
		flags = unix.O_DIRECT
	}
	if f.Fd() != vfs.InvalidFd {
		_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, flags)
	}
}

// Reserve gives a file its blocks and, unlike Preallocate, its final size, so
// that syncs need not record its growth. If that fails, writes allocate.
func Reserve(f vfs.File, sizeBytes int) {
	if f.Fd() != vfs.InvalidFd {
		_ = unix.Fallocate(int(f.Fd()), 0, 0, int64(sizeBytes))
	}
}
