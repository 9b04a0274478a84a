package driver

import (
	"errors"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// errDrained ends a round of reads. TLS takes it for a timeout, and can go on afterwards.
var errDrained = os.ErrDeadlineExceeded

// A socket is a TCP connection that blocks like any other during its greeting, and
// never after it is detached. TLS runs over it in both states.
type socket struct {
	net.Conn
	detached bool
	fd       int

	unsent    []byte    // written, but not yet taken by the kernel
	readable  bool      // set by the owner, and cleared by a read that finds no more
	arrivedAt time.Time // of the last bytes that were read; zero if the kernel does not say
}

// detach takes the socket out of the runtime's poller, which would wake a thread for each reply.
func (s *socket) detach() error {
	raw, err := s.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	var failure error
	err = raw.Control(func(fd uintptr) { s.fd, failure = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(err, failure); err != nil {
		return err
	}
	s.detached = true
	return s.Conn.Close()
}

func (s *socket) Read(b []byte) (n int, err error) {
	if !s.detached {
		return s.Conn.Read(b)
	}
	if !s.readable {
		return 0, errDrained
	}
	n, s.arrivedAt, err = receive(s.fd, b)
	s.readable = n == len(b)
	switch {
	case errors.Is(err, unix.EAGAIN):
		return 0, errDrained
	case err != nil:
		return 0, err
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// Write keeps what the kernel has no room for, until push.
func (s *socket) Write(b []byte) (int, error) {
	if !s.detached {
		return s.Conn.Write(b)
	}
	rest := b
	if len(s.unsent) == 0 {
		rest = s.send(b)
	}
	s.unsent = append(s.unsent, rest...)
	return len(b), nil
}

// push goes on with earlier writes.
func (s *socket) push() {
	if len(s.unsent) > 0 {
		s.unsent = s.send(s.unsent)
	}
}

// send returns what is left to send. It leaves a broken connection for Read to
// report, after any replies that came first.
func (s *socket) send(b []byte) (rest []byte) {
	switch n, err := send(s.fd, b); {
	case err == nil:
		return b[n:]
	case errors.Is(err, unix.EAGAIN), errors.Is(err, unix.ENOBUFS), errors.Is(err, unix.ENOMEM):
		return b
	}
	_ = unix.Shutdown(s.fd, unix.SHUT_WR) // nothing may follow a gap
	return nil
}

func (s *socket) Close() error {
	if !s.detached {
		return s.Conn.Close()
	}
	s.detached = false
	return unix.Close(s.fd)
}
