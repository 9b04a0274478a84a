package pace

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func calm() float64   { return 0 }
func urgent() float64 { return 1 }

// share returns how much of a disk's time some workers take.
func share(t *testing.T, workers int, step time.Duration, urgency float64, thrifty bool) (share float64) {
	synctest.Test(t, func(*testing.T) {
		p, disk, began := New(func() float64 { return urgency }, urgent), make(chan struct{}, 1), time.Now()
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

func TestAllCheckpointsShareOneAllowanceOfAnyDisk(t *testing.T) {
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
		p := New(calm, calm)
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

func TestUpkeepKeepsItsOwnPaceWhileCheckpointsAreUrgent(t *testing.T) {
	const pieces, piece = 5000, time.Millisecond / 3
	work := func() { time.Sleep(piece) }
	for resource, use := range map[string]func(*Worker){
		"the disk":    func(w *Worker) { w.Step(work); w.Breathe() },
		"a processor": func(w *Worker) { work(); w.Breathe() },
	} {
		const none = -1
		for _, c := range []struct{ merges, collection, want float64 }{
			{0, none, 1. / 32}, {0.6, none, 1. / 4}, {0, 0, 1. / 9}, {0, 0.5, 1. / 3}, {0, 1, 1}, {1, none, 1},
		} {
			synctest.Test(t, func(t *testing.T) {
				p, began := New(urgent, func() float64 { return c.merges }), time.Now()
				if p.processors = make(chan struct{}, 1); c.collection != none {
					defer p.Upkeep.Collect(c.collection)()
				}
				w := p.Upkeep.NewWorker()
				for range pieces {
					use(w)
				}
				if got := pieces * piece.Seconds() / time.Since(began).Seconds(); got < 0.9*c.want || got > 1.1*c.want {
					t.Errorf("%+v took %.3f of %s", c, got, resource)
				}
			})
		}
	}
}

// Twelve shards come due within 40 s, each with a second of work, and are fully urgent a minute later.
func TestMergesThatComeDueTogetherTakeASmallPartOfACore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shards, pieces, piece, window = 12, 3000, time.Millisecond / 3, 2 * time.Second
		p, began := New(calm, urgent), time.Now()
		p.processors = make(chan struct{}, 2)
		var done [50]atomic.Int64
		var working sync.WaitGroup
		for range shards {
			working.Go(func() {
				due := time.Now()
				w := p.Upkeep.NewMerger(func() float64 { return time.Since(due).Minutes() })
				for range pieces {
					time.Sleep(piece)
					done[time.Since(began)/window].Add(1)
					w.Breathe()
				}
				if took := time.Since(due); took > time.Minute/2 {
					t.Errorf("a merge took %v", took)
				}
			})
			time.Sleep(40 * time.Second / shards)
		}
		working.Wait()
		for i := range done {
			if cores := float64(done[i].Load()) * piece.Seconds() / window.Seconds(); cores > 0.33 {
				t.Errorf("they took %.2f of a core", cores)
			}
		}
	})
}
