package fiber

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/sys/poll"
)

// start returns a scheduler with two loops, the first of which has all its tasks.
func start(t *testing.T) *Scheduler {
	var s *Scheduler
	for _, open := range []func() (*poll.Loop, error){poll.New, poll.NewDedicated} {
		loop, err := open()
		if err != nil {
			t.Fatal(err)
		}
		var q *Queue
		if s == nil {
			s, q = NewScheduler(loop)
			t.Cleanup(s.Close)
		} else {
			q = s.NewQueue(loop)
		}
		go loop.Run(q.Work)
		t.Cleanup(func() {
			loop.Stop()
			<-loop.Done()
		})
	}
	return s
}

// Each task must see every value that is posted before a Wake, wherever it is at the time. A
// lost wake-up hangs the test, and two turns at once are a race.
func TestNoWakeIsLost(t *testing.T) {
	expectEveryWake(start(t))
}

func TestNoWakeIsLostAsTasksChangeLoops(t *testing.T) {
	s := start(t)
	var done atomic.Bool
	defer done.Store(true)
	var move func()
	move = func() {
		if s.Assign(rand.N(Groups), s.queues[rand.N(2)]); !done.Load() {
			s.queues[rand.N(2)].loop.Post(move)
		}
	}
	move()
	expectEveryWake(s)
}

func expectEveryWake(s *Scheduler) {
	var wakers sync.WaitGroup
	s.Together = func(tasks []*Task) int {
		for _, t := range tasks {
			t.Owner.(func())()
		}
		return 0
	}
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
		task.Owner = func() {
			if posted.Load() == last || posted.Load()%4 != 0 {
				task.Resume()
			} else {
				last = posted.Load()
				seen <- struct{}{}
			}
		}
		task.Start()
		wakers.Go(func() {
			for i := range 2000 {
				if posted.Add(1); i%7 < 3 {
					task.offer(i%3 > 0)
				} else {
					task.wake(i%3 > 0)
				}
				<-seen
			}
		})
	}
	wakers.Wait()
}

func TestOnlyTasksThatAreNotWokenShareATurn(t *testing.T) {
	s := start(t)
	turns := make(chan int, 8)
	s.Together = func(tasks []*Task) int {
		turns <- len(tasks)
		return 0
	}
	var tasks []*Task
	for range mostTogether + 5 {
		tasks = append(tasks, s.NewTask(func() { turns <- 0 }))
		tasks[len(tasks)-1].Start()
		<-turns
	}
	s.queues[0].loop.Post(func() {
		for _, task := range tasks {
			task.Offer()
		}
		tasks[mostTogether+2].Wake()
	})
	for i, want := range []int{mostTogether, 2, 0, 2} {
		if got := <-turns; got != want {
			t.Fatalf("turn %d was shared by %d tasks, want %d", i, got, want)
		}
	}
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
	s.queues[0].loop.Post(func() {
		tasks[0].Start()
		tasks[1].Start()
	})
	if done.Wait(); !slices.Equal(order, []int{0, 1, 0, 1, 0, 1}) {
		t.Errorf("they ran in the order %v", order)
	}
}

func TestATaskThatLeftDoesNotHoldTheLoop(t *testing.T) {
	s := start(t)
	s.maxWorkers = 1 // as on one processor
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

func TestALoopThatIsHeldUpHoldsUpOnlyItsOwnGroups(t *testing.T) {
	s := start(t)
	holding, release := make(chan struct{}), make(chan struct{})
	s.NewTask(sync.OnceFunc(func() {
		close(holding)
		<-release
	})).Start()
	<-holding
	passed := make(chan struct{})
	s.AfterAllLoops(func(time.Duration) { close(passed) })
	for group := range Groups {
		s.Assign(group, s.queues[1])
	}
	s.NewTask(func() {
		select {
		case <-passed:
			t.Error("all loops were said to have made a pass")
		default:
		}
		close(release)
	}).Start()
	<-passed
}

func TestALateLoopDoesNotVouchForAnEarlyOne(t *testing.T) {
	s := start(t)
	release, times := make(chan struct{}), make(chan time.Duration)
	s.queues[1].loop.Post(func() { <-release })
	s.AfterAllLoops(func(first time.Duration) { times <- first })
	s.queues[0].loop.Post(func() { times <- poll.Now() })
	lastSeen := <-times
	close(release)
	if first := <-times; first > lastSeen {
		t.Errorf("the first loop is said to have made its pass %v later than it did", first-lastSeen)
	}
}

func TestAResumedTaskGoesFirstButNotTwiceInARow(t *testing.T) {
	s := start(t)
	turns := make(chan string, 2)
	other, resumed := s.NewTask(func() { turns <- "other" }), s.NewTask(func() { turns <- "resumed" })
	s.queues[0].loop.Post(func() {
		other.Start()
		resumed.Start()
	})
	_, _ = <-turns, <-turns
	for i, want := range []string{"resumed", "other", "resumed"} {
		s.queues[0].loop.Post(func() {
			other.Wake()
			resumed.Resume()
		})
		if first, _ := <-turns, <-turns; first != want {
			t.Errorf("in round %d, %s went first", i, first)
		}
	}
}

func TestTasksThatGiveWayWaitBehindOthersButAreNotStarved(t *testing.T) {
	s := start(t)
	turns, writers := make(chan string, 100), make([]*Task, 50)
	for i := range writers {
		writers[i] = s.NewTask(func() {
			writers[i].GiveWay()
			turns <- "writer"
		})
		writers[i].Start()
		<-turns
	}
	var done atomic.Bool
	defer done.Store(true)
	var reader *Task
	reader = s.NewTask(func() {
		for turns <- "reader"; !done.Load(); {
			reader.Yield()
		}
	})
	s.queues[0].loop.Post(func() {
		for _, writer := range writers {
			writer.Wake()
		}
		reader.Start()
	})
	if first := <-turns; first != "reader" {
		t.Errorf("a %s went first", first)
	}
	for range writers {
		<-turns
	}
}

// Each task outlasts a usual pass.
func TestTasksThatKeepBeingLeftBehindGetLongerPasses(t *testing.T) {
	const tasks = 200
	loop, err := poll.New()
	if err != nil {
		t.Fatal(err)
	}
	s, q := NewScheduler(loop)
	defer s.Close()
	var ran sync.WaitGroup
	pass, passes := 0, map[int]bool{}
	for range tasks {
		ran.Add(1)
		s.NewTask(func() {
			for ends := poll.Now() + passTime; poll.Now() < ends; {
				passes[pass] = true
			}
			ran.Done()
		}).Start()
	}
	go loop.Run(func() { pass++; q.Work() })
	ran.Wait()
	loop.Stop()
	if <-loop.Done(); len(passes) > tasks*3/4 {
		t.Errorf("%d tasks took %d passes", tasks, len(passes))
	}
}

func TestOnlySoManyTasksBeginToWaitInAPass(t *testing.T) {
	s := start(t)
	q, begun, counts := s.queues[0], 0, make(chan int)
	q.loop.Post(func() {
		q.behindSince = 1 // so that it has the longest pass
		for range 4 * waitsPerPass {
			var task *Task
			task = s.NewTask(func() {
				begun++
				task.Suspend()
			})
			task.Start()
		}
		q.loop.Post(func() { counts <- begun })
	})
	if got := <-counts; got == 0 || got > waitsPerPass {
		t.Errorf("%d began before the loop's next pass", got)
	}
}
