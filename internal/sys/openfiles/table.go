package openfiles

import (
	"os"

	"golang.org/x/sys/unix"
)

// tableFiles take 256 KiB of the kernel's memory.
const tableFiles = 1 << 15

// GrowTable makes room for many descriptors ahead of need. Linux doubles its table whenever that is full, and whoever opens a
// file or accepts a connection meanwhile stands still for 15 to 40 ms. That may be a reactor, or the log's thread.
func GrowTable() {
	file, err := os.Open(os.DevNull)
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	if last, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, min(int(Current()), tableFiles)-1); err == nil {
		_ = unix.Close(last)
	}
}
