package host

import (
	"time"

	"github.com/homestead-db/homestead/internal/core/clock"
)

// gridSlack is how far a grid may stray from the agreed date, which is only an estimate.
const gridSlack = 100 * time.Microsecond

// A grid gives instants that are the same on all nodes, as nearly as they agree on the date.
// What they do in one instant shares frames, syncs and wake-ups. Nothing else depends on it.
type grid struct {
	ahead time.Duration // the date is, of the monotonic clock
}

func (g *grid) follow(c *clock.Clock, now time.Duration) {
	date, known := c.Date(now)
	if ahead := date.Earliest/2 + date.Latest/2 - now; known && (ahead-g.ahead).Abs() > gridSlack {
		g.ahead = ahead
	}
}

// next returns the first multiple of a period after now.
func (g *grid) next(period, now time.Duration) time.Duration {
	return now + period - (now+g.ahead).Abs()%period
}

func (e cellEnv) Next(period time.Duration) time.Duration { return e.orders.grid.next(period, e.Now()) }
