package directio

import (
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// A Syncer makes durable writes, one at a time.
//
// A goroutine that waits in a system call keeps its thread, and sets the runtime's
// monitor polling. That costs more than the write. So a Syncer hands the write to
// the kernel's asynchronous I/O, and waits for it as for a socket.
type Syncer struct {
	context uintptr  // the kernel's queue
	bell    *os.File // rings when a write ends
	ringing syscall.RawConn

	request  ioRequest
	requests [1]*ioRequest
	result   ioResult
	reap     func(uintptr) bool // tryReap, bound once
}

// ioRequest is the kernel's struct iocb, on a little-endian machine.
type ioRequest struct {
	_, _, _, rwFlags       uint32
	opcode, _              uint16
	file                   uint32
	buffer, length, offset uint64
	_                      uint64
	flags, bell            uint32
}

// ioResult is the kernel's struct io_event.
type ioResult struct{ _, _, bytes, _ int64 }

const (
	opcodeWrite = 1
	flagBell    = 1
)

// NewSyncer returns a Syncer, which must be closed.
func NewSyncer() (*Syncer, error) {
	bell, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	s := &Syncer{bell: os.NewFile(uintptr(bell), "bell")}
	s.request = ioRequest{opcode: opcodeWrite, rwFlags: unix.RWF_DSYNC | unix.RWF_NOWAIT, flags: flagBell, bell: uint32(bell)}
	s.requests[0], s.reap = &s.request, s.tryReap
	// Without a queue the kernel declines every write, as it may any one.
	_, _, _ = syscall.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&s.context)), 0)
	s.ringing, err = s.bell.SyscallConn()
	return s, err
}

// Write writes blocks from Grow at an offset, and makes them durable.
func (s *Syncer) Write(f vfs.File, blocks []byte, offset int64) error {
	if !s.submit(f, blocks, offset) {
		return writeAndSync(f, blocks, offset)
	}
	err := s.ringing.Read(s.reap)
	runtime.KeepAlive(blocks)
	switch bytes := s.result.bytes; {
	case err != nil || bytes == int64(len(blocks)):
		return err
	case bytes >= 0 || syscall.Errno(-bytes) == unix.EAGAIN || syscall.Errno(-bytes) == unix.EOPNOTSUPP:
		return writeAndSync(f, blocks, offset)
	default:
		return os.NewSyscallError("write", syscall.Errno(-bytes))
	}
}

// submit reports whether the kernel took the write. It is told to decline one that it
// cannot start at once, so the scheduler need not hear of the system call.
func (s *Syncer) submit(f vfs.File, blocks []byte, offset int64) bool {
	r := &s.request
	r.file, r.offset = uint32(f.Fd()), uint64(offset)
	r.buffer, r.length = uint64(uintptr(unsafe.Pointer(&blocks[0]))), uint64(len(blocks))
	n, _, _ := syscall.RawSyscall(unix.SYS_IO_SUBMIT, s.context, 1, uintptr(unsafe.Pointer(&s.requests)))
	return n == 1
}

func (s *Syncer) tryReap(uintptr) bool {
	n, _, _ := syscall.RawSyscall6(unix.SYS_IO_GETEVENTS, s.context, 0, 1, uintptr(unsafe.Pointer(&s.result)), 0, 0)
	return n == 1
}

// Close releases the Syncer, which has no write under way.
func (s *Syncer) Close() error {
	_, _, _ = syscall.Syscall(unix.SYS_IO_DESTROY, s.context, 0, 0)
	return s.bell.Close()
}
