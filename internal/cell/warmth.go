package cell

import "time"

// refillInterval is the least time between two attempts to fill the cache.
const refillInterval = time.Minute

// warmth is a replica's care of its cache.
//
// A leader with a cold one reads the disk for every call, and takes seconds to catch
// up with its load. So its heir keeps what it applies in memory too, and both read
// the rest of the shard in, if that fits.
type warmth struct {
	filling bool
	fillAt  time.Duration
}

func (c *Cell) tickWarmth(now time.Duration) {
	w := &c.warmth
	if c.group.Leader() == 0 {
		return // an election is no time to drop a cache
	}
	wanted := c.group.Leader() == c.self.ID || c.group.Heir() == c.self.ID
	if c.store.SetStandby(wanted); !wanted {
		w.fillAt = 0
	}
	if wanted && !w.filling && now >= w.fillAt && c.rebuild == nil {
		w.filling, w.fillAt = true, now+refillInterval
		var err error
		c.env.Background(func() { err = c.store.Fill() }, func() {
			w.filling = false
			c.failIfDamaged(err)
		})
	}
}

func (m machine) Warming() bool { return m.warmth.filling }
