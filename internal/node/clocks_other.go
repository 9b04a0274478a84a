//go:build !linux

package node

import "time"

// timeAsleep is not known here, so only the wall clock shows a suspension.
func timeAsleep() time.Duration { return 0 }

var processStart = time.Now()

// readRawClock is Go's monotonic clock, which these systems slew little or not at all.
func readRawClock() time.Duration { return time.Since(processStart) }
