package directio

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Direct I/O passes a device's verdict on unchanged, and file systems have their own for what fails their checks.
var unreadable = []syscall.Errno{unix.EIO, unix.ENODATA, unix.EILSEQ, unix.EREMOTEIO, unix.EBADMSG, unix.EUCLEAN, unix.EBADE}

// Use turns direct I/O on or off. Where the file system lacks it, or has it only for
// more than BlockBytes at a time, I/O goes through the page cache as before.
func Use(f vfs.File, direct bool) { set(f, direct && f.Fd() != vfs.InvalidFd && Suits(f.Fd())) }

// Suits reports that BlockBytes are enough to align a file's direct I/O. A kernel too old
// to tell has no larger sectors.
func Suits(fd uintptr) bool {
	var info unix.Statx_t
	_ = unix.Statx(int(fd), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &info)
	return max(info.Dio_offset_align, info.Dio_mem_align) <= BlockBytes
}

func set(f vfs.File, direct bool) {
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
