package pace

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// share returns how much of a disk's time some workers take.
func share(t *testing.T, workers int, step time.Duration, urgency float64, thrifty bool) (share float64) {
	synctest.Test(t, func(*testing.T) {
		p, disk, began := New(func() float64 { return urgency }), make(chan struct{}, 1), time.Now()
		p.Thrifty.Store(thrifty)
		var working sync.WaitGroup
		const steps = 1000
		for range workers {
			working.Go(func() {
				for range steps {
					p.Step(func() {
						disk <- struct{}{}
						time.Sleep(step)
						<-disk
					})
				}
			})
		}
		working.Wait()
		share = float64(workers) * steps * step.Seconds() / time.Since(began).Seconds()
	})
	return share
}

func TestAllWorkSharesOneAllowanceOfAnyDisk(t *testing.T) {
	for _, workers := range []int{1, 16} {
		for _, step := range []time.Duration{100 * time.Microsecond, 5 * time.Millisecond} {
			for _, c := range []struct {
				urgency float64
				thrifty bool
				want    float64
			}{{0, false, 1. / 32}, {0.6, false, 1. / 4}, {0, true, 1. / 2}, {1, false, 1}, {3, false, 1}} {
				if got := share(t, workers, step, c.urgency, c.thrifty); got < 0.9*c.want || got > 1.1*c.want {
					t.Errorf("%d workers with steps of %v and %+v took %.3f", workers, step, c, got)
				}
			}
		}
	}
}

func TestSpellsTakeTurnsOnHalfTheProcessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(func() float64 { return 0 })
		var running, most, unfinished atomic.Int32
		var working sync.WaitGroup
		for range 2 * cap(p.processors) {
			working.Go(func() {
				spell := p.Begin()
				defer spell.End()
				unfinished.Add(1)
				for range 100 {
					if running.Add(1) > int32(cap(p.processors)) {
						t.Error("too many run at once")
					}
					time.Sleep(spellTime / 3)
					running.Add(-1)
					spell.Breathe()
				}
				most.CompareAndSwap(0, unfinished.Load())
			})
		}
		if working.Wait(); int(most.Load()) != 2*cap(p.processors) {
			t.Errorf("only %d had begun when the first ended", most.Load())
		}
	})
}
