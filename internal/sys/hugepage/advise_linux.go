package hugepage

import "golang.org/x/sys/unix"

func advise(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // only a hint, which fails on a small allocation
}

func populate(address uintptr, bytes int64) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, uintptr(bytes), unix.MADV_POPULATE_WRITE) // a hint too, which kernels before 5.14 lack
}
