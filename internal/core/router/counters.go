package router

import (
	"sync/atomic"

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

func (r *Router) count(f *Flight) {
	switch c := f.job.Call; {
	case c.Kind.ForCell() || c.Outcome > call.Unknown:
	case !c.Kind.Changes():
		r.counters.Reads[c.Outcome].Add(1)
	default:
		r.counters.Writes[c.Outcome].Add(1)
		if c.Outcome == call.Answered {
			r.counters.WriteWait.Observe(r.env.Now() - (f.deadline - call.Timeout))
		}
	}
}
