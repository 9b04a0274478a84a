// Package logqueue stands between a process and whatever reads its log, which may be slow,
// stuck or gone. A writer never waits for that reader. Lines are dropped instead, and counted.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// roomBytes holds some thousands of lines, which is more than a failover logs.
	roomBytes = 1 << 20
	// flushTime is how long a process that is about to end waits for the reader.
	flushTime = time.Second
)

// A Queue passes lines on in their order, each in a write of its own, so that processes
// which share a pipe do not mix them. Any goroutine may use it.
type Queue struct {
	out     io.Writer
	resumed func(dropped uint64)

	mu       sync.Mutex
	lines    [][]byte
	bytes    int
	drained  chan struct{} // nil unless a goroutine is writing; closed when it ends
	dropped  uint64
	reported uint64 // of the dropped
}

// New returns a queue before out. Once a reader that has missed lines catches up, resumed is
// told how many. It may write to the queue, and may be nil.
func New(out io.Writer, resumed func(dropped uint64)) *Queue {
	return &Queue{out: out, resumed: resumed}
}

// Write takes one line, and never fails.
func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes >= roomBytes {
		q.dropped++
		return len(line), nil
	}
	q.lines, q.bytes = append(q.lines, bytes.Clone(line)), q.bytes+len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *Queue) drain() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.lines) > 0 {
		line := q.lines[0]
		q.mu.Unlock()
		_, err := q.out.Write(line)
		q.mu.Lock()
		q.lines[0], q.lines, q.bytes = nil, q.lines[1:], q.bytes-len(line)
		if err != nil {
			q.dropped++
		} else if missed := q.dropped - q.reported; missed > 0 && len(q.lines) == 0 && q.resumed != nil {
			q.reported = q.dropped
			q.mu.Unlock()
			q.resumed(missed)
			q.mu.Lock()
		}
	}
	close(q.drained)
	q.drained = nil
}

// Flush waits for the reader to take what is queued, but not for long.
func (q *Queue) Flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushTime):
		}
	}
}

// Dropped returns how many lines have found no room, or could not be written.
func (q *Queue) Dropped() uint64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.dropped
}
