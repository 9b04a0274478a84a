package sim

import "testing"

// The fixed seeds have only a few of either kind.
func TestMoreDisastersAndRushes(t *testing.T) {
	t.Parallel()
	for turn := range uint64(24) {
		for _, every := range []uint64{disasterEvery, rushEvery} {
			seed := (fixedSeeds/every + 1 + turn) * every
			if err := Run(seed, flaggedTrace()).Err; err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
		}
	}
}
