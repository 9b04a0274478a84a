package fiber

import (
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

const (
	// idleCoroutines are kept by a queue for the next tasks.
	idleCoroutines = 256
	// A queue is crowded once a task waits for longer than crowdedWait.
	crowdedWait = 2 * time.Millisecond
	// Its tasks then get more of each pass, but no more than the reactor's other work took. Those that
	// are not preferred have to wait extensionRatio times as long for that.
	longestExtension = 3 * time.Millisecond
	extensionRatio   = 8
)

// A Queue has the tasks that wait for one reactor.
type Queue struct {
	loop      *poll.Loop
	afterTurn func() // bound once
	workedAt  time.Duration

	mu           sync.Mutex
	first, ready ring.Queue[*Task]
	crowded      bool
	attended     bool // the reactor will look at them again in this pass
	idle         []*coroutine
	closed       bool
}

// NewQueue returns a queue whose Work the loop must call in each pass.
func (s *Scheduler) NewQueue(loop *poll.Loop) *Queue {
	q := &Queue{loop: loop}
	q.afterTurn = q.work
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queues = append(s.queues, q)
	return q
}

// Work has the loop run the tasks that are ready after its turn. It leaves some to the next pass, if they take long.
func (q *Queue) Work() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.attended = true
	q.loop.Defer(q.afterTurn)
}

func (q *Queue) work() {
	if q.rests() {
		return
	}
	began := poll.Now()
	// This is how long the reactor was at its other work, or asleep.
	away := min(began-q.workedAt, longestExtension)
	now, _ := q.serve(&q.first, began, away, 1)
	now, wait := q.serve(&q.ready, now, away, extensionRatio)
	q.workedAt = now

	q.mu.Lock()
	defer q.mu.Unlock()
	if q.attended, q.crowded = false, wait > crowdedWait; q.first.Len()+q.ready.Len() > 0 {
		q.loop.Wake()
	}
}

// rests ends the pass, if no task is waiting.
func (q *Queue) rests() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.attended = q.first.Len()+q.ready.Len() > 0
	return !q.attended
}

// serve runs a line's tasks for passTime, and for longer by a part of what the first has waited. It returns the time, and that wait.
func (q *Queue) serve(line *ring.Queue[*Task], now, mostExtension, ratio time.Duration) (_, wait time.Duration) {
	t := q.take(line)
	if t == nil {
		return now, 0
	}
	wait = max(now-t.queuedAt, 0)
	ends := now + passTime
	if wait > crowdedWait {
		ends += min(wait/ratio, mostExtension)
	}
	for ; t != nil; t = q.take(line) {
		began := now
		if done := t.resume(true, began); done != nil {
			q.keep(done)
		}
		now = poll.Now()
		t.group.spent.Add(int64(now - began))
		if t.settle(); now >= ends {
			break
		}
	}
	return now, wait
}

// take returns a line's next task, or nil. One that has been hurried is in both lines, and has its turn in whichever comes to it first.
func (q *Queue) take(line *ring.Queue[*Task]) *Task {
	q.mu.Lock()
	defer q.mu.Unlock()
	for line.Len() > 0 {
		t := line.Pop()
		if !t.queued.Swap(false) {
			continue
		}
		if last := len(q.idle) - 1; t.coroutine == nil && last >= 0 {
			t.coroutine, q.idle = q.idle[last], q.idle[:last]
		}
		return t
	}
	return nil
}

func (q *Queue) add(t *Task) {
	t.queuedAt = poll.Now()
	t.queued.Store(true)
	q.push(t)
}

func (q *Queue) push(t *Task) {
	q.mu.Lock()
	if t.hurried.Load() || q.crowded && t.preferred.Load() {
		q.first.Push(t)
	} else {
		q.ready.Push(t)
	}
	unnoticed := q.first.Len()+q.ready.Len() == 1 && !q.attended
	q.mu.Unlock()
	if unnoticed {
		q.loop.Wake()
	}
}

func (q *Queue) keep(c *coroutine) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.idle) < idleCoroutines && !q.closed {
		q.idle = append(q.idle, c)
	} else {
		c.stop()
	}
}

func (q *Queue) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, c := range q.idle {
		c.stop()
	}
	q.idle, q.closed = nil, true
}
