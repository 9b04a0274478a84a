package fiber

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/homestead-db/homestead/internal/sys/poll"
)

func start(t *testing.T) *Scheduler { return startWith(t, func(s *Scheduler) { s.Work(shiftTime) }) }

func startWith(t *testing.T, pass func(*Scheduler)) *Scheduler {
	loop, err := poll.New()
	if err != nil {
		t.Fatal(err)
	}
	s := NewScheduler(loop)
	go loop.Run(func() { pass(s) })
	t.Cleanup(func() {
		loop.Stop()
		<-loop.Done()
		s.Close()
	})
	return s
}

// Each task must see every value that is posted before a Wake, wherever it is at the time. A
// lost wake-up hangs the test, and two turns at once are a race.
func TestNoWakeIsLost(t *testing.T) {
	expectEveryWake(start(t))
	passes := 0
	expectEveryWake(startWith(t, func(s *Scheduler) {
		if passes++; passes%16 < 8 {
			s.Work(0)
		} else {
			s.Work(shiftTime)
		}
		s.loop.Wake() // as one that delegates is busy
	}))
}

func expectEveryWake(s *Scheduler) {
	var wakers sync.WaitGroup
	for range 16 {
		var posted atomic.Int64
		var last int64
		var task *Task
		seen := make(chan struct{}, 1)
		task = s.NewTask(func() {
			for last%2 == 1 && posted.Load() == last {
				task.Suspend()
			}
			if posted.Load() == last {
				return
			}
			switch last = posted.Load(); last % 5 {
			case 0:
				task.Yield()
			case 1:
				task.LeaveLoop()
			}
			seen <- struct{}{}
		})
		task.Start()
		wakers.Go(func() {
			for range 2000 {
				posted.Add(1)
				task.Wake()
				<-seen
			}
		})
	}
	wakers.Wait()
}

func TestAWakeThatEndsAWaitIsNotSpentOnIt(t *testing.T) {
	s := start(t)
	waiting, again := make(chan struct{}), make(chan struct{})
	var task *Task
	calls := 0
	task = s.NewTask(func() {
		if calls++; calls > 1 {
			close(again)
			return
		}
		close(waiting)
		task.Suspend()
	})
	task.Start()
	<-waiting
	task.Wake()
	<-again
}

func TestTasksThatYieldTakeTurns(t *testing.T) {
	s := start(t)
	s.maxWorkers = 0
	var order []int
	var tasks []*Task
	var done sync.WaitGroup
	for i := range 2 {
		done.Add(1)
		tasks = append(tasks, s.NewTask(sync.OnceFunc(func() {
			for range 3 {
				order = append(order, i)
				tasks[i].Yield()
			}
			done.Done()
		})))
	}
	s.loop.Post(func() {
		tasks[0].Start()
		tasks[1].Start()
	})
	if done.Wait(); !slices.Equal(order, []int{0, 1, 0, 1, 0, 1}) {
		t.Errorf("they ran in the order %v", order)
	}
}

func TestATaskThatLeftDoesNotHoldTheLoop(t *testing.T) {
	s := start(t)
	s.maxWorkers = 0 // as on one processor
	left, release := make(chan struct{}), make(chan struct{})
	var task *Task
	task = s.NewTask(sync.OnceFunc(func() {
		task.LeaveLoop()
		close(left)
		<-release
	}))
	task.Start()
	<-left
	s.NewTask(func() { close(release) }).Start()
	<-release
}

func TestWorkersHelpALoopThatFallsBehind(t *testing.T) {
	s := start(t)
	s.maxWorkers = 2
	var helped atomic.Bool
	var done sync.WaitGroup
	for range 2 {
		done.Add(1)
		var task *Task
		task = s.NewTask(sync.OnceFunc(func() {
			for task.onLoop && !helped.Load() {
				task.Yield()
			}
			helped.Store(true)
			done.Done()
		}))
		task.Start()
	}
	done.Wait()
}
