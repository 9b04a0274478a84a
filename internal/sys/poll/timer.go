package poll

import (
	"container/heap"
	"math"
	"time"
)

const never = time.Duration(math.MaxInt64)

// A Timer calls a function on its loop. Go's own timers can be a millisecond late.
type Timer struct {
	heap    *timerHeap
	handler func()
	at      time.Duration
	index   int // in the heap, or -1
}

// NewTimer returns a timer that is not set. Any goroutine may call it.
func (l *Loop) NewTimer(handler func()) *Timer {
	return &Timer{heap: &l.timers, handler: handler, index: -1}
}

// Set makes the timer fire once Now has reached a time, and not when it was set to before.
func (t *Timer) Set(at time.Duration) {
	if t.at = max(at, t.heap.firedUpTo+1); t.index < 0 {
		heap.Push(t.heap, t)
	} else {
		heap.Fix(t.heap, t.index)
	}
}

// Stop unsets the timer.
func (t *Timer) Stop() {
	if t.index >= 0 {
		heap.Remove(t.heap, t.index)
	}
}

type timerHeap struct {
	timers []*Timer
	// firedUpTo keeps a timer that sets itself from firing twice in a pass.
	firedUpTo time.Duration
}

func (h *timerHeap) next() time.Duration {
	if len(h.timers) == 0 {
		return never
	}
	return h.timers[0].at
}

func (h *timerHeap) fire(now time.Duration) {
	for h.firedUpTo = now; h.next() <= now; {
		heap.Pop(h).(*Timer).handler()
	}
}

func (h *timerHeap) Len() int           { return len(h.timers) }
func (h *timerHeap) Less(i, j int) bool { return h.timers[i].at < h.timers[j].at }

func (h *timerHeap) Swap(i, j int) {
	h.timers[i], h.timers[j] = h.timers[j], h.timers[i]
	h.timers[i].index, h.timers[j].index = i, j
}

func (h *timerHeap) Push(timer any) {
	t := timer.(*Timer)
	t.index, h.timers = len(h.timers), append(h.timers, t)
}

func (h *timerHeap) Pop() any {
	last := len(h.timers) - 1
	t := h.timers[last]
	h.timers[last], h.timers, t.index = nil, h.timers[:last], -1
	return t
}
