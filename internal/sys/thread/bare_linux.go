//go:build !race

package thread

import (
	"syscall"
	_ "unsafe" // for go:linkname
)

// The runtime keeps these two for the use of other packages.

//go:linkname enter runtime.entersyscallblock
func enter()

//go:linkname leave runtime.exitsyscall
func leave()

//go:nosplit
func call(trap, a, b, c, d uintptr) (uintptr, syscall.Errno) {
	n, _, errno := syscall.RawSyscall6(trap, a, b, c, d, 0, 0)
	return n, errno
}
