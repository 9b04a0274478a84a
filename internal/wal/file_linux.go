package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache turns on direct I/O, where the file system offers it.
func bypassCache(f vfs.File) {
	if f.Fd() != vfs.InvalidFd {
		_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT)
	}
}

// reserve gives a file its blocks and, unlike Preallocate, its final size, so
// that syncs need not record its growth. If that fails, writes allocate.
func reserve(f vfs.File, sizeBytes int) {
	if f.Fd() != vfs.InvalidFd {
		_ = unix.Fallocate(int(f.Fd()), 0, 0, int64(sizeBytes))
	}
}
