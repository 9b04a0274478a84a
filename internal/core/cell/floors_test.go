package cell

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
)

func TestAFloorHoldsUntilItIsReachedOrKnownToBeLost(t *testing.T) {
	freshAsOf := func(at time.Duration) time.Duration { return at + timing.Staleness }
	var fs floors
	fs.raise(1000, time.Hour)
	fs.raise(50, 2*time.Hour)
	if fs.reach(50, freshAsOf(time.Hour)) {
		t.Error("a copy that is no later than a floor has passed it")
	}
	fs.raise(60, 2*time.Hour)
	if fs.reach(50, freshAsOf(time.Hour+1)) {
		t.Error("a later floor went with the lost one")
	}
	if !fs.reach(60, freshAsOf(time.Hour+1)) {
		t.Error("a floor outlasts the loss of its entries")
	}
}
