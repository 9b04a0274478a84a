// Package stalls draws the moments in which a noisy machine stands still.
package stalls

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	// Lengths are log-normal, with a median of 5 ms and a p99 of 40.
	median, sigma = 5 * time.Millisecond, 0.894
	// longest is less than a leader's lease, so that a stall alone causes no election.
	longest = 200 * time.Millisecond
)

// MostShare is the greatest share of the time for which a machine can be asked to stall.
const MostShare = 0.9

// Next draws a stall and the gap before it, for a machine that stalls for some share of the time above 0.
func Next(random *rand.Rand, share float64) (gap, length time.Duration) {
	mean := float64(median) * math.Exp(sigma*sigma/2)
	gap = time.Duration(min(random.ExpFloat64()*mean*(1-share)/share, float64(time.Hour)))
	return gap, min(time.Duration(float64(median)*math.Exp(sigma*random.NormFloat64())), longest)
}
