// Package tally times things for operators. It reads no clock and takes no lock,
// so the core can use it on its hot paths, and in a simulation.
package tally

import (
	"slices"
	"sync/atomic"
	"time"
)

// bounds are the buckets' upper ends. They are closest around the 80 ms target
// for a write, and the few milliseconds of its stages.
var bounds = [...]time.Duration{
	250 * time.Microsecond, 500 * time.Microsecond, time.Millisecond, 1500 * time.Microsecond,
	2 * time.Millisecond, 3 * time.Millisecond, 4 * time.Millisecond, 5 * time.Millisecond, 7 * time.Millisecond,
	10 * time.Millisecond, 15 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond, 60 * time.Millisecond,
	70 * time.Millisecond, 80 * time.Millisecond, 100 * time.Millisecond, 150 * time.Millisecond,
	200 * time.Millisecond, 400 * time.Millisecond, time.Second, 2 * time.Second,
}

// A Histogram counts durations by size. Any goroutine may use it.
type Histogram struct {
	counts    [len(bounds) + 1]atomic.Uint64
	sumMicros atomic.Int64
}

// Observe counts a duration.
func (h *Histogram) Observe(d time.Duration) {
	bucket, _ := slices.BinarySearch(bounds[:], d)
	h.counts[bucket].Add(1)
	h.sumMicros.Add((d + time.Microsecond/2).Microseconds())
}

// Read returns the durations' number and sum, and how many were no longer than
// each bound in seconds.
func (h *Histogram) Read() (count uint64, sumSeconds float64, atMost map[float64]uint64) {
	atMost = make(map[float64]uint64, len(bounds))
	for i, bound := range bounds {
		count += h.counts[i].Load()
		atMost[bound.Seconds()] = count
	}
	return count + h.counts[len(bounds)].Load(), float64(h.sumMicros.Load()) / 1e6, atMost
}
