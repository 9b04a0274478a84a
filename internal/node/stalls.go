package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/core/health"
)

const (
	// The gauge looks every health.StallInterval, or every idleStallInterval while the process uses under idleProcessors.
	// A look costs a wake-up, and an idle node's stalls delay few calls.
	idleStallInterval = 250 * time.Millisecond
	idleProcessors    = 0.05
)

// A stallGauge measures the share of the time in which a call would find the process standing still, by how late a
// timer fires. The kernel counts only some of the causes, and not the length of each stall.
type stallGauge struct {
	lost atomic.Int64 // in nanoseconds
	busy atomic.Bool
}

func (g *stallGauge) watch(ctx context.Context) {
	for due := time.Now(); ctx.Err() == nil; {
		interval := idleStallInterval
		if g.busy.Load() {
			interval = health.StallInterval
		}
		due = due.Add(interval)
		time.Sleep(time.Until(due))
		late := time.Since(due)
		g.lost.Add(int64(health.LostTime(late, interval)))
		due = due.Add(late.Truncate(interval))
	}
}

// take returns the share of a span that has just ended, in which the process used so much processor time.
func (g *stallGauge) take(span, used time.Duration) float64 {
	g.busy.Store(used.Seconds() >= idleProcessors*span.Seconds())
	return min(float64(g.lost.Swap(0))/float64(span), 1)
}
