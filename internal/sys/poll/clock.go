package poll

import (
	"time"

	"golang.org/x/sys/unix"
)

// ClockError bounds how far the clocks of two processes on a host differ.
const ClockError = 20 * time.Microsecond

// boot is the instant at which the host's monotonic clock read zero.
var boot = func() time.Time {
	for {
		var reading unix.Timespec
		before := time.Now()
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading)
		// The bound widens on a host too slow ever to meet it.
		if time.Since(before) < ClockError+time.Since(started)/1000 {
			return before.Add(-time.Duration(reading.Nano()))
		}
	}
}()

var started = time.Now()

// Now reads the host's monotonic clock, which all its processes share,
// without a system call.
func Now() time.Duration { return time.Since(boot) }
