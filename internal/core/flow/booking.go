package flow

// A gauge sees only its own node's loads, but all of a region's nodes share its link to another.
// So where that is slow, a load is booked with the region's coordinator before it leaves, and the
// coordinator lets one cross at a time. A node whose coordinator is silent goes without.

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

const (
	// fastRate, in bytes a second, may be the limit of one connection rather than of its link.
	fastRate = 50 << 20
	// overlapTime before a link is clear, the next load may set out. It has a commit to make first.
	overlapTime = 10 * time.Millisecond
	// bookingTimeout is how long a coordinator may take to answer, and a node to use its booking.
	bookingTimeout = 200 * time.Millisecond
)

// A Booking asks the coordinator for the link to a region, for a time.
type Booking struct {
	Region   topology.Region
	Crossing time.Duration
	// Answer says that it comes from the coordinator. It is granted unless there is a Queue.
	Answer bool
	Queue  time.Duration
}

// Code implements wire.Value.
func (m *Booking) Code(c *wire.Codec) {
	wire.Int(c, &m.Region)
	wire.Int(c, &m.Crossing)
	c.Bool(&m.Answer)
	wire.Int(c, &m.Queue)
	c.Require(m.Region < topology.MaxRegions)
}

// booking is what a node knows of its region's link to another.
type booking struct {
	granted        time.Duration // of crossing, and not yet used
	grantedAt      time.Duration
	askedAt        time.Duration // zero unless an answer is awaited
	retryAt        time.Duration
	coordinatorsAt time.Duration // when it will be clear of all that this node has granted as coordinator
}

func shared(r Route, k *gauge) bool { return r.Abroad && k.rate < fastRate }

// booked reports whether a load may take a route now, or else sees to a booking.
func (g *Gauges) booked(r Route, crossing, now time.Duration) bool {
	b := &g.bookings[r.Region]
	switch {
	case b.granted >= crossing*3/4 && now-b.grantedAt < bookingTimeout: // a new probe may differ a little
		return true
	case b.askedAt != 0 && now-b.askedAt < trustTime:
		return now-b.askedAt >= bookingTimeout
	case now < b.retryAt:
		return false
	}
	m := &Booking{Region: r.Region, Crossing: crossing}
	if b.askedAt = now; g.env.AskCoordinator(m) {
		return false
	}
	g.take(g.decide(m, now), now)
	return b.granted > 0
}

// Book takes a booking, and returns the answer to send back, or else takes an answer.
func (g *Gauges) Book(m *Booking) (answer *Booking) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !m.Answer {
		return g.decide(m, g.env.Now())
	}
	g.take(m, g.env.Now())
	g.measurements.Add(1)
	return nil
}

func (g *Gauges) decide(m *Booking, now time.Duration) *Booking {
	b := &g.bookings[m.Region]
	answer := &Booking{Region: m.Region, Crossing: m.Crossing, Answer: true, Queue: max(0, b.coordinatorsAt-overlapTime-now)}
	if answer.Queue == 0 {
		b.coordinatorsAt = max(b.coordinatorsAt, now) + min(m.Crossing, maxQueueTime)
	}
	return answer
}

func (g *Gauges) take(answer *Booking, now time.Duration) {
	b := &g.bookings[answer.Region]
	if b.askedAt, b.retryAt, b.granted = 0, now+answer.Queue, 0; answer.Queue == 0 {
		b.granted, b.grantedAt = answer.Crossing, now
	}
}
