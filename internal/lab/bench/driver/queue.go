package driver

// A Queue is a first-in, first-out queue that reuses its memory. The zero
// value is empty.
type Queue[T any] struct {
	items []T
	head  int
}

// Len returns the number of items in the queue.
func (q *Queue[T]) Len() int { return len(q.items) - q.head }

// Front returns the oldest item.
func (q *Queue[T]) Front() *T { return &q.items[q.head] }

// Oldest returns up to n items from the front.
func (q *Queue[T]) Oldest(n int) []T { return q.items[q.head:][:min(n, q.Len())] }

// Push adds an item.
func (q *Queue[T]) Push(item T) {
	if len(q.items) == cap(q.items) && q.head > len(q.items)/2 {
		q.items, q.head = q.items[:copy(q.items, q.items[q.head:])], 0
	}
	q.items = append(q.items, item)
}

// Pop removes and returns the oldest item.
func (q *Queue[T]) Pop() T {
	q.head++
	return q.items[q.head-1]
}
