package aio

import (
	"errors"
	"math"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/sys/thread"
)

// A read that the disk is slow with holds up only its own batch. Together they keep a flash disk busy.
const readers, batchReads, batchBytes = 8, 64, 4 * MaxBytes

// A Queue has reads, each with a tag. It belongs to one goroutine at a time.
type Queue[T any] struct {
	eventfd int
	readers []*reader[T]
	waiting ring.Queue[tagged[T]]
}

type tagged[T any] struct {
	read
	tag T
}

type read struct {
	fd, offset, length uintptr
	start              uintptr // in its batch's memory
	result             int32   // bytes, a negated errno, or pending
}

const pending = math.MinInt32

type reader[T any] struct {
	batch
	thread *thread.Thread
	tags   []T // empty while it is idle
}

// A batch is what a queue shares with one thread. It is the thread's for as long as any result is pending.
type batch struct {
	eventfd uintptr
	reads   [batchReads]read
	memory  *[batchBytes]byte
}

// New returns an empty queue.
func New[T any]() (_ *Queue[T], err error) {
	q := new(Queue[T])
	if q.eventfd, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	for range readers {
		r := &reader[T]{batch: batch{eventfd: uintptr(q.eventfd), memory: new([batchBytes]byte)}}
		if r.thread, err = thread.Start(readBatch, unsafe.Pointer(&r.batch)); err != nil {
			return nil, errors.Join(err, q.Close())
		}
		q.readers = append(q.readers, r)
	}
	return q, nil
}

// Signal returns an eventfd that is written to whenever a batch ends.
func (q *Queue[T]) Signal() int { return q.eventfd }

// Add queues a read of up to MaxBytes, for Submit. The descriptor must stay open until the read is collected.
func (q *Queue[T]) Add(fd uintptr, offset int64, length int, tag T) {
	q.waiting.Push(tagged[T]{read{fd: fd, offset: uintptr(offset), length: uintptr(length), result: pending}, tag})
}

// Oldest returns the tag of the first read that has yet to start, or nil.
func (q *Queue[T]) Oldest() *T {
	if q.waiting.Len() == 0 {
		return nil
	}
	return &q.waiting.Front().tag
}

// Submit starts as many reads as it has threads for, and never waits. Collect starts the rest.
func (q *Queue[T]) Submit() {
	for i := 0; i < len(q.readers) && q.waiting.Len() > 0; i++ {
		r := q.readers[i]
		if len(r.tags) > 0 {
			continue
		}
		for used := uintptr(0); q.waiting.Len() > 0 && len(r.tags) < batchReads && used+q.waiting.Front().length <= batchBytes; {
			next := q.waiting.Pop()
			next.start, used = used, used+next.length
			r.reads[len(r.tags)], r.tags = next.read, append(r.tags, next.tag)
		}
		r.thread.Wake(uint64(len(r.tags)))
	}
}

// readBatch has the device work on all the reads at once, and then waits for each.
//
//go:nosplit
//go:norace
func readBatch(state unsafe.Pointer, count uint64) {
	b := (*batch)(state)
	for i := uint64(0); i < count && count > 1; i++ {
		r := &b.reads[i]
		_, _ = thread.Call(unix.SYS_READAHEAD, r.fd, r.offset, r.length, 0) // which is only a hint
	}
	for i := range count {
		r := &b.reads[i]
		if n, errno := thread.Call(unix.SYS_PREAD64, r.fd, uintptr(unsafe.Pointer(b.memory))+r.start, r.length, r.offset); errno != 0 {
			r.result = -int32(errno)
		} else {
			r.result = int32(n)
		}
	}
	thread.Signal(b.eventfd)
}

// Collect passes on the reads that have ended. Their data is valid only during the call, and
// is short at the end of a file.
func (q *Queue[T]) Collect(ended func(tag T, data []byte, err error)) {
	for _, r := range q.readers {
		if r.busy() {
			continue
		}
		for i, tag := range r.tags {
			if read := &r.reads[i]; read.result < 0 {
				ended(tag, nil, unix.Errno(-read.result))
			} else {
				ended(tag, r.memory[read.start:][:read.result], nil)
			}
		}
		clear(r.tags)
		r.tags = r.tags[:0]
	}
	q.Submit()
}

func (r *reader[T]) busy() bool {
	for i := range r.tags {
		if atomic.LoadInt32(&r.reads[i].result) == pending {
			return true
		}
	}
	return false
}

// Close waits for the reads that are under way, and forgets them.
func (q *Queue[T]) Close() error {
	for _, r := range q.readers {
		r.thread.Stop()
	}
	return unix.Close(q.eventfd)
}
