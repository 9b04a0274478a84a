package aio

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Prepare readies a file for ReadCached, and reports whether it could. Setting an access time may wait for the disk.
func Prepare(fd uintptr) bool {
	_, err := unix.FcntlInt(fd, unix.F_SETFL, unix.O_NOATIME)
	return err == nil
}

// ReadCached fills a buffer if the page cache has all of it, and reports whether it did.
//
// Newer kernels start a read of the device even when told not to wait, and starting one can take as long
// as the disk likes. Those all have cachestat, which is asked first.
func ReadCached(fd uintptr, p []byte, offset int64) bool {
	pageBytes := int64(os.Getpagesize())
	pages := (offset+int64(len(p))-1)/pageBytes - offset/pageBytes + 1
	wanted, found := unix.CachestatRange{Off: uint64(offset), Len: uint64(len(p))}, unix.Cachestat_t{}
	_, _, errno := unix.RawSyscall6(unix.SYS_CACHESTAT, fd, uintptr(unsafe.Pointer(&wanted)), uintptr(unsafe.Pointer(&found)), 0, 0, 0)
	if errno != unix.ENOSYS && int64(found.Cache) < pages {
		return false
	}
	into := unix.Iovec{Base: &p[0]}
	into.SetLen(len(p))
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&into)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	return errno == 0 && int(n) == len(p)
}
