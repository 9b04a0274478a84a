package cell

import "github.com/homestead-db/homestead/internal/storage/store"

// warmth is a replica's care of its cache.
//
// A leader with a cold one reads the disk for every call, and takes seconds to catch
// up with its load. So a replica that leads, or is about to, reads its shard into
// memory if that fits. So does the leader's heir, if there is memory to spare.
type warmth struct {
	standby store.Standby
	due     bool // a fill
	filling bool
}

func (c *Cell) tickWarmth() {
	w, standby := &c.warmth, store.Off
	switch self := c.self.ID; {
	case c.group.Leader() == 0:
		return // an election is no time to drop a cache
	case c.rebuild != nil:
	case c.group.Leader() == self || c.group.Preferred() == self:
		standby = store.Imminent
	case c.group.Heir() == self:
		standby = store.Possible
	}
	w.due, w.standby = w.due || standby > w.standby, standby
	c.store().SetStandby(standby)
	if w.due && !w.filling {
		w.due, w.filling = false, true
		c.env.Background(func() { _ = c.store().Fill() }, func() { w.filling = false }) // the store notes any damage
	}
}

func (m machine) Warming() bool { return m.warmth.filling }
