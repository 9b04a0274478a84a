//go:build !linux

package node

import "time"

// timeAsleep is not known here, so only the wall clock shows a suspension.
func timeAsleep() time.Duration { return 0 }
