// Package ring is a queue that numbers its elements, and reuses its memory.
package ring

import "iter"

// keptLen is the largest buffer that an empty queue holds on to.
const keptLen = 1 << 14

// A Queue is first in, first out. Its elements are numbered in the order of their
// arrival, so it also serves as a window of requests that await answers by number.
// The zero value is empty, and starts at zero.
type Queue[T any] struct {
	buf        []T // its length is zero or a power of two
	first, end uint64
}

// From returns an empty queue whose first element will have a given number.
func From[T any](first uint64) Queue[T] { return Queue[T]{first: first, end: first} }

// Len returns the number of elements.
func (q *Queue[T]) Len() int { return int(q.end - q.first) }

// First returns the number of the oldest element, or End if there is none.
func (q *Queue[T]) First() uint64 { return q.first }

// End returns the number that the next element will get.
func (q *Queue[T]) End() uint64 { return q.end }

// At returns the element with a number, or nil. The pointer lasts until the queue changes.
func (q *Queue[T]) At(number uint64) *T {
	if number-q.first >= q.end-q.first {
		return nil
	}
	return q.place(number)
}

// Front returns the oldest element, or nil.
func (q *Queue[T]) Front() *T { return q.At(q.first) }

// Back returns the newest element, or nil.
func (q *Queue[T]) Back() *T { return q.At(q.end - 1) }

func (q *Queue[T]) place(number uint64) *T { return &q.buf[number&uint64(len(q.buf)-1)] }

// Push adds an element at the back, and returns its number.
func (q *Queue[T]) Push(v T) (number uint64) {
	q.reserve()
	*q.place(q.end) = v
	q.end++
	return q.end - 1
}

// PushFront adds an element at the front, with the number before the first.
func (q *Queue[T]) PushFront(v T) {
	q.reserve()
	q.first--
	*q.place(q.first) = v
}

func (q *Queue[T]) reserve() {
	if q.Len() < len(q.buf) {
		return
	}
	old := *q
	q.buf = make([]T, max(8, 2*len(old.buf)))
	for n := q.first; n != q.end; n++ {
		*q.place(n) = *old.place(n)
	}
}

// Pop removes the oldest element, which must exist.
func (q *Queue[T]) Pop() T {
	p := q.Front()
	q.first++
	return q.take(p)
}

// PopBack removes the newest element, which must exist. The next gets its number.
func (q *Queue[T]) PopBack() T {
	p := q.Back()
	q.end--
	return q.take(p)
}

func (q *Queue[T]) take(p *T) (v T) {
	if v, *p = *p, v; q.first == q.end && len(q.buf) > keptLen {
		q.buf = nil
	}
	return v
}

// All yields the elements with their numbers, oldest first. The loop may change the
// queue: it skips what has been popped, and does not see what is pushed.
func (q *Queue[T]) All() iter.Seq2[uint64, T] {
	return func(yield func(uint64, T) bool) {
		for n, end := q.first, q.end; n != end; n++ {
			if p := q.At(n); p != nil && !yield(n, *p) {
				return
			}
		}
	}
}
