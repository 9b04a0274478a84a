package thread

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Sleep is time.Sleep for the few goroutines that sleep many times a second in a busy process. It gives up the
// caller's processor but keeps its thread, so only that one wakes. For a timer of the runtime's, three or four do.
func Sleep(d time.Duration) {
	if d > 0 {
		left := unix.NsecToTimespec(int64(d))
		sleep(&left)
		RenewSlice()
	}
}

//go:nosplit
//go:norace
func sleep(left *unix.Timespec) {
	enter()
	_, _ = Call(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(left)), uintptr(unsafe.Pointer(left)), 0, 0)
	leave()
}

// RenewSlice is like runtime.Gosched, but wakes no thread. Without it, the runtime would take the processor for one
// that has run the same goroutine all along, and preempt that. It keeps this for the use of other packages too.
//
//go:linkname RenewSlice runtime.goyield
func RenewSlice()
