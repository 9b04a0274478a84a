//go:build !linux

package server

import (
	"errors"
	"net"
	"syscall"
)

// directIO exists only on Linux. Elsewhere, sockets are used through package
// net alone.
type directIO struct{ syscall.RawConn }

func newDirectIO(net.Conn) *directIO { return nil }

func (*directIO) write([]byte) (int, error)         { return 0, errors.ErrUnsupported }
func (*directIO) read(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }
