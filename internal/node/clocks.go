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
	// So does the clock that is not slewed. In between, the fastest slew adds 0.4 ms.
	slewCheckInterval = 5 * time.Millisecond
)

// clocks are the machine's.
//
// A time service corrects the wall clock by changing its rate, and that of Go's
// monotonic clock with it: chrony by up to 8.3%, which is more than leases allow for.
// So the node's clock is Go's, less the slew that has been measured.
type clocks struct {
	started time.Time
	// slewed is Go's monotonic clock, and raw the machine's own. Both count from started.
	slewed, raw func() time.Duration
	// wallError is a config.Process's ClockError.
	wallError func() time.Duration

	slew   atomic.Pointer[slewCheck]
	asleep atomic.Pointer[sleepCheck]
}

type slewCheck struct {
	until time.Duration // on the slewed clock
	total time.Duration
	// floor is the most that earlier checks can have shown, so that time never goes back.
	floor time.Duration
}

type sleepCheck struct{ at, wallAhead, total time.Duration }

func newClocks() *clocks {
	c := &clocks{started: time.Now()}
	rawAtStart := readRawClock()
	c.slewed = func() time.Duration { return time.Since(c.started) }
	c.raw = func() time.Duration { return readRawClock() - rawAtStart }
	c.slew.Store(new(slewCheck))
	c.asleep.Store(new(sleepCheck))
	return c
}

func (c *clocks) Now() time.Duration { return c.unslew(c.slewed()) }

func (c *clocks) Clocks() clock.Readings {
	t := time.Now() // which reads the wall clock, and then the monotonic one
	wall, slewed, asleep := time.Duration(t.UnixNano()), t.Sub(c.started), c.asleep.Load()
	if c.wallError != nil {
		wall += c.wallError()
	}
	if slewed >= asleep.at+sleepCheckInterval || (wall-slewed-asleep.wallAhead).Abs() >= wallShift {
		asleep = &sleepCheck{at: slewed, wallAhead: wall - slewed, total: max(asleep.total, timeAsleep())}
		c.asleep.Store(asleep)
	}
	now := c.unslew(slewed)
	return clock.Readings{Wall: wall, Slew: slewed + uptimeAtStart - now, Boot: now + asleep.total, Monotonic: now}
}

// unslew turns a reading of the slewed clock, just taken, into one of the node's.
func (c *clocks) unslew(slewed time.Duration) time.Duration {
	for {
		last := c.slew.Load()
		if slewed < last.until {
			return max(slewed-last.total, last.floor) + uptimeAtStart
		}
		// The slew lies between two bounds, which a pause moves apart. One that is long
		// enough to matter makes the check out of date at once.
		before, raw, after := c.slewed(), c.raw(), c.slewed()
		c.slew.CompareAndSwap(last, &slewCheck{
			until: before + slewCheckInterval,
			total: min(max(last.total, before-raw), after-raw),
			floor: max(last.floor, last.until-last.total),
		})
		slewed = after
	}
}
