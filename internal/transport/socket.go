package transport

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
)

const (
	readBufferBytes = 64 << 10
	keptBufferBytes = 512 << 10 // a write buffer that grew larger is freed after use
)

// A socket is a TCP connection whose Write, after the handshake, only fills a
// buffer. It lies below TLS, which cannot resume a partial write.
type socket struct {
	net.Conn
	raw    syscall.RawConn
	reader *bufio.Reader
	in     transfer
	// aroundWait, if set, is called with true before a read waits for data, and
	// with false once data has come.
	aroundWait func(fd int, waiting bool)
	waiting    bool

	mu        sync.Mutex // TLS also writes as it reads, to send alerts
	buffering bool
	buffer    []byte
	out       transfer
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

// startBuffering ends the handshake's blocking writes.
func (s *socket) startBuffering() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.buffering = true
}

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.buffering {
		return s.Conn.Write(b)
	}
	s.buffer = append(s.buffer, b...)
	return len(b), nil
}

// tryFlush sends what the kernel takes at once, and reports whether that was all.
// It leaves any error for flushBeyond to meet again.
func (s *socket) tryFlush() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.out.buffer = s.buffer
	if err := s.raw.Write(s.out.call); err == nil && s.out.err == nil {
		s.buffer = append(s.buffer[:0], s.buffer[s.out.n:]...)
	}
	s.out.buffer = nil
	return len(s.buffer) == 0
}

// flushBeyond sends the buffer if it holds more than the given bytes, and waits
// for the peer if need be.
func (s *socket) flushBeyond(bytes int) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.buffer) > bytes {
		_, err = s.Conn.Write(s.buffer)
		s.buffer = s.buffer[:0]
	}
	if bytes == 0 && cap(s.buffer) > keptBufferBytes {
		s.buffer = nil
	}
	return err
}
