package fiber

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
)

// A lost wake-up hangs the test, and two turns at once are a race.
func TestNoLateWakeIsLostAsLoopsHoldAndTasksMove(t *testing.T) {
	s := start(t)
	var done atomic.Bool
	defer done.Store(true)
	for _, q := range s.queues {
		var meddle func()
		meddle = func() {
			if s.Assign(rand.N(Groups), q); rand.N(4) == 0 {
				q.Hold(rand.N(4) > 0)
			} else {
				q.RunLate()
			}
			if !done.Load() {
				q.loop.Post(meddle)
			}
		}
		q.loop.Post(meddle)
	}
	var wakers sync.WaitGroup
	for range 16 {
		var posted atomic.Int64
		var last int64
		var task *Task
		seen := make(chan struct{}, 1)
		task = s.NewTask(func() {
			if task.Late() || posted.Load() == last { // as a connection leaves its input then
				return
			}
			if last = posted.Load(); last%3 == 0 {
				task.Yield()
			}
			seen <- struct{}{}
		})
		task.Start()
		wakers.Go(func() {
			for i := range 300 {
				posted.Add(1)
				if task.WakeLate(); i%4 == 0 {
					task.Wake()
				}
				<-seen
			}
		})
	}
	wakers.Wait()
}
