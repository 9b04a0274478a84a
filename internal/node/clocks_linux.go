package node

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timeAsleep returns how long the machine has been suspended since it booted, at least.
func timeAsleep() time.Duration {
	return readClock(unix.CLOCK_BOOTTIME) - readClock(unix.CLOCK_MONOTONIC)
}

// readRawClock reads a monotonic clock that no time service slews.
func readRawClock() time.Duration { return readClock(unix.CLOCK_MONOTONIC_RAW) }

// processorTime returns how much the process has used.
func processorTime() time.Duration { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

func threadTime() time.Duration { return readClock(unix.CLOCK_THREAD_CPUTIME_ID) }

// readClock cannot block, so it does not tell the scheduler, which would wake a thread.
func readClock(id uintptr) time.Duration {
	var t unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, id, uintptr(unsafe.Pointer(&t)), 0) // fails only for bad arguments
	return time.Duration(t.Nano())
}
