package membership

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func TestARemovedRegionsUsersAreAtHomeInTheNearestThatIsLeft(t *testing.T) {
	cluster := &topology.Cluster{Regions: []string{"a", "b", "c", "d"}, RTT: [][]time.Duration{{0, 1, 3, 2}}}
	m := Founding(cluster)
	for removed, want := range []topology.Region{0, 1, 3} {
		if got := m.HomeOf(0, cluster); got != want {
			t.Errorf("with %d removed, the home is %d, want %d", removed, got, want)
		}
		m = m.With(topology.Region(removed), Barred).With(topology.Region(removed), Removed)
	}
}
