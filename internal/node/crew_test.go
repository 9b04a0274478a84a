package node

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A stopwatch is a clock that only its user moves.
type stopwatch struct{ atomic.Int64 }

func (s *stopwatch) now() time.Duration   { return time.Duration(s.Load()) }
func (s *stopwatch) pass(d time.Duration) { s.Add(int64(d)) }

func TestACrewGrowsAndShrinksWithItsWork(t *testing.T) {
	const cores = 3
	clock := new(stopwatch)
	c := newCrew(cores, clock.now)
	defer c.dismiss()
	rest := func() {
		for range 2 {
			clock.pass(time.Hour)
			c.Parallel(8, func(int) {})
		}
		if c.wanted != 0 {
			t.Fatalf("a crew with next to no work wants %d helpers", c.wanted)
		}
	}
	rest()
	for range 100 {
		c.Parallel(cores, func(int) { clock.pass(loadInterval) })
		if c.wanted == cores-1 {
			break
		}
	}
	var together sync.WaitGroup
	together.Add(cores)
	c.Parallel(cores, func(int) { // which never ends, unless all run at once
		together.Done()
		together.Wait()
	})
	rest()
}

func TestACrewDoesEachItemOnce(t *testing.T) {
	clock := new(stopwatch)
	c := newCrew(8, clock.now)
	defer c.dismiss()
	for round := range 5000 {
		done := make([]int, round%17)
		c.Parallel(len(done), func(i int) {
			done[i]++
			clock.pass(loadInterval)
		})
		for i, times := range done {
			if times != 1 {
				t.Fatalf("item %d of %d was done %d times", i, len(done), times)
			}
		}
	}
}
