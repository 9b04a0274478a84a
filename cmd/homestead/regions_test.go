package main

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/node/status"
)

func TestAnAdditionEndsOnlyOnceTheRegionOwnsItsLanes(t *testing.T) {
	for owned := range 3 {
		c := regionChange{
			name: "asia", region: directory.RegionStatus{Stage: membership.Member.String()},
			cluster: status.Cluster{Shards: 2, Lanes: []status.Lane{{Name: "asia", Owners: map[string]int{"asia": owned, "eu": 2 - owned}}}},
		}
		if err := c.remaining(membership.Member); (err == nil) != (owned == 2) {
			t.Errorf("with %d of 2 lanes: %v", owned, err)
		}
	}
}
