package health

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/core/balance"
)

// StallTime is how long a process must stand still for that to count. A shorter wait hardly shows in a call's.
const StallTime = 2 * time.Millisecond

// StallInterval is how often a busy process looks whether it has stood still.
const StallInterval = 20 * time.Millisecond

// LostTime counts an interval for each look, made or missed, that was over StallTime late.
func LostTime(late, interval time.Duration) time.Duration {
	return (max(late, 0) - StallTime + interval - 1).Truncate(interval)
}

// Stalls are judged over several spans of some windows each. A machine is noisy only if it was so in all of
// them, and quiet likewise, so neither one long pause nor a lull moves a lead.
const stallSpans, spanWindows = 3, 4

// stalls has the share of each window in which the process stood still, the newest first.
type stalls [stallSpans * spanWindows]float64

// add returns the least and the most of the spans' means.
func (s *stalls) add(share float64) (least, most balance.Percent) {
	copy(s[1:], s[:])
	s[0] = share
	var means [stallSpans]balance.Percent
	for i, share := range s {
		means[i/spanWindows] += balance.Percent(100 * share / spanWindows)
	}
	return slices.Min(means[:]), slices.Max(means[:])
}
