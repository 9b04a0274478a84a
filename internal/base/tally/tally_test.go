package tally

import (
	"testing"
	"time"
)

func TestBucketsAreCumulativeAndIncludeTheirBounds(t *testing.T) {
	var h Histogram
	for _, d := range []time.Duration{0, 80 * time.Millisecond, 81 * time.Millisecond, time.Minute} {
		h.Observe(d)
	}
	count, sum, atMost := h.Read()
	if count != 4 || sum != 60.161 || atMost[0.07] != 1 || atMost[0.08] != 2 || atMost[0.1] != 3 || atMost[2] != 3 {
		t.Errorf("got %d durations of %v s in all, in buckets %v", count, sum, atMost)
	}
}

func BenchmarkObserve(b *testing.B) {
	var h Histogram
	for i := 0; b.Loop(); i++ {
		h.Observe(time.Duration(i%100) * time.Millisecond)
	}
}
