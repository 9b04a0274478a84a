package clock

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// A DateQuery is a Query that also asks what date the node goes by, which serves only for Lag. Probes send too many to have each ask that.
type DateQuery struct{ Query }

// A DateAnswer has that date's Earliest, or zero while it is unknown.
type DateAnswer struct {
	Answer
	Date time.Duration
}

// Code implements wire.Value.
func (m *DateAnswer) Code(c *wire.Codec) {
	m.Answer.Code(c)
	wire.Int(c, &m.Date)
}

// LagSince is the format that brought those.
const LagSince wire.Version = 7

// AnswerDate answers another node's query.
func (c *Clock) AnswerDate(m *DateQuery) *DateAnswer {
	date, _ := c.Date(c.env.Now())
	return &DateAnswer{*c.Answer(&m.Query), date.Earliest}
}

// HearDate takes the date in an answer, if it has one.
func (c *Clock) HearDate(region topology.Region, m *DateAnswer) {
	if r := c.env.Clocks(); m.Date != 0 && m.Era == c.Era() && m.SentAt <= r.Monotonic {
		c.abroad.hear(region, between(m.SentAt, m.Date-(r.Wall-r.Monotonic), r.Monotonic))
	}
}

// lagGrace outlasts some lost pings. A region's lead then fades, so that all nodes forget it together.
const lagGrace = 5 * time.Second

// abroad has how far each other region's date is ahead of this machine's wall clock, or else zero. Unlike the monotonic one, that keeps pace with them.
type abroad [topology.MaxRegions]estimate

func (a *abroad) hear(region topology.Region, date estimate) {
	if old := a[region]; old == (estimate{}) || date.supersedes(old.asOf(date.at)) {
		a[region] = date
	}
}

// lead returns how far the fastest is at least ahead of a date.
func (a *abroad) lead(date, own estimate) (lead time.Duration) {
	for _, e := range a {
		if e != (estimate{}) {
			lead = max(lead, e.asOf(own.at-lagGrace).least+own.least-date.least)
		}
	}
	return min(lead, 2*maxSpread) // as no two dates that a jury bears out differ by more
}

// Lag returns how far the date's Earliest is at least behind that of the fastest region. Their sum orders events in two regions, if one
// followed on the other's reply: it is too early only by the time that news takes to come. Any goroutine may call it.
func (c *Clock) Lag() time.Duration { return c.state.Load().lag }
