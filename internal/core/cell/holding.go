package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/offload"
)

// standInTime is how long a member leads in the preferred one's place before it fetches all history from
// the bucket. A restart is over by then.
const standInTime = 30 * time.Second

// role says which history the replica is to have on its disk, if its node has a bucket. A member that leaves
// may be the only whole one, so its successor keeps everything until it has gone.
func (c *Cell) role(now time.Duration) offload.Role {
	switch g := c.group; {
	case g.Preferred() == c.self.ID, g.Members().Learner == c.self.ID, c.leader != nil && now-c.leader.since > standInTime:
		return offload.Everything
	case !g.LeaderWhole() || g.Preferred() == 0 || len(g.Members().Voters) != topology.CellSize || g.Basis().Stale || c.lanes.Doubt || c.lanes.Loading:
		return offload.AsItIs
	case g.Second() == c.self.ID:
		return offload.HomeUsers
	}
	return offload.Nothing
}

// Partial reports that some of the replica's history is in the bucket.
func (c *Cell) Partial() bool { return c.store().Partial() }

func (m machine) Whole() bool {
	data := m.store()
	return m.leader != nil && data.Holding().Keeps() && !data.Partial() && !m.unsound() && !m.inDoubt() && !m.lanes.Loading
}
