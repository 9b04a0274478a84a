package node

import (
	"log/slog"
	"math/rand/v2"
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

func TestSlewDoesNotReachTheNodesClock(t *testing.T) {
	const chronysMost = 1.0 / 12
	random := rand.New(rand.NewPCG(1, 2))
	var raw, slewed time.Duration
	var rate float64
	pass := func() { // before each reading, as the process may be paused anywhere
		d := time.Duration(random.Int64N(int64(50 * time.Microsecond)))
		if random.IntN(1000) == 0 {
			d = time.Duration(random.Int64N(int64(time.Second)))
		}
		raw, slewed = raw+d, slewed+time.Duration(float64(d)*rate)
	}
	c := newClocks()
	c.raw = func() time.Duration { pass(); return raw }
	c.slewed = func() time.Duration { pass(); return slewed }
	var last time.Duration
	for _, rate = range []float64{1 + chronysMost, 1, 1 - chronysMost, 1 + chronysMost} {
		for range 100_000 {
			before, now := raw, c.Now()-uptimeAtStart
			if now < last || now < before-slewCheckInterval || now > raw+slewCheckInterval {
				t.Fatalf("at a rate of %.3f the clock went from %v to %v, between %v and %v", rate, last, now, before, raw)
			}
			last = now
		}
	}
}

// BenchmarkClocksOfARead is all that a local read does with clocks.
func BenchmarkClocksOfARead(b *testing.B) {
	w := world{&node{clocks: newClocks()}}
	c := clock.New(0, w, slog.New(slog.DiscardHandler))
	c.Hear(1, 0, c.Answer(c.Ask()))
	c.Hear(2, 1, c.Answer(c.Ask()))
	for era := c.Era(); b.Loop(); {
		c.Date(w.Now())
		c.In(era)
	}
}
