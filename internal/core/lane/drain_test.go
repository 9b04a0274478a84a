package lane

func (c *testCell) RegionDrained() bool { return false }
