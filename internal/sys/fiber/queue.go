package fiber

import (
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/sys/poll"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// idleCoroutines are kept by a queue for the next tasks.
const idleCoroutines = 256

// waitsPerPass tasks may begin to wait in one pass. What they wait for mostly starts with the reactor's next turn,
// and each holds a stack and buffers until then.
const waitsPerPass = idleCoroutines / 4

// While both kinds wait, tasks that give way get one part of the time, and the others get precedence parts.
const precedence = 3

// A line has the waiting tasks of one kind.
type line struct {
	ready   ring.Queue[*Task]
	resumed ring.Queue[*Task] // go first
}

func (l *line) waiting() int { return l.ready.Len() + l.resumed.Len() }

// A Queue has the tasks that wait for one reactor.
type Queue struct {
	loop      *poll.Loop
	afterTurn func() // bound once
	// Each pass from behindSince on has left some tasks to the next, as the last has if leftSome. Only the loop uses these.
	behindSince time.Duration
	leftSome    bool
	// owed is how far the tasks that give way are short of their part. It is the loop's too.
	owed      time.Duration
	spareLate []*Task
	sharers   []*Task // of the next turn

	mu               sync.Mutex
	prior, givingWay line
	attended         bool    // the reactor will look at them again in this pass
	late             []*Task // wait for RunLate
	holding          bool    // so that is coming
	idle             []*coroutine
	closed           bool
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
	t := q.take(true)
	if t == nil {
		q.behindSince = 0
		return
	}
	now := poll.Now()
	if q.behindSince == 0 {
		q.behindSince = now
	}
	ends := now + min(max(passTime, (now-q.behindSince)/2), longestPass)
	for waits, sharedWaits := 0, 0; t != nil; t = q.take(now < ends && waits < waitsPerPass && sharedWaits < sharedWaitsPerPass) {
		var beganToWait bool
		if waiting := 0; len(q.sharers) > 0 {
			now, waiting = q.runTogether(now)
			sharedWaits += waiting
		} else if now, beganToWait = q.run(t, now); beganToWait {
			waits++
		}
	}
	if !q.leftSome {
		q.behindSince = 0
	}
}

// run gives a task its turn.
func (q *Queue) run(t *Task, began time.Duration) (ended time.Duration, beganToWait bool) {
	midway := t.midway()
	done := t.resume(true, began+turnTime)
	if done != nil {
		q.keep(done)
	}
	ended = poll.Now()
	q.charge(t, ended-began)
	t.settle(false)
	return ended, done == nil && !midway
}

func (q *Queue) charge(t *Task, took time.Duration) {
	t.group.spent.Add(int64(took))
	if t.givesWay {
		q.owed = max(q.owed-precedence*took, -longestPass)
	} else {
		q.owed = min(q.owed+took, longestPass)
	}
}

// take returns the next task, or nil to end the pass. If that shares its turn, it is the first of the sharers.
func (q *Queue) take(inTime bool) *Task {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.attended = inTime && q.waiting() > 0; !q.attended {
		if q.leftSome = q.waiting() > 0; q.leftSome {
			q.loop.Wake()
		}
		return nil
	}
	if q.givingWay.waiting() == 0 || q.prior.waiting() == 0 { // so nothing is owed for time that nobody else wanted
		q.owed = min(q.owed, -passTime)
	}
	tasks := q.next()
	for next := tasks.Front(); next != nil && len(q.sharers) < mostTogether && (*next).share(); next = tasks.Front() {
		q.sharers = append(q.sharers, tasks.Pop())
	}
	if len(q.sharers) > 0 {
		return q.sharers[0]
	}
	t := tasks.Pop()
	q.loadAhead()
	q.lend(t)
	return t
}

// lend gives a task an idle coroutine, if it needs one. The caller holds the lock.
func (q *Queue) lend(t *Task) {
	if last := len(q.idle) - 1; t.coroutine == nil && last >= 0 {
		t.coroutine, q.idle = q.idle[last], q.idle[:last]
	}
}

// loadAhead prefetches the next task's memory, and the task after that.
func (q *Queue) loadAhead() {
	tasks := q.next()
	if next := tasks.Front(); next != nil {
		for _, span := range (*next).memory {
			span.Now()
		}
	}
	if after := tasks.At(tasks.First() + 1); after != nil {
		prefetch.Now(*after)
	}
}

func (q *Queue) waiting() int { return q.prior.waiting() + q.givingWay.waiting() }

// next returns where the next task comes from.
func (q *Queue) next() *ring.Queue[*Task] {
	l := &q.prior
	if l.waiting() == 0 || q.owed > 0 && q.givingWay.waiting() > 0 {
		l = &q.givingWay
	}
	if l.resumed.Len() > 0 {
		return &l.resumed
	}
	return &l.ready
}

// add lets a task go first if it asks to, but never twice in a row.
func (q *Queue) add(t *Task, first bool) {
	l := &q.prior
	if t.givesWay {
		l = &q.givingWay
	}
	q.mu.Lock()
	if t.wentFirst = first && !t.wentFirst; t.wentFirst {
		l.resumed.Push(t)
	} else {
		l.ready.Push(t)
	}
	unnoticed := q.waiting() == 1 && !q.attended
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
