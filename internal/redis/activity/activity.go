// Package activity keeps track of what a process's clients do: how often each command is called,
// which calls were slow, and which keys are busy.
//
// A request costs an increment and a decrement in memory that only its connection uses. The package
// is told how long calls took, and reads a clock only for the few that it keeps.
package activity

import (
	"iter"
	"math/rand/v2"
	"sync/atomic"

	"github.com/homestead-db/homestead/internal/base/tally"
	"github.com/homestead-db/homestead/internal/data/command"
)

// stripes keep reactors from sharing counters.
const stripes = 16

// A Monitor has a process's figures. Any goroutine may use it, and its zero value is ready.
type Monitor struct {
	Slow    SlowLog
	Samples Samples
	// ReadWait times the reads that were not answered on the spot.
	ReadWait tally.Histogram
	totals   [stripes][command.MaxCommands]struct{ calls, micros atomic.Uint64 }
}

// A Tally holds one goroutine's counts until they go to the Monitor.
type Tally struct {
	untilSample int
	drawn       bool // or else a new tally would sample its first call
	touched     []uint8
	counts      [command.MaxCommands]Count
}

// A Count is how often a command was called, and how long those calls took that had to wait.
type Count struct{ Calls, Micros uint64 }

// Of returns a command's count, for the caller to add to.
func (t *Tally) Of(spec *command.Spec) *Count {
	count := &t.counts[spec.Index]
	if *count == (Count{}) {
		t.touched = append(t.touched, spec.Index)
	}
	return count
}

// Samples reports whether this call is to be a sample. The gaps are random, so no pattern of requests escapes them.
func (t *Tally) Samples() bool {
	t.untilSample--
	return t.untilSample < 0 && t.draw()
}

func (t *Tally) draw() bool {
	due := t.drawn
	t.untilSample, t.drawn = rand.IntN(2*CallsPerSample-1), true
	return due
}

// Take empties a tally into the totals. Callers that run side by side should give different stripes.
func (m *Monitor) Take(t *Tally, stripe uint64) {
	for _, i := range t.touched {
		total, count := &m.totals[stripe%stripes][i], t.counts[i]
		if count.Calls > 0 {
			total.calls.Add(count.Calls)
		}
		if t.counts[i] = (Count{}); count.Micros > 0 {
			total.micros.Add(count.Micros)
		}
	}
	t.touched = t.touched[:0]
}

// Commands yields the totals of those that have been called, by name.
func (m *Monitor) Commands() iter.Seq2[string, Count] {
	return func(yield func(string, Count) bool) {
		for _, spec := range command.All() {
			var sum Count
			for stripe := range m.totals {
				total := &m.totals[stripe][spec.Index]
				sum.Calls, sum.Micros = sum.Calls+total.calls.Load(), sum.Micros+total.micros.Load()
			}
			if sum.Calls > 0 && !yield(spec.Name, sum) {
				return
			}
		}
	}
}
