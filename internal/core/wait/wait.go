// Package wait keeps things that cannot go on until something has happened.
//
// Nothing is polled. A waiter names the event that it needs and a time at which it
// stops waiting for it, and costs nothing until one of the two has come.
package wait

import (
	"container/heap"
	"time"
)

// A Waiter is a place in a List, to be embedded in the Value that it stands for.
type Waiter[T any] struct {
	Value T

	prev, next *Waiter[T] // in an event's ring, or in that of the ready; nil if in none
	until      time.Duration
	timer      int // its place in the heap, from 1
}

// Listed reports whether the waiter is in a list, be it waiting or ready.
func (w *Waiter[T]) Listed() bool { return w.next != nil }

// An Event is a ring of the waiters that one occurrence wakes. The zero value is ready
// for use, and must not be copied after it.
type Event[T any] struct{ head Waiter[T] }

// Awaited reports whether anything waits for the event.
func (e *Event[T]) Awaited() bool { return e.head.next != nil && e.head.next != &e.head }

func (e *Event[T]) push(w *Waiter[T]) {
	if e.head.next == nil {
		e.head.prev, e.head.next = &e.head, &e.head
	}
	w.prev, w.next = e.head.prev, &e.head
	w.prev.next, e.head.prev = w, w
}

// A List holds waiters, and hands them back in the order in which they were woken.
// The zero value is empty, and must not be copied after use.
type List[T any] struct {
	ready  Event[T]
	never  Event[T] // for those that only their time or Ready can wake
	timers timers[T]
}

// Add has a waiter wait until an event, which may be nil, or at most until a time.
func (l *List[T]) Add(w *Waiter[T], event *Event[T], until time.Duration) {
	l.Remove(w)
	if w.until = until; event == nil {
		event = &l.never
	}
	event.push(w)
	heap.Push(&l.timers, w)
}

// Remove takes a waiter out of the list, if it is in it.
func (l *List[T]) Remove(w *Waiter[T]) {
	if w.timer != 0 {
		heap.Remove(&l.timers, w.timer-1)
	}
	if w.Listed() {
		w.prev.next, w.next.prev = w.next, w.prev
		w.prev, w.next = nil, nil
	}
}

// Ready makes a waiter ready, whatever it waited for, and even if it was not listed.
func (l *List[T]) Ready(w *Waiter[T]) {
	l.Remove(w)
	l.ready.push(w)
}

// Wake makes all that wait for an event ready, in the order in which they came.
func (l *List[T]) Wake(event *Event[T]) {
	for event.Awaited() {
		l.WakeFirst(event)
	}
}

// WakeFirst makes the one ready that has waited longest for an event, which must be awaited.
func (l *List[T]) WakeFirst(event *Event[T]) { l.Ready(event.head.next) }

// WakeDue makes those ready whose time has come.
func (l *List[T]) WakeDue(now time.Duration) {
	for len(l.timers) > 0 && l.timers[0].until <= now {
		l.Ready(l.timers[0])
	}
}

// WakeAll makes every waiter ready.
func (l *List[T]) WakeAll() { l.WakeDue(1<<63 - 1) }

// HasReady reports whether Next has something to return.
func (l *List[T]) HasReady() bool { return l.ready.Awaited() }

// Next removes the waiter that has been ready the longest, which must exist.
func (l *List[T]) Next() T {
	w := l.ready.head.next
	l.Remove(w)
	return w.Value
}

// timers is a heap of the waiters that are not ready, by time.
type timers[T any] []*Waiter[T]

func (h timers[T]) Len() int           { return len(h) }
func (h timers[T]) Less(i, j int) bool { return h[i].until < h[j].until }

func (h timers[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].timer, h[j].timer = i+1, j+1
}

func (h *timers[T]) Push(w any) {
	*h = append(*h, w.(*Waiter[T]))
	w.(*Waiter[T]).timer = len(*h)
}

func (h *timers[T]) Pop() any {
	last := len(*h) - 1
	w := (*h)[last]
	(*h)[last], w.timer = nil, 0
	*h = (*h)[:last]
	return w
}
