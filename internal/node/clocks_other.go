//go:build !linux

package node

import (
	"syscall"
	"time"
)

// timeAsleep is not known here, so only the wall clock shows a suspension.
func timeAsleep() time.Duration { return 0 }

var processStart = time.Now()

// readRawClock is Go's monotonic clock, which these systems slew little or not at all.
func readRawClock() time.Duration { return time.Since(processStart) }

// processorTime returns how much the process has used.
func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// threadTime is not told here, so a thread counts as never waiting for a processor.
func threadTime() time.Duration { return readRawClock() }
