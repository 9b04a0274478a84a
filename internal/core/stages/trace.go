package stages

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// A Step is a point on a write's way.
type Step uint8

// The steps, in their usual order.
const (
	Arrived       Step = iota // a sampled write, in its home region
	Proposed                  // its entry, at home
	HomeCommitted             // while it crosses
	Received                  // by the partner
	PartnerProposed
	PartnerCommitted
	Applied // at home
	Steps
)

// An Event says that a lane's entries up to a position have taken a step.
type Event struct {
	At       time.Duration
	Position lane.Position
	Shard    topology.Shard
	Lane     lane.ID
	Region   topology.Region // where it happened
	Step     Step
}

// maxEvents bounds what a trace holds for a reader that has stopped. Later ones are dropped.
const maxEvents = 1 << 17

// A Trace collects a node's events while it has a reader. The histograms of the stages cannot
// say which of them were long for the same write. Any goroutine may use it.
type Trace struct {
	on     atomic.Bool
	mu     sync.Mutex
	events []Event
}

// Start reports false if the trace has a reader already.
func (t *Trace) Start() bool { return t.on.CompareAndSwap(false, true) }

// Stop ends what Start began.
func (t *Trace) Stop() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.events = nil
	t.on.Store(false)
}

// Take returns the events since the last call, and reuses the memory of spare.
func (t *Trace) Take(spare []Event) (events []Event) {
	t.mu.Lock()
	defer t.mu.Unlock()
	events, t.events = t.events, spare[:0]
	return events
}

func (t *Trace) add(e Event) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.on.Load() && len(t.events) < maxEvents {
		t.events = append(t.events, e)
	}
}
