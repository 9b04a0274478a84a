package health

import (
	"testing"
	"time"
)

// Wherever a stall falls among the looks, they count on average the part of it that a call would notice.
func TestTheStallGaugeIsUnbiased(t *testing.T) {
	const step = 10 * time.Microsecond
	for _, interval := range []time.Duration{StallInterval, 250 * time.Millisecond} {
		for _, stall := range []time.Duration{time.Millisecond, 5 * time.Millisecond, 43 * time.Millisecond, time.Second} {
			var lost time.Duration
			for due := time.Duration(0); due < interval; due += step {
				lost += LostTime(max(stall-due, 0), interval)
			}
			if mean, want := lost/(interval/step), max(stall-StallTime, 0); (mean - want).Abs() > step {
				t.Errorf("looking every %v, a stall of %v counts for %v", interval, stall, mean)
			}
		}
	}
}
