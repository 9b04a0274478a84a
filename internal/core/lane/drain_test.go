package lane

import "github.com/homestead-db/homestead/internal/base/membership"

func (c *testCell) RegionDrained() bool { return false }

func (c *testCell) Membership() membership.Membership { return 0 }
