package node

import (
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/core/clock"
)

const (
	// uptimeAtStart makes zero on the node's clock long ago.
	uptimeAtStart = time.Hour
	// The boot clock costs system calls. The kernel adds a sleep to it and to the wall
	// clock together, so it is read when that has shifted, and otherwise seldom.
	wallShift          = time.Millisecond
	sleepCheckInterval = 100 * time.Millisecond
)

// clocks are the machine's.
type clocks struct {
	started time.Time
	asleep  atomic.Pointer[sleepCheck]
}

type sleepCheck struct{ at, wallAhead, total time.Duration }

func newClocks() *clocks {
	c := &clocks{started: time.Now()}
	c.asleep.Store(new(sleepCheck))
	return c
}

func (c *clocks) Now() time.Duration { return time.Since(c.started) + uptimeAtStart }

func (c *clocks) Clocks() clock.Readings {
	t := time.Now() // which reads the wall clock, and then the monotonic one
	wall, now, asleep := time.Duration(t.UnixNano()), t.Sub(c.started)+uptimeAtStart, c.asleep.Load()
	if now-asleep.at >= sleepCheckInterval || (wall-now-asleep.wallAhead).Abs() >= wallShift {
		asleep = &sleepCheck{at: now, wallAhead: wall - now, total: max(asleep.total, timeAsleep())}
		c.asleep.Store(asleep)
	}
	return clock.Readings{Wall: wall, Boot: now + asleep.total, Monotonic: now}
}
