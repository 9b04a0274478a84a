package config

import (
	"math"
	"testing"
)

func TestTheDefaultMemoryGrowsToHalfOfALargeMachine(t *testing.T) {
	const gib, none = 1 << 30, math.MaxInt64
	for _, c := range []struct{ machine, heapLimit, processes, want int64 }{
		{0, none, 1, MinMemoryBytes},
		{8 * gib, none, 1, 2 * gib},
		{10 * gib, none, 1, 4 * gib},
		{16 * gib, none, 1, 8 * gib},
		{16 * gib, 3 * gib, 1, gib},
		{96 * gib, none, 12, 2 * gib},
	} {
		if got := defaultMemoryBytes(c.machine, c.heapLimit, c.processes); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
