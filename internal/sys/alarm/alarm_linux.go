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
func (a *Alarm) Set(d time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(d, 1)))}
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

// Sleep pauses the caller's thread for up to d, which should be a millisecond or so. The caller keeps
// its thread and its share of GOMAXPROCS meanwhile, so no other thread is woken for it. A signal ends
// the pause early.
func Sleep(d time.Duration) {
	if d > 0 {
		pause := unix.NsecToTimespec(int64(d))
		_, _, _ = syscall.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&pause)), 0, 0)
	}
}
