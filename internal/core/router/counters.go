package router

import (
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/tally"
	"github.com/homestead-db/homestead/internal/core/call"
)

// Counters describe the calls of this process's own clients. Reads that TryRead
// answered are not among them. Any goroutine may read them.
type Counters struct {
	// Reads and Writes count calls by their outcome.
	Reads, Writes [call.Unknown + 1]atomic.Uint64
	// WriteWait is how long answered writes took.
	WriteWait tally.Histogram
}

// Counters returns the router's counters.
func (r *Router) Counters() *Counters { return &r.counters }

func (counters *Counters) count(c *call.Call, took time.Duration) {
	switch {
	case c.Uncounted || c.Kind.ForCell() || c.Outcome > call.Unknown:
	case !c.Kind.Changes():
		counters.Reads[c.Outcome].Add(1)
	default:
		counters.Writes[c.Outcome].Add(1)
		if c.Outcome == call.Answered {
			counters.WriteWait.Observe(took)
		}
	}
}
