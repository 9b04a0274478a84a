package node

import (
	"time"

	"golang.org/x/sys/unix"
)

// timeAsleep returns how long the machine has been suspended since it booted, at least.
func timeAsleep() time.Duration {
	var boot, monotonic unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot) // fails only for a clock that Linux lacks
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic)
	return time.Duration(boot.Nano() - monotonic.Nano())
}
