package clock

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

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
