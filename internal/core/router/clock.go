package router

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
)

// readingLife is how long a reading is preferred to later ones that took longer
// to arrive. A node that has restarted has another clock.
const readingLife = 5 * time.Second

// A reading is what a leader's clock showed at some moment before this process's
// showed at. It lets a call carry its deadline on the clock of the machine that
// will check it, so that a delay on the way counts against the call, however long
// it is. Only the rates of the two clocks matter.
type reading struct{ shown, at time.Duration }

// translate returns a time on this process's clock as one on the leader's,
// erring early.
func (r reading) translate(t time.Duration) time.Duration { return r.shown + timing.Shorten(t-r.at) }

// note takes what the leader's clock showed as it sent a message that is here now.
func (r *reading) note(shown, now time.Duration) {
	if shown >= r.translate(now) || now-r.at > readingLife {
		*r = reading{shown, now}
	}
}

// callsPerReading of the clock are dealt with as of one time, within one turn of the host.
const callsPerReading = 16

// A turnClock spares most calls a reading. To go by an earlier one is no different from
// pausing after having read the clock, which any process may.
type turnClock struct {
	now, turnEnd time.Duration
	usesLeft     int
}

func (s *Shard) recently() time.Duration {
	c := &s.clock
	if c.usesLeft--; c.usesLeft < 0 || c.turnEnd != s.env.TurnEnd() {
		*c = turnClock{s.env.Now(), s.env.TurnEnd(), callsPerReading}
	}
	return c.now
}
