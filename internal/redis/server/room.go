package server

import (
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/redis/outbound"
)

// A write's reply cannot be refused, as the write has happened, and is kept for as long as its client
// goes on reading. So memory is bounded before calls start: a connection is read only while its calls,
// the replies that they are likely to bring, and those that wait for it fit in its share and in the budget.

const (
	// probeCalls that return data are started before one has shown how much.
	probeCalls = 32
	// forecastDecay is about how many replies it takes to forget most of a large one.
	forecastDecay = 16
)

// A forecast is the size that is expected of a connection's replies with data. Calls' ends write it.
type forecast struct {
	bytes atomic.Int64
	// informed says that one has come since the connection last waited for none, which was at probedAt.
	informed atomic.Bool
	probedAt time.Duration
}

// note takes a reply's size, and reports whether the connection may be waiting for that.
func (f *forecast) note(bytes int) (news bool) {
	former := f.bytes.Load()
	f.bytes.Store(max(int64(bytes), former-former/forecastDecay))
	return !f.informed.Swap(true)
}

// awaitForecast precedes a call that returns data. The wait counts against its time, and that of those behind it.
func (c *conn) awaitForecast() {
	f := &c.forecast
	if c.queue.returning == 0 {
		f.informed.Store(false)
		f.probedAt = c.now
	}
	blind := func() bool {
		return c.queue.returning >= probeCalls && !f.informed.Load() && c.now < f.probedAt+c.server.limits.probeTime
	}
	if !blind() {
		return
	}
	timer := time.AfterFunc(f.probedAt+c.server.limits.probeTime-c.now, c.task.Wake)
	defer timer.Stop()
	c.awaitInTime(func() bool { return !blind() })
}

// mayStart is false for a call whose reply would have to be kept, however large, by a node that is overrun.
func (c *conn) mayStart(returnsData bool, s shape) bool {
	return !returnsData || s.readOnly || !c.server.budget.Overrun()
}

// awaitRoom first waits for the connection's own share of the budget, and only then in the line for the whole.
// The first in line goes on up to its share, and stays the first until it fits again. Otherwise clients that
// read only once they have sent everything would wait for each other.
func (c *conn) awaitRoom() {
	if c.flush(); c.mayGoOn() {
		return
	}
	defer c.wakeAt(c.input.Arrived + c.server.limits.roomTimeout).Stop()
	if c.await(func() bool { return c.withinShare() || c.passes() }); c.mayGoOn() {
		return
	}
	if c.place == nil {
		c.place = c.server.budget.Await(c.task.Wake)
	}
	c.inLine.Store(true)
	c.await(func() bool { return c.place.First() || c.fitsBudget() || c.passes() })
	c.leadsLine.Store(c.place.First())
	c.inLine.Store(false)
	c.settle()
}

func (c *conn) leaveLine() {
	if c.place == nil {
		return
	}
	if c.place.First() && !c.output.Aborted() {
		c.server.lineMoved.Store(true)
	}
	c.leadsLine.Store(false)
	c.place.Leave()
	c.place = nil
}

func (c *conn) heldBytes() int {
	return c.output.PlacedBytes() + c.queue.returning*int(c.forecast.bytes.Load()) + c.output.Waiting()
}

func (c *conn) withinShare() bool {
	if c.anonymous() {
		return c.heldBytes() <= allowanceBytes
	}
	return c.heldBytes() < c.server.limits.pipelineBytes
}

func (c *conn) fitsBudget() bool {
	return c.heldBytes() <= allowanceBytes || !c.server.budget.Exhausted()
}

func (c *conn) hasRoom() bool {
	return c.withinShare() && (c.fitsBudget() || c.place != nil && c.place.First())
}

// mayGoOn reports whether the connection may take its next request.
func (c *conn) mayGoOn() bool {
	if c.hasRoom() {
		c.crowded = false
		return true
	}
	return c.passes()
}

// passes lets a connection go on without room, once its client can wait no longer. Its requests are then refused,
// and refusals that wait take next to no memory. Only a client that sends nothing refusable meets the last limit.
func (c *conn) passes() bool {
	if c.mayHoldUp() || c.heldBytes() >= 2*c.server.limits.pipelineBytes+outbound.PackedBytes || c.server.budget.Overrun() && c.heldBytes() > allowanceBytes {
		return false
	}
	c.crowded = c.crowded || c.expired() != nil
	return c.crowded
}
