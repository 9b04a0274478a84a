package diskem

import (
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/sys/thread"
)

// The kernel may prolong a sleep by the thread's timer slack, which is 50 µs by default.
const noSlack, defaultSlack = 1, 0

// Sleep is how the Work of a thread waits for what was booked.
//
//go:nosplit
//go:norace
func Sleep(delay time.Duration) {
	if delay <= 0 {
		return
	}
	left := unix.Timespec{Sec: int64(delay / time.Second), Nsec: int64(delay % time.Second)}
	_, _ = thread.Call(syscall.SYS_PRCTL, unix.PR_SET_TIMERSLACK, noSlack, 0, 0)
	_, _ = thread.Call(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&left)), uintptr(unsafe.Pointer(&left)), 0, 0)
	_, _ = thread.Call(syscall.SYS_PRCTL, unix.PR_SET_TIMERSLACK, defaultSlack, 0, 0)
}

// block holds a goroutine in a system call, as a disk does. Go's own timers can be a millisecond late.
func block(delay time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, noSlack, 0, 0, 0)
	for left := unix.NsecToTimespec(int64(delay)); unix.Nanosleep(&left, &left) == unix.EINTR; {
		continue
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, defaultSlack, 0, 0, 0)
}
