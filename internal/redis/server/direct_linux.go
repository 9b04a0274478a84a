package server

import (
	"net"
	"syscall"
	"unsafe"
)

// directIO reads and writes a socket without ever waiting. As its system calls
// cannot block, they also skip telling the Go scheduler, which would otherwise
// wake its monitor thread and hand processors around.
type directIO struct {
	syscall.RawConn

	// RawConn.Write takes a function. These are its arguments and results, kept
	// here so that no closure is allocated for each write.
	writeTo func(fd uintptr) bool
	data    []byte
	written int
	err     error
}

func newDirectIO(c net.Conn) *directIO {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	d := &directIO{RawConn: raw}
	d.writeTo = func(fd uintptr) bool {
		d.written, d.err = transfer(syscall.SYS_SENDTO, fd, d.data, syscall.MSG_NOSIGNAL)
		return true
	}
	return d
}

// write sends as much of p as the kernel has room for.
func (d *directIO) write(p []byte) (int, error) {
	d.data = p
	err := d.Write(d.writeTo)
	d.data = nil
	if err != nil || d.err == errWouldBlock {
		return 0, err
	}
	return d.written, d.err
}

// read is for use within RawConn.Read. It returns 0, nil at the end of the
// stream.
func (*directIO) read(fd uintptr, p []byte) (int, error) {
	return transfer(syscall.SYS_RECVFROM, fd, p, 0)
}

func transfer(trap, fd uintptr, p []byte, flags uintptr) (int, error) {
	for {
		n, _, errno := syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
		switch errno {
		case 0:
			return int(n), nil
		case syscall.EAGAIN:
			return 0, errWouldBlock
		case syscall.EINTR:
		default:
			return 0, errno
		}
	}
}
