package server

import (
	"context"
	"errors"
	"net"
	"os"
	"syscall"

	"github.com/homestead-db/homestead/internal/sys/poll"
)

// An operator's order may start work in the process that sends requests of its own. That gets inner connections,
// which are signed in as the operator is. Rights, limits and the audit trail apply to them as to any other.

type connectKey struct{}

// Connector takes the context of a call to Backend.Admin. It returns what opens a connection as that call's user.
func Connector(ctx context.Context) func() (net.Conn, error) {
	return ctx.Value(connectKey{}).(func() (net.Conn, error))
}

// An innerConn is the server's end of one.
type innerConn struct {
	*net.UnixConn
	operator net.Addr
	identity identity
}

func (c *innerConn) RemoteAddr() net.Addr { return c.operator }

func (c *conn) withConnector(ctx context.Context) context.Context {
	s, id, operator := c.server, c.identity.Load(), c.socket.RemoteAddr()
	return context.WithValue(ctx, connectKey{}, func() (net.Conn, error) {
		ends, err := socketPair()
		if err != nil {
			return nil, err
		}
		s.admit(&innerConn{ends[0], operator, identity{user: id.user, passwordHash: id.passwordHash}}, s.resumedAt(poll.Now()), false)
		return ends[1], nil
	})
}

func socketPair() (ends [2]*net.UnixConn, failure error) {
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return ends, os.NewSyscallError("socketpair", err)
	}
	for i, fd := range fds {
		file := os.NewFile(uintptr(fd), "")
		end, err := net.FileConn(file)
		ends[i], _ = end.(*net.UnixConn)
		failure = errors.Join(failure, err, file.Close())
	}
	for _, end := range ends {
		if end != nil && failure != nil {
			_ = end.Close()
		}
	}
	return ends, failure
}
