package fair

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// finishTimes has each key in turn ask for a second's work, and returns when each got it done,
// in seconds, or zero.
func finishTimes(t *testing.T, places int, timeout time.Duration, keys ...uint64) (seconds []int) {
	synctest.Test(t, func(t *testing.T) {
		g, start := NewGate(places), time.Now()
		seconds = make([]int, len(keys))
		var all sync.WaitGroup
		for i, key := range keys {
			all.Go(func() {
				if g.Do(key, timeout, func() { time.Sleep(time.Second) }) {
					seconds[i] = int(time.Since(start).Seconds())
				}
			})
			synctest.Wait()
		}
		if all.Wait(); len(g.lines)+len(g.places) > 0 {
			t.Errorf("%d lines and %d places are still in use", len(g.lines), len(g.places))
		}
	})
	return seconds
}

func TestKeysTakeTurns(t *testing.T) {
	for _, c := range []struct {
		places  int
		timeout time.Duration
		want    [5]int
	}{
		{1, time.Hour, [5]int{1, 4, 5, 2, 3}},
		{2, time.Hour, [5]int{1, 2, 3, 1, 2}},
		{1, 2500 * time.Millisecond, [5]int{1, 0, 0, 2, 3}},
	} {
		if got := finishTimes(t, c.places, c.timeout, 7, 7, 7, 8, 9); [5]int(got) != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
