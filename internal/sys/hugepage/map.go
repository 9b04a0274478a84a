package hugepage

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const pageBytes = 2 << 20

// Map returns zeroed memory that is outside Go's heap, starts on a huge page, and is never unmapped.
func Map(bytes int) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, bytes+pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, err
	}
	memory = memory[-uintptr(unsafe.Pointer(&memory[0]))%pageBytes:][:bytes]
	advise(memory)
	return memory, nil
}

// Release lets the system take back whole pages of what Map returned. They can still be used, but may lose their content.
func Release(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_DONTNEED) // if it fails, the process only keeps them
}
