package transport

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	readBufferBytes = 64 << 10
	keptBufferBytes = 256 << 10 // a write buffer that grew larger is freed after use
)

// A socket is a TCP connection whose writes never block.
//
// It lies below TLS, which cannot resume a partial write. Write only queues.
// Then flush makes one system call on the caller's goroutine, which usually
// takes everything, so that no other goroutine has to wake. What is left goes
// to a goroutine that lasts until the queue is empty.
type socket struct {
	net.Conn
	raw    syscall.RawConn
	reader *bufio.Reader
	in     transfer
	// aroundWait, if set, is called with true before a read waits for data, and
	// with false once data has come.
	aroundWait func(fd int, waiting bool)
	waiting    bool

	mu           sync.Mutex
	patience     time.Duration // zero during the handshake, when writes do block
	queue, spare []byte
	queuedSince  time.Duration
	// While writing is set, one goroutine owns out and batch.
	writing    bool
	batch      []byte
	batchSince time.Duration
	out        transfer
}

// A transfer holds the arguments and results of a system call, so that making
// one allocates no closure.
type transfer struct {
	buffer []byte
	n      int
	err    error
	call   func(fd uintptr) bool
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(b []byte) (int, error) { return f(b) }

func newSocket(conn net.Conn) (*socket, error) {
	system, ok := conn.(syscall.Conn)
	if !ok {
		return nil, fmt.Errorf("a %T is not a socket", conn)
	}
	raw, err := system.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: conn, raw: raw}
	s.reader = bufio.NewReaderSize(readerFunc(s.readSome), readBufferBytes)
	s.in.call, s.out.call = s.tryRead, s.tryWrite
	return s, nil
}

func (s *socket) control(f func(fd int)) error {
	return s.raw.Control(func(fd uintptr) { f(int(fd)) })
}

func (s *socket) Read(b []byte) (int, error) { return s.reader.Read(b) }

func (s *socket) readSome(b []byte) (int, error) {
	s.in.buffer = b
	err := s.raw.Read(s.in.call)
	s.in.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case s.in.err != nil:
		return 0, s.in.err
	case s.in.n == 0:
		return 0, io.EOF
	}
	return s.in.n, nil
}

func (s *socket) tryRead(fd uintptr) bool {
	s.in.n, s.in.err = readNow(fd, s.in.buffer)
	waiting := errors.Is(s.in.err, syscall.EAGAIN)
	if s.aroundWait != nil && waiting != s.waiting {
		s.waiting = waiting
		s.aroundWait(int(fd), waiting)
	}
	return !waiting
}

func (s *socket) tryWrite(fd uintptr) bool {
	s.out.n, s.out.err = writeNow(fd, s.out.buffer)
	return true
}

// startQueueing ends the handshake's blocking writes.
func (s *socket) startQueueing(patience time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.patience = patience
}

// hasRoom reports whether the queue is short enough, in bytes and in time, to
// take more.
func (s *socket) hasRoom(bytes int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	stale := s.writing && clock()-s.batchSince > s.patience
	return !stale && len(s.batch)+len(s.queue)+bytes <= maxQueuedBytes
}

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.patience == 0 {
		return s.Conn.Write(b)
	}
	if len(s.queue) == 0 {
		s.queuedSince = clock()
	}
	s.queue = append(s.queue, b...)
	return len(b), nil
}

// flush sends the queue, unless another goroutine is already doing so.
func (s *socket) flush() {
	s.mu.Lock()
	mine := !s.writing && s.nextBatch()
	s.mu.Unlock()
	if !mine {
		return
	}
	s.out.buffer = s.batch
	written := 0
	if err := s.raw.Write(s.out.call); err == nil && s.out.err == nil {
		written = s.out.n
	}
	s.out.buffer = nil
	if written < len(s.batch) {
		go s.drain(written) // which meets any error again
	} else if s.finishBatch() {
		go s.drain(0)
	}
}

// drain writes the rest of the batch, and further ones until none is left.
func (s *socket) drain(written int) {
	for more := true; more; more, written = s.finishBatch(), 0 {
		if _, err := s.Conn.Write(s.batch[written:]); err != nil {
			_ = s.Close()
		}
	}
}

func (s *socket) finishBatch() (more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cap(s.batch) <= keptBufferBytes {
		s.spare = s.batch[:0]
	}
	s.batch = nil
	return s.nextBatch()
}

// nextBatch makes the queue the batch, if it holds anything. The caller holds mu.
func (s *socket) nextBatch() bool {
	if s.writing = len(s.queue) > 0; s.writing {
		s.batch, s.batchSince = s.queue, s.queuedSince
		s.queue, s.spare = s.spare, nil
	}
	return s.writing
}
