package lane

import (
	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
)

func (c *testCell) ClosedFrom() topology.Slot { return 0 }

func (c *testCell) RegionDrained() bool { return false }

func (c *testCell) Membership() membership.Membership { return 0 }
