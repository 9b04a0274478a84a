// Package clock tells a node the time without trusting its machine's clocks.
//
// Leases and timers run on the monotonic clock, which stands still while a machine
// is suspended. This file notices that, from the machine's other clocks. Keys expire
// by the date, which any one machine may have wrong, so agreement.go checks it
// against the two nearest, and jury.go against other regions'.
//
// A Clock is a state machine without goroutines. Methods that may be called from
// other goroutines than its host's say so.
package clock

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// Another clock may gain or lose leapTime on the monotonic one, and one part in creep
// of the time that passes, before it counts as having leapt. Leases have room for both.
const (
	leapTime = 5 * time.Millisecond
	creep    = 64
)

// A clock that leaps twice within restTime leaves little of it for holding leases, which
// take a round trip between regions to renew. It counts as restless for calmTime.
const (
	restTime = 500 * time.Millisecond
	calmTime = 5 * time.Second
)

// Readings are those of a machine's clocks.
type Readings struct {
	// Wall counts from the Unix epoch. It may be wrong, and may be set either way.
	Wall time.Duration
	// Slew is how far a time service has moved Wall by changing its rate, which is no leap.
	Slew time.Duration
	// Boot is Monotonic, plus the time for which the machine knows that it slept.
	Boot time.Duration
	// Monotonic is Env.Now. It is read last, so a pause in between is no leap.
	Monotonic time.Duration
}

// Env is what a clock needs from its host. Now and Clocks are called from any
// goroutine.
type Env interface {
	// Now reads a monotonic clock, on which zero is long ago. No time service slews it.
	Now() time.Duration
	Clocks() Readings
	Random() uint64
}

// An Era names a spell in which the monotonic clock missed no time that another
// clock saw. Its readings measure time only against others of the same era.
//
// The monotonic clock is never set forward to make up for a leap. That may have
// been only the wall clock being set, and what the node has promised to others, such
// as its loyalty to a leader, would then end early.
type Era uint64

// A Clock is one process's sense of time.
type Clock struct {
	env    Env
	logger *slog.Logger
	state  atomic.Pointer[state]

	own       estimate  // of the machine's wall clock
	witnesses []witness // the narrowest first
	jury      jury
	leaps     uint64

	leaptAt, restlessUntil time.Duration
}

// state is what a clock publishes at each tick. It is immutable.
type state struct {
	era Era
	at  time.Duration
	// wall and boot are how far ahead of the monotonic clock those may then be, without slew.
	wall, boot time.Duration
	// wallFloor is how far ahead the wall clock must be. Setting it back could hide a suspension.
	wallFloor time.Duration
	// agreed is nil while the date is unknown, and recent is the last that was not.
	agreed, recent *estimate
}

// New returns a clock that has yet to hear from any other.
func New(region topology.Region, env Env, logger *slog.Logger) *Clock {
	c := &Clock{env: env, logger: logger, jury: jury{home: region}}
	c.beginEra()
	return c
}

func (c *Clock) beginEra() {
	s, _ := c.measure()
	s.era, c.witnesses, c.jury.jurors = Era(c.env.Random()), nil, nil
	if old := c.state.Load(); old != nil {
		s.recent = old.recent
	}
	c.state.Store(s)
}

// measure returns a state that allows for the clocks as they are now, and what the
// wall clock says of the date.
func (c *Clock) measure() (*state, estimate) {
	before := c.env.Now()
	r := c.env.Clocks()
	own := between(before, r.Wall, r.Monotonic)
	return &state{
		at: r.Monotonic, boot: r.Boot - before + leapTime,
		wall: own.most - r.Slew + leapTime, wallFloor: own.least - r.Slew - leapTime,
	}, own
}

// allowed returns how far ahead of the monotonic clock the others may be by now.
func (s *state) allowed(now time.Duration) (wallFloor, wall, boot time.Duration) {
	crept := (now - s.at) / creep
	return s.wallFloor - crept, s.wall + crept, s.boot + crept
}

// Era returns the present era.
func (c *Clock) Era() Era { return c.state.Load().era }

// In reads the monotonic clock, and reports whether the reading is of an era. Any
// goroutine may call it.
func (c *Clock) In(era Era) (now time.Duration, ok bool) {
	s := c.state.Load()
	r := c.env.Clocks()
	wallFloor, wall, boot := s.allowed(r.Monotonic)
	ahead := r.Wall - r.Slew - r.Monotonic
	if ahead < wallFloor && c.wallBelow(wallFloor) {
		return r.Monotonic, false
	}
	return r.Monotonic, s.era == era && ahead <= wall && r.Boot-r.Monotonic <= boot
}

// wallBelow tells a wall clock that was set back from a pause between two readings.
func (c *Clock) wallBelow(floor time.Duration) bool {
	before := c.env.Now()
	r := c.env.Clocks()
	return r.Wall-r.Slew-before < floor
}

// Leapt begins a new era if the last one is over, and reports whether it did. The
// caller must then give up whatever it holds for a limited time.
func (c *Clock) Leapt() bool {
	now, ok := c.In(c.Era())
	if ok {
		return false
	}
	if now-c.leaptAt < restTime {
		c.restlessUntil = now + calmTime
	}
	c.leaptAt = now
	c.logger.Warn("renewing all leases, as the machine was suspended or its clock was set")
	c.leaps++
	c.beginEra()
	return true
}

// Restless reports whether the machine's clocks keep leaping.
func (c *Clock) Restless() bool { return c.env.Now() < c.restlessUntil }

// Tick follows the machine's clocks. It wants a call every 50 ms or sooner.
func (c *Clock) Tick() {
	old := c.state.Load()
	s, own := c.measure()
	// Small steps add up, and one that Leapt has yet to see is not forgiven.
	wallFloor, wall, boot := old.allowed(s.at)
	s.era, s.wallFloor, s.wall, s.boot = old.era, max(s.wallFloor, wallFloor), min(s.wall, wall), min(s.boot, boot)
	if own.supersedes(c.own) {
		c.own = own
	}
	c.own.at = own.at
	s.agreed = c.jury.review(c.agree(old.agreed), c.own)
	if s.recent = old.recent; s.agreed != nil && s.agreed.spread() <= maxSpread {
		s.recent = s.agreed
	}
	c.state.Store(s)
}
