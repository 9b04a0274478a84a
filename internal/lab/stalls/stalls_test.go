package stalls

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestStallsHaveTheirShareAndLengths(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var all, stalled time.Duration
	var lengths []time.Duration
	for range 100_000 {
		gap, length := Next(random, 0.2)
		all, stalled, lengths = all+gap+length, stalled+length, append(lengths, length)
	}
	slices.Sort(lengths)
	share, median, p99 := stalled.Seconds()/all.Seconds(), lengths[50_000], lengths[99_000]
	if math.Abs(share-0.2) > 0.005 || median.Round(time.Millisecond) != 5*time.Millisecond || p99.Round(5*time.Millisecond) != 40*time.Millisecond {
		t.Errorf("they take %.3f of the time, with a median of %v and a p99 of %v", share, median, p99)
	}
}
