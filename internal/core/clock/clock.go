// Package clock tells a node the time without trusting its machine's clocks.
//
// Leases and timers run on the monotonic clock, which stands still while a machine
// is suspended. This file notices that, from the machine's other clocks. Keys expire
// by the date, which any one machine may have wrong, so agreement.go takes it from
// three.
//
// A Clock is a state machine without goroutines. Methods that may be called from
// other goroutines than its host's say so.
package clock

import (
	"log/slog"
	"sync/atomic"
	"time"
)

// Another clock may gain leapTime on the monotonic one, and one part in creep of
// the time that passes, before it counts as having leapt. Leases have room for both.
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
	// Boot is Monotonic, plus the time for which the machine knows that it slept.
	Boot time.Duration
	// Monotonic is Env.Now. It is read last, so a pause in between is no leap.
	Monotonic time.Duration
}

// Env is what a clock needs from its host. Now and Clocks are called from any
// goroutine.
type Env interface {
	// Now reads a monotonic clock, on which zero is long ago.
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

	witnesses []witness // the narrowest first
	leaps     uint64

	leaptAt, restlessUntil time.Duration
}

// state is what a clock publishes at each tick. It is immutable.
type state struct {
	era Era
	at  time.Duration
	// wall and boot are how far ahead of the monotonic clock those may then be.
	wall, boot time.Duration
	// least is how far ahead the wall clock must be. Setting it back could hide a suspension.
	least time.Duration
	// agreed is nil until another node has answered.
	agreed *estimate
}

// New returns a clock that has yet to hear from any other.
func New(env Env, logger *slog.Logger) *Clock {
	c := &Clock{env: env, logger: logger}
	c.beginEra()
	return c
}

func (c *Clock) beginEra() {
	s, _ := c.measure()
	s.era, c.witnesses = Era(c.env.Random()), nil
	c.state.Store(s)
}

// measure returns a state that allows for the clocks as they are now, and what the
// wall clock says of the date.
func (c *Clock) measure() (*state, estimate) {
	before := c.env.Now()
	r := c.env.Clocks()
	own := between(before, r.Wall, r.Monotonic)
	return &state{at: r.Monotonic, wall: own.most + leapTime, boot: r.Boot - before + leapTime, least: own.least - leapTime}, own
}

// allowed returns how far ahead of the monotonic clock the others may be by now.
func (s *state) allowed(now time.Duration) (wall, boot time.Duration) {
	crept := (now - s.at) / creep
	return s.wall + crept, s.boot + crept
}

func (s *state) leastAt(now time.Duration) time.Duration { return s.least - (now-s.at)/creep }

// Era returns the present era.
func (c *Clock) Era() Era { return c.state.Load().era }

// In reads the monotonic clock, and reports whether the reading is of an era. Any
// goroutine may call it.
func (c *Clock) In(era Era) (now time.Duration, ok bool) {
	s := c.state.Load()
	r := c.env.Clocks()
	wall, boot := s.allowed(r.Monotonic)
	if least := s.leastAt(r.Monotonic); r.Wall-r.Monotonic < least {
		if _, own := c.measure(); own.most < least { // or else it was paused between the readings
			return r.Monotonic, false
		}
	}
	return r.Monotonic, s.era == era && r.Wall-r.Monotonic <= wall && r.Boot-r.Monotonic <= boot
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
	c.logger.Warn("renewing all leases, as the machine was suspended or its clock was set forward")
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
	// Small gains add up, and one that Leapt has yet to see is not forgiven.
	wall, boot := old.allowed(s.at)
	s.era, s.wall, s.boot = old.era, min(s.wall, wall), min(s.boot, boot)
	s.least = max(s.least, old.leastAt(s.at))
	s.agreed = c.agree(own, old.agreed)
	c.state.Store(s)
}
