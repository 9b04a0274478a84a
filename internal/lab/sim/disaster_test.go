package sim

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/slow"
)

// The fixed seeds have only a few of either kind.
func TestMoreDisastersAndRushes(t *testing.T) {
	slow.SkipIfShort(t)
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
