package health

import (
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
)

const (
	// A turn is late if it came more than lateTime after it was due. Unless the last was as late, it counts for at most
	// stallTime, so that a machine which stands still for a moment is not taken for one that cannot keep up.
	lateTime  = 10 * time.Millisecond
	stallTime = 30 * time.Millisecond
	// The strain rises after each strainInterval in which turns were late for over half of the time, and otherwise falls.
	// It takes 300 ms to reach its most, and a second to be gone.
	strainInterval         = 100 * time.Millisecond
	strainRise, strainFall = 85, 24
)

// A StrainGauge says how short of processors a process is. It rises while the host's turns are late one after
// another, which is how a node comes to lose its leases. The zero value is ready.
type StrainGauge struct {
	began, late, last time.Duration
	waiting           float64 // as in a tally
	wait              time.Duration
	level             atomic.Int64
}

// Turned notes by how much one of the host's turns came later than it asked for.
func (g *StrainGauge) Turned(late, now time.Duration) {
	if late > lateTime {
		g.late += min(late, max(g.last, stallTime))
	}
	g.last, g.waiting = late, g.waiting+waitDuring(max(late, 0))
	span := now - g.began
	if span < strainInterval {
		return
	}
	change := -strainFall * int64(span/strainInterval) // an idle process takes few turns
	if 2*g.late > span {
		change = strainRise
	} else if late > stallTime { // nothing is known of that time
		change = 0
	}
	g.level.Store(min(max(g.level.Load()+change, 0), int64(call.MaxStrain)))
	g.wait = time.Duration(g.waiting / span.Seconds() * float64(time.Second))
	g.began, g.late, g.waiting = now, 0, 0
}

// Wait returns how long an event would have waited for a turn in the last interval, on average.
func (g *StrainGauge) Wait() time.Duration { return g.wait }

// Level may be called from any goroutine.
func (g *StrainGauge) Level() call.Strain { return call.Strain(g.level.Load()) }
