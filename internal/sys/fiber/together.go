package fiber

import (
	"time"

	"github.com/homestead-db/homestead/internal/sys/poll"
)

// Thousands of tasks may each have one small step to take, such as answering a read. Taken for many at once, those steps
// share their waits for memory, and find their code in the processor's cache. They need no stack.

// mostTogether tasks share a turn, which then takes about as long as any other.
const mostTogether = 32

// sharedWaitsPerPass takes the place of waitsPerPass for tasks that begin to wait in a shared turn, and so hold little.
const sharedWaitsPerPass = 256

// Together takes a turn for several tasks at once. It cannot suspend, but may Resume those that need a turn of their own.
// It loads their memory itself. It returns how many have begun to wait for something.
type Together func(tasks []*Task) (waiting int)

// Offer is Wake for a step that the scheduler's Together may take in the task's place. It does so unless the task is
// suspended, or is woken as well.
func (t *Task) Offer() { t.offer(false) }

// OfferFirst is the same for Resume.
func (t *Task) OfferFirst() { t.offer(true) }

func (t *Task) offer(first bool) {
	for {
		switch state := t.state.Load(); {
		case state == due || state == offered:
			return
		case !t.state.CompareAndSwap(state, offered):
		case state == asleep:
			t.group.queue.Load().add(t, first)
			return
		default:
			return
		}
	}
}

// share begins a turn that a task is to share, and reports whether it has been offered one.
func (t *Task) share() bool { return t.coroutine == nil && t.state.CompareAndSwap(offered, busy) }

// runTogether gives the tasks that take has gathered their turn.
func (q *Queue) runTogether(began time.Duration) (ended time.Duration, waiting int) {
	tasks := q.sharers
	for _, t := range tasks {
		t.turnEnds = began + passTime
	}
	waiting = tasks[0].scheduler.Together(tasks)
	ended = poll.Now()
	for _, t := range tasks {
		q.charge(t, (ended-began)/time.Duration(len(tasks)))
		t.settle(true)
	}
	clear(tasks)
	q.sharers = tasks[:0]
	return ended, waiting
}
