package aio

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/sys/directio"
	"github.com/homestead-db/homestead/internal/sys/thread"
)

// request and event are the kernel's iocb and io_event.
type request struct {
	data           uint64
	readFlags      uint64 // in the upper half, on any machine
	_              uint32 // the operation, which is a read, and its priority
	fd             uint32
	buffer, length uint64
	offset         int64
	_              uint64
	flags, eventfd uint32
}

type event struct {
	data, request uint64
	result, _     int64
}

const signalsEventfd = 1

// A Queue has a fixed number of reads under way, each with a tag. It belongs to one goroutine.
type Queue[T any] struct {
	submitter
	thread           *thread.Thread
	memory           []byte // mapped, as it must be aligned and must not move
	reads            []read[T]
	free             []int
	added, submitted uint64 // ever
	refused          uint32 // ever, as far as collected
	events           []event
}

type read[T any] struct {
	request
	skip, length int // of the part that was asked for
	tag          T
}

// A submitter is what a queue shares with its thread. To start a read can take as long as the disk
// likes: whatever the flags say, ext4 may first read the file's extents, or wait to set its access time.
type submitter struct {
	context, eventfd uintptr
	ring             []*request // in the order of adding
	next             uint64     // the thread's own place in that
	errnos           []uint32   // by request, of those that could not be started
	refusals         uint32     // ever
}

// New returns a queue for so many reads at a time.
func New[T any](depth int) (_ *Queue[T], err error) {
	q := &Queue[T]{reads: make([]read[T], depth), events: make([]event, depth)}
	q.ring, q.errnos = make([]*request, depth), make([]uint32, depth)
	eventfd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	q.eventfd = uintptr(eventfd)
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, uintptr(depth), uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil, errors.Join(fmt.Errorf("io_setup: %w", errno), unix.Close(eventfd))
	}
	if q.memory, err = unix.Mmap(-1, 0, depth*bufferBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err == nil {
		q.thread, err = thread.Start(submit, unsafe.Pointer(&q.submitter))
	}
	if err != nil {
		return nil, errors.Join(err, q.Close())
	}
	for i := range depth {
		q.free = append(q.free, depth-1-i)
	}
	return q, nil
}

// Open opens a file for a queue to read.
func Open(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if err == nil && !directio.Suits(file.Fd()) {
		return nil, errors.Join(errors.ErrUnsupported, file.Close())
	}
	return file, err
}

// Signal returns an eventfd that is written to whenever a read ends.
func (q *Queue[T]) Signal() int { return int(q.eventfd) }

// Room returns how many more reads may be added.
func (q *Queue[T]) Room() int { return len(q.free) }

// Add queues a read of up to MaxBytes, for Submit. There must be room, and the descriptor
// must stay open until the read is collected.
func (q *Queue[T]) Add(fd uintptr, offset int64, length int, tag T) {
	i := q.free[len(q.free)-1]
	q.free = q.free[:len(q.free)-1]
	skip := int(offset % BlockBytes)
	r := &q.reads[i]
	*r = read[T]{skip: skip, length: length, tag: tag, request: request{
		data: uint64(i), fd: uint32(fd), offset: offset - int64(skip),
		buffer:    uint64(uintptr(unsafe.Pointer(&q.buffer(i)[0]))),
		length:    uint64(min(skip+length+BlockBytes-1, bufferBytes) / BlockBytes * BlockBytes),
		readFlags: unix.RWF_NOWAIT << 32, // or the reads behind it might wait for a writer's lock
		flags:     signalsEventfd, eventfd: uint32(q.eventfd),
	}}
	q.ring[q.added%uint64(len(q.ring))] = &r.request
	q.added++
}

func (q *Queue[T]) buffer(i int) []byte { return q.memory[i*bufferBytes:][:bufferBytes] }

// Submit has the reads that were added started, and never waits. One that cannot be started ends in an error.
func (q *Queue[T]) Submit() {
	if q.added > q.submitted {
		q.thread.Wake(q.added - q.submitted)
		q.submitted = q.added
	}
}

//go:nosplit
//go:norace
func submit(state unsafe.Pointer, reads uint64) {
	s := (*submitter)(state)
	for reads > 0 {
		rest := s.ring[s.next%uint64(len(s.ring)):]
		n, errno := thread.Call(unix.SYS_IO_SUBMIT, s.context, uintptr(min(reads, uint64(len(rest)))), uintptr(unsafe.Pointer(&rest[0])), 0)
		if errno != 0 { // which is about the first
			n, s.errnos[rest[0].data] = 1, uint32(errno)
			s.refusals++
			thread.Signal(s.eventfd)
		}
		reads, s.next = reads-uint64(n), s.next+uint64(n)
	}
}

// Collect passes on the reads that have ended. Their data is valid only during the call, and
// is short at the end of a file.
func (q *Queue[T]) Collect(ended func(tag T, data []byte, err error)) {
	if len(q.free) == len(q.reads) {
		return
	}
	var noWait unix.Timespec
	n, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, uintptr(len(q.events)),
		uintptr(unsafe.Pointer(&q.events[0])), uintptr(unsafe.Pointer(&noWait)), 0)
	if errno != 0 { // it fails only for bad arguments, as it does not wait
		n = 0
	}
	events := q.events[:n]
	for i := 0; i < len(q.errnos) && q.refused != atomic.LoadUint32(&q.refusals); i++ {
		if errno := atomic.SwapUint32(&q.errnos[i], 0); errno != 0 {
			events, q.refused = append(events, event{data: uint64(i), result: -int64(errno)}), q.refused+1
		}
	}
	for _, e := range events {
		r := q.reads[e.data]
		if e.result < 0 {
			ended(r.tag, nil, unix.Errno(-e.result))
		} else {
			data := q.buffer(int(e.data))[:min(int(e.result), r.skip+r.length)]
			ended(r.tag, data[min(r.skip, len(data)):], nil)
		}
		q.reads[e.data], q.free = read[T]{}, append(q.free, int(e.data))
	}
}

// Close waits for the reads that are under way, and forgets them.
func (q *Queue[T]) Close() (err error) {
	if q.thread != nil {
		q.thread.Stop()
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0); errno != 0 {
		return fmt.Errorf("io_destroy: %w", errno)
	}
	if q.memory != nil {
		err = unix.Munmap(q.memory)
	}
	return errors.Join(err, unix.Close(int(q.eventfd)))
}
