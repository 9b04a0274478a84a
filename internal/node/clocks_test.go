package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/clock"
)

func TestTheClocksAreTheMachines(t *testing.T) {
	c := newClocks()
	wall, monotonic := time.Now().UnixNano(), c.Now()
	r := c.Clocks()
	if r.Monotonic < monotonic || r.Monotonic > c.Now() || (r.Wall-time.Duration(wall)).Abs() > time.Minute {
		t.Errorf("the clocks read %+v, just after %d and %d", r, wall, monotonic)
	}
	if asleep := r.Boot - r.Monotonic; (asleep - timeAsleep()).Abs() > time.Minute {
		t.Errorf("the boot clock is %v ahead, and should be %v", asleep, timeAsleep())
	}
}

// BenchmarkClocksOfARead is all that a local read does with clocks.
func BenchmarkClocksOfARead(b *testing.B) {
	w := world{&node{clocks: newClocks()}}
	c := clock.New(w, slog.New(slog.DiscardHandler))
	c.Hear(1, c.Answer(c.Ask()))
	for era := c.Era(); b.Loop(); {
		c.Date(w.Now())
		c.In(era)
	}
}
