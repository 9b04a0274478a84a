package partition

import (
	"fmt"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func TestAnAddedRegionChangesNoUsersFirstLane(t *testing.T) {
	before := &topology.Cluster{Regions: []string{"west", "east", "eu"}}
	after := &topology.Cluster{Regions: []string{"west", "east", "eu", "asia"}, Added: 1}
	for i := range 100 {
		for _, format := range []string{"u%d", "eu/u%d", "asia/u%d", "asia/{}%d{feeds}", "asia/{}%d/{feeds}"} {
			name := Of(fmt.Appendf(nil, format, i))
			if was, is := First(before, name, Hash(name)), First(after, name, Hash(name)); was != is {
				t.Fatalf("%s went from %+v to %+v", name, was, is)
			}
		}
	}
	if own := []byte("asia" + LaneSuffix); First(after, own, Hash(own)).Lane != 3 {
		t.Error("the added lane's own partition is in another")
	}
}
