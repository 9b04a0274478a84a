// Package latency times what is asked of a disk, and notices what has yet to end.
package latency

import (
	"sync"
	"time"
)

const (
	// A read of more than smallBytes measures bandwidth, and is left out of the mean.
	smallBytes = 256 << 10
	// writeGrace is how long anything but a read may take and not be late. Nobody waits for those at first.
	writeGrace = 3 * time.Second
)

// A Gauge watches one disk. Any goroutine may use it, and a nil one measures nothing.
type Gauge struct {
	now func() time.Duration

	mu    sync.Mutex
	due   []time.Duration // by Op; zero if that is free
	free  []Op
	total Reading
}

// A Reading is what a gauge has seen.
type Reading struct {
	// So many Reads have ended, ever, in so much Time.
	Reads int64
	Time  time.Duration
	// Late is the longest that anything which is under way has been waited for.
	Late time.Duration
}

// Hangs reports that something may never end.
func (r Reading) Hangs() bool { return r.Late > time.Second }

// An Op is an operation that is under way.
type Op int32

// NewGauge takes a clock on which zero is long ago.
func NewGauge(now func() time.Duration) *Gauge { return &Gauge{now: now} }

// BeginRead notes a read, for EndRead.
func (g *Gauge) BeginRead() Op { return g.begin(0) }

// Begin notes any other operation, for End.
func (g *Gauge) Begin() Op { return g.begin(writeGrace) }

func (g *Gauge) begin(grace time.Duration) (op Op) {
	if g == nil {
		return 0
	}
	due := g.now() + grace
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.free) == 0 {
		g.free, g.due = append(g.free, Op(len(g.due))), append(g.due, 0)
	}
	op, g.free = g.free[len(g.free)-1], g.free[:len(g.free)-1]
	g.due[op] = due
	return op
}

// End ends an operation.
func (g *Gauge) End(op Op) { g.EndRead(op, smallBytes+1) }

// EndRead ends a read of so many bytes.
func (g *Gauge) EndRead(op Op, bytes int) {
	if g == nil {
		return
	}
	now := g.now()
	g.mu.Lock()
	defer g.mu.Unlock()
	if bytes <= smallBytes {
		g.total.Reads, g.total.Time = g.total.Reads+1, g.total.Time+now-g.due[op]
	}
	g.due[op], g.free = 0, append(g.free, op)
}

// Reading does no I/O.
func (g *Gauge) Reading() (r Reading) {
	if g == nil {
		return r
	}
	now := g.now()
	g.mu.Lock()
	defer g.mu.Unlock()
	r = g.total
	for _, due := range g.due {
		if due != 0 {
			r.Late = max(r.Late, now-due)
		}
	}
	return r
}
