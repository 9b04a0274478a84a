package node

import (
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/clock"
)

const (
	// uptimeAtStart makes zero on the node's clock long ago.
	uptimeAtStart = time.Hour
	// sleepCheckInterval spares reads the system calls that the boot clock costs. Going
	// to sleep and waking up take a machine far longer, on the monotonic clock.
	sleepCheckInterval = time.Millisecond
)

// clocks are the machine's.
type clocks struct {
	started time.Time
	asleep  atomic.Pointer[sleepCheck]
}

type sleepCheck struct{ at, total time.Duration }

func newClocks() *clocks {
	c := &clocks{started: time.Now()}
	c.asleep.Store(&sleepCheck{at: c.Now(), total: timeAsleep()})
	return c
}

func (c *clocks) Now() time.Duration { return time.Since(c.started) + uptimeAtStart }

func (c *clocks) Clocks() clock.Readings {
	t := time.Now() // which reads the wall clock, and then the monotonic one
	now, asleep := t.Sub(c.started)+uptimeAtStart, c.asleep.Load()
	if now-asleep.at >= sleepCheckInterval {
		asleep = &sleepCheck{at: now, total: max(asleep.total, timeAsleep())}
		c.asleep.Store(asleep)
	}
	return clock.Readings{Wall: time.Duration(t.UnixNano()), Boot: now + asleep.total, Monotonic: now}
}
