package cell

import (
	"cmp"
	"time"

	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/core/inflight"
)

// usualPeriod is how long the quickest commit is remembered.
const usualPeriod = 10 * time.Second

// congestion times a leader's entries from proposal to application.
type congestion struct {
	proposedAt ring.Queue[time.Duration]
	// quickest is the least time taken in this period and in the last. It is what
	// the disks and the network need without a queue.
	quickest  [2]time.Duration
	periodEnd time.Duration
}

func (c *congestion) proposed(now time.Duration) { c.proposedAt.Push(now) }

func (c *congestion) applied(now time.Duration) {
	if c.proposedAt.Len() == 0 {
		return
	}
	took := now - c.proposedAt.Pop()
	c.quickest[0] = min(c.quickest[0], took)
	if now >= c.periodEnd {
		c.quickest, c.periodEnd = [2]time.Duration{took, cmp.Or(c.quickest[0], took)}, now+usualPeriod
	}
}

// Delay returns how much longer than usual the oldest entry in the cell's queue
// has been there. An entry may have to wait out one sync before its own. Checkpoints
// that lag count as a long delay, as they are about to cause one.
func (l *leader) Delay() time.Duration {
	c := &l.congestion
	if l.savingLags() {
		return 2 * inflight.LaggingDelay
	}
	if c.proposedAt.Len() == 0 {
		return 0
	}
	return max(0, l.env.Now()-*c.proposedAt.Front()-2*min(c.quickest[0], c.quickest[1]))
}
