package fiber

import (
	"time"

	"github.com/homestead-db/homestead/internal/sys/poll"
)

// Some work is of no use until its reactor's next round. Done all at once just before that, it takes fewer system
// calls, and its code and data are fetched into the processor's cache once.

// WakeLate is Wake for such work. The turn waits for RunLate, if the task's queue is holding.
func (t *Task) WakeLate() {
	if t.late.Swap(true) {
		return
	}
	q := t.group.queue.Load()
	q.mu.Lock()
	holding := q.holding
	if holding {
		q.late = append(q.late, t)
	}
	q.mu.Unlock()
	if !holding {
		t.Hurry()
	}
}

// Late reports whether such a turn is yet to come.
func (t *Task) Late() bool { return t.late.Load() }

// Hurry has it come as after Wake.
func (t *Task) Hurry() {
	if t.late.Load() && t.late.Swap(false) {
		t.Wake()
	}
}

// Hold says whether the loop is going to call RunLate soon. Only the loop may call either.
func (q *Queue) Hold(holding bool) {
	if holding == q.holding {
		return
	}
	q.mu.Lock()
	q.holding = holding
	q.mu.Unlock()
	q.runLate(0)
}

// RunLate gives the tasks their late turns. If those take long, the rest join the line.
func (q *Queue) RunLate() { q.runLate(passTime) }

func (q *Queue) runLate(allowance time.Duration) {
	q.mu.Lock()
	late := q.late
	q.late = q.spareLate
	q.mu.Unlock()
	now := poll.Now()
	for ends, i := now+allowance, 0; i < len(late); i++ {
		t := late[i]
		if now >= ends || t.group.queue.Load() != q || !t.late.Load() || !t.state.CompareAndSwap(asleep, due) {
			t.Hurry()
			continue
		}
		t.late.Store(false)
		q.mu.Lock()
		q.lend(t)
		q.mu.Unlock()
		now, _ = q.run(t, now)
	}
	clear(late)
	q.spareLate = late[:0]
}
