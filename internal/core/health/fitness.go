package health

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/balance"
)

const (
	// A member is clearly slower if its delay is twice another's, and this much more.
	// It is as quick if it is within a quarter of that.
	clearDelay = 40 * time.Millisecond
	// clearStarvation takes its place for a wait for the processor, which unlike a slow disk holds up
	// every call. A node that is stopped for a third of every 100 ms has that on average.
	clearStarvation = 5 * time.Millisecond
	// A rest doubles each time, up to longestRest, for a node may be ill only while it leads.
	// It starts from timing.Steady again once the member has led well for ProvingTime.
	longestRest = 5 * time.Minute
	// longRest spaces the tries of a lead that did not fit. It comes back sooner if its holder runs short.
	longRest = 8 * timing.Steady
)

// ProvingTime is how long a member leads before its trouble is no longer put down to that lead.
const ProvingTime = 4 * timing.Steady

// LoadsSince is the first format in which members say how loaded and how starved they are.
const LoadsSince wire.Version = 6

// Fitness is how well a member's node would lead.
type Fitness struct {
	// It reaches at least Reached other regions, and at most Reachable.
	Reached, Reachable uint8
	// Of late, a write would have waited for its processor and its disk at least Delay,
	// and at most PeakDelay. Members see a common cause at different times, and the gap
	// between the two keeps one from seeming better for that.
	Delay, PeakDelay time.Duration
	// IdleDelay is the part of Delay that the node's own work does not explain. It is not sent.
	IdleDelay time.Duration
	// Starvation is the part of IdleDelay in which the process could not run.
	Starvation time.Duration
	// Processors is sent as part of a balance.Load.
	Processors balance.Processors
	// Busy says that it has no processor to spare, or is still warming its cache.
	Busy bool
	// Strained says that its turns have been late one after another. It is not sent.
	Strained bool
	// Bidding says that it leads, and has sealed a lane that it has yet to take. ExpectsBid says that
	// another cell may soon need its promise. Neither is sent.
	Bidding, ExpectsBid bool
	// Returning says that it leads, and leaves its calls to a stand-in while it catches up from the others' logs. It is not sent.
	Returning bool
	// Bypassed says that it leads, and that some cell which is up has no direct link to it. Unreached
	// says that there is no way through a third cell either. Neither is sent.
	Bypassed, Unreached bool
}

// Code implements wire.Value.
func (f *Fitness) Code(c *wire.Codec) {
	wire.Int(c, &f.Reached)
	wire.Int(c, &f.Reachable)
	wire.Int(c, &f.Delay)
	wire.Int(c, &f.PeakDelay)
	c.Bool(&f.Busy)
	if c.Since(LoadsSince) {
		wire.Int(c, &f.Starvation)
	}
}

// SlowerThan reports whether a leader is clearly slower than a member would be, for reasons other than its load.
func (f Fitness) SlowerThan(other Fitness) bool {
	return f.IdleDelay > 2*other.PeakDelay+clearDelay && !other.Busy
}

// StarvedBeside is the same for a leader that waits for its processor.
func (f Fitness) StarvedBeside(other Fitness) bool {
	return f.Starvation > clearStarvation && f.IdleDelay > 2*other.PeakDelay+clearStarvation && !other.Busy
}

// Suspect reports whether a leader could be found slower than some member, or starved beside it.
func (f Fitness) Suspect() bool { return f.IdleDelay > clearDelay || f.Starvation > clearStarvation }

// AsQuickAs reports whether a member would serve about as quickly as its leader.
func (f Fitness) AsQuickAs(leader Fitness) bool {
	return f.Delay <= leader.Delay+clearDelay/4 && f.Starvation <= leader.Starvation+clearStarvation/2
}

// A Record finds the longest time for which a leader has been well. One that is ill may lead for long, as the others rest.
type Record struct {
	wellSince time.Duration // or zero
	Longest   time.Duration
}

// Note takes the leader's present fitness.
func (r *Record) Note(f Fitness, now time.Duration) {
	if r.wellSince == 0 || f.SlowerThan(Fitness{}) || f.StarvedBeside(Fitness{}) {
		r.wellSince = now
	}
	r.Longest = max(r.Longest, now-r.wellSince)
}

// A Rest keeps a member that gave the lead up from being preferred.
type Rest struct {
	until, span time.Duration
	delay       time.Duration // the most as it gave up, which it may have done before that had all shown
}

// Begin starts one, given for how long the member led, and with what delay.
func (r *Rest) Begin(now, led, delay time.Duration) {
	if led > ProvingTime {
		r.span, r.delay = 0, 0
	}
	r.span = min(max(2*r.span, timing.Steady), longestRest)
	r.until, r.delay = now+r.span, max(r.delay, delay)
}

// BeginLong starts one for a member that was well, and only had too much load.
func (r *Rest) BeginLong(now, led time.Duration) {
	r.Begin(now, led, 0)
	r.span = max(r.span, longRest)
	r.until = now + r.span
}

// Lasts reports whether the member is still resting.
func (r *Rest) Lasts(now time.Duration) bool { return now < r.until }

// Offer returns the fitness by which a leader is to judge the member. One that rests is
// still taken to be as slow as when it led, or a load that slows any leader would keep moving.
func (r *Rest) Offer(f Fitness, now time.Duration) Fitness {
	if r.Lasts(now) {
		f.PeakDelay = max(f.PeakDelay, r.delay)
	}
	return f
}

// Reach follows the number of regions that a leader may reach.
type Reach struct {
	known bool
	// regained of its regions came back at regainedAt, or not long before.
	regions, regained uint8
	regainedAt        time.Duration
	// LostAt is when it last lost one.
	LostAt time.Duration
}

// Note counts no region as lost that had only just come back: its nodes answer by fits while they start.
func (r *Reach) Note(regions uint8, now time.Duration) {
	if now-r.regainedAt > timing.Steady {
		r.regained = 0
	}
	switch {
	case !r.known:
	case regions > r.regions:
		r.regained, r.regainedAt = r.regained+regions-r.regions, now
	case regions+r.regained < r.regions:
		r.regained, r.LostAt = 0, now
	default:
		r.regained -= r.regions - regions
	}
	r.known, r.regions = true, regions
}
