package latency

import "time"

const (
	// LongQueue is how long reads may wait to start, under lasting overload.
	LongQueue = 100 * time.Millisecond
	// BurstTime is how long a queue may be longer than that. A stall or a burst is over by then, and the
	// requests that have joined meanwhile can still be answered.
	BurstTime = 700 * time.Millisecond
)

// A QueueLimit says when a queue for the disk takes no more requests. The zero value is ready.
type QueueLimit struct{ longSince, longUntil time.Duration }

// Refuses is told how long the queue's oldest read has waited.
func (q *QueueLimit) Refuses(waited, now time.Duration) bool {
	if waited <= LongQueue {
		return false
	}
	if now >= q.longUntil {
		q.longSince = now - (waited - LongQueue)
	}
	q.longUntil = now + 3*LongQueue // as refusing shortens it for a while
	return now-q.longSince > BurstTime
}
