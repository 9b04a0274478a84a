package alarm

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An Alarm wakes one goroutine.
type Alarm struct {
	file *os.File
	raw  syscall.RawConn
	fd   uintptr
}

// New returns an alarm that is not set.
func New() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &Alarm{file: os.NewFile(uintptr(fd), "alarm"), fd: uintptr(fd)}
	a.raw, err = a.file.SyscallConn()
	return a, err
}

// Set makes the alarm ring after d, and at no time that it was set for before. Any
// goroutine may call it, until Close.
func (a *Alarm) Set(d time.Duration) { a.set(d, 0) }

// Repeat makes the alarm ring once in every period.
func (a *Alarm) Repeat(period time.Duration) { a.set(period, period) }

func (a *Alarm) set(first, period time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(first, 1))), Interval: unix.NsecToTimespec(int64(period))}
	// Neither system call can block, so they do not tell the scheduler.
	_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0) // fails only for bad arguments
}

// Wait returns true once the alarm has rung, or false once it is closed.
func (a *Alarm) Wait() bool { return a.raw.Read(rang) == nil }

func rang(fd uintptr) bool {
	var rings uint64
	_, _, errno := syscall.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&rings)), unsafe.Sizeof(rings))
	return errno == 0
}

// Close ends any Wait.
func (a *Alarm) Close() { _ = a.file.Close() }
