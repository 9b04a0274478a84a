package load

import (
	"context"
	"math"
	"time"
)

// ClockSlackMillis is how far apart two clocks may be, and count as the same.
const ClockSlackMillis = 1000

// A Clock is a server's, in Unix milliseconds. It owes nothing to this machine's date.
type Clock struct {
	// The server said millis at some instant between the two.
	asked, answered time.Time
	millis          int64
}

// Earliest returns a date that the server has reached.
func (c *Clock) Earliest() int64 { return c.millis + time.Since(c.answered).Milliseconds() }

// Latest returns a date that the server has not passed.
func (c *Clock) Latest() int64 { return c.Earliest() + c.doubt() }

func (c *Clock) doubt() int64 {
	const rounding = 3
	return c.answered.Sub(c.asked).Milliseconds() + rounding
}

// Lead returns how far the clock is ahead of another. That is what was assumed, unless the readings rule it out.
func (c *Clock) Lead(other *Clock, assumed int64) int64 {
	lead := c.millis - other.millis + other.answered.Sub(c.answered).Milliseconds() + (c.doubt()-other.doubt())/2
	if max(lead-assumed, assumed-lead) <= ClockSlackMillis+(c.doubt()+other.doubt())/2 {
		return assumed
	}
	return lead
}

// dateCommand returns the one that tells the date of a Homestead's transaction. Unlike TIME, it is
// never answered from a clock that the other nodes do not bear out. It names no key, as its user may have few.
func dateCommand() Command {
	return Command{"EVAL_RO", "local now = redis.call('TIME') return now[1] * 1000 + math.floor(now[2] / 1000)", 0}
}

// readClock keeps the quickest of a few readings.
func readClock(date func() (millis int64, err error)) (best *Clock, err error) {
	for range 3 {
		asked := time.Now()
		now, err := date()
		if err != nil {
			return nil, err
		}
		if c := (&Clock{asked, time.Now(), now}); best == nil || c.doubt() < best.doubt() {
			best = c
		}
	}
	return best, nil
}

// Clock returns the server's, as the last Survey found it.
func (s *Server) Clock() *Clock { return s.clock.Load() }

// Later returns a date some milliseconds after another, or before it, within those that an expiry can have.
func Later(at, millis int64) int64 {
	if millis > 0 && at > math.MaxInt64-millis {
		return math.MaxInt64
	}
	return max(at+millis, 1)
}

// Pause waits for some time, or for the context's end.
func Pause(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return context.Cause(ctx)
}
