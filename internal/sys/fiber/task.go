package fiber

import (
	"iter"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/sys/poll"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// A Task is a function that is called whenever the task has been woken, by one goroutine at a
// time. It must not block, but it can suspend itself, and then goes on from there instead.
// Such a call is followed at once by another, for the wake-ups that were about something else.
//
// Any goroutine may wake it. The other methods, apart from Start, are for the function.
type Task struct {
	// Owner is for the scheduler's Together.
	Owner any

	scheduler *Scheduler
	group     *group
	run       func()
	state     atomic.Uint32
	late      atomic.Bool

	coroutine *coroutine // while the function has not returned
	onLoop    bool
	heavy     bool // the next turn is to be a worker's
	wentFirst bool // when it last joined a queue
	givesWay  bool
	turnEnds  time.Duration

	memory [maxSpans + 1]prefetch.Span // with that of run
}

const maxSpans = 2

// The states of a task.
const (
	due     uint32 = iota // it has a turn coming that has yet to begin
	offered               // the same, but it may be shared
	busy                  // it is having one
	asleep                // none of those
)

// NewTask returns a task, which ignores Wake until it is started. The given memory, in up to maxSpans pieces, is
// loaded during the turn before each of its own: with thousands of tasks, none of it is in the processor's cache.
func (s *Scheduler) NewTask(run func(), memory ...prefetch.Span) *Task {
	t := &Task{scheduler: s, group: &s.groups[s.tasks.Add(1)%Groups], run: run}
	t.memory[copy(t.memory[:maxSpans], memory)] = prefetch.SpanOfClosure(run)
	return t
}

// Memory is what waking the task reads.
func (t *Task) Memory() prefetch.Span { return prefetch.SpanUpTo(t, &t.memory) }

// Loop returns the one that is to give the task its next turn. Any goroutine may call it.
func (t *Task) Loop() *poll.Loop { return t.group.queue.Load().loop }

// Start gives the task its first turn.
func (t *Task) Start() { t.group.queue.Load().add(t, false) }

// Wake sees to it that a turn begins after this call.
func (t *Task) Wake() { t.wake(false) }

// Resume is Wake for the end of something that the task has begun. It goes ahead of other tasks, so that a request waits
// in line only once, and finds its memory still in the processor's cache.
func (t *Task) Resume() { t.wake(true) }

func (t *Task) wake(first bool) {
	if t.state.Swap(due) == asleep {
		t.group.queue.Load().add(t, first)
	}
}

// GiveWay has the task wait behind those that have not called it, from now on. It still gets a share of the time.
func (t *Task) GiveWay() { t.givesWay = true }

// Suspend ends the turn, and returns in the next.
func (t *Task) Suspend() { t.coroutine.yield(false) }

// Overdue reports whether others should have a turn, given a reading of poll.Now.
func (t *Task) Overdue(now time.Duration) bool { return now >= t.turnEnds }

// Yield lets the tasks that are waiting go first.
func (t *Task) Yield() {
	t.Wake()
	t.Suspend()
}

// LeaveLoop moves to a goroutine that no heartbeat waits for, until the turn ends. It precedes
// any step that takes long.
func (t *Task) LeaveLoop() {
	if t.onLoop {
		t.heavy = true
		t.Yield()
	}
}

// midway reports whether the function is suspended.
func (t *Task) midway() bool { return t.coroutine != nil && t.coroutine.run != nil }

// resume takes a turn. If the function returns in it, so does its coroutine.
func (t *Task) resume(onLoop bool, ends time.Duration) (done *coroutine) {
	t.state.Store(busy)
	if t.coroutine == nil {
		t.coroutine = newCoroutine()
	}
	midway := t.midway()
	t.coroutine.run, t.onLoop, t.turnEnds = t.run, onLoop, ends
	if returned, _ := t.coroutine.next(); returned {
		if t.coroutine.run = nil; midway {
			return t.resume(onLoop, ends)
		}
		done, t.coroutine = t.coroutine, nil
	}
	return done
}

// settle follows a turn, and queues the task again if it was woken meanwhile.
func (t *Task) settle(first bool) {
	switch heavy := t.heavy; {
	case t.state.CompareAndSwap(busy, asleep):
	case heavy:
		t.heavy = false
		t.scheduler.addHeavy(t)
	default:
		t.group.queue.Load().add(t, first)
	}
}

// A coroutine calls one function after another. It yields true between them.
type coroutine struct {
	run   func() // or nil between them
	next  func() (returned, _ bool)
	yield func(returned bool) bool
	stop  func()
}

func newCoroutine() *coroutine {
	c := new(coroutine)
	c.next, c.stop = iter.Pull(func(yield func(bool) bool) {
		for c.yield = yield; ; {
			if c.run(); !yield(true) {
				return
			}
		}
	})
	return c
}
