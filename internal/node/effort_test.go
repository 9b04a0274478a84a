package node

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/apportion"
)

func TestAnEffortTellsRunningFromWaiting(t *testing.T) {
	var e effort
	var now, ran time.Duration
	pass := func(running, waiting time.Duration) {
		now, ran = now+effortInterval, ran+running
		e.note(running+waiting, now, func() time.Duration { return ran })
	}
	pass(300, 0)
	pass(300, 700)
	ran = 0 // on a younger thread
	pass(100, 0)
	ran += time.Hour // and on an older one
	pass(100, 0)
	if busy, waited := e.take(); busy != 1500 || waited != 700 {
		t.Errorf("busy for %v, of which it waited %v", busy, waited)
	}
	if busy, waited := e.take(); busy != 0 || waited != 0 {
		t.Errorf("%v and %v are counted twice", busy, waited)
	}
}

func TestWaitsForProcessorsAddReactorsOnlyWhereSomeAreIdle(t *testing.T) {
	const jobs = 60
	for _, c := range []struct {
		name         string
		cores, taken float64
		stretch      func(reactors int) float64 // of a pass, by waiting
		want         int
	}{
		{"they wait for each other", 1.2, 0.8, func(n int) float64 { return 1 + 0.4*float64(n) }, 2},
		{"a full machine", 0.6, 0.95, func(int) float64 { return 1.6 }, 1},
		{"slow processors, mostly idle", 0.6, 0.3, func(int) float64 { return 1.6 }, 2},
		{"no waits", 2, 0.95, func(int) float64 { return 1 }, 3},
	} {
		b := apportion.New(jobs, 1, 6)
		for range 400 {
			stretch := c.stretch(b.Workers())
			weight := weigh(time.Duration(stretch*1e6), time.Duration((stretch-1)*1e6), c.taken)
			b.Update(slices.Repeat([]float64{c.cores * stretch * weight / jobs}, jobs))
		}
		if b.Workers() != c.want {
			t.Errorf("%s: %d reactors for %v cores of work, want %d", c.name, b.Workers(), c.cores, c.want)
		}
	}
}
