package thread

import (
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Work is what a thread does once woken, so many times since it last was. It is a plain function
// with go:nosplit and go:norace, and must not allocate or store a pointer. Nor may it use package
// atomic, which can grow the stack. It makes system calls through Call.
type Work func(state unsafe.Pointer, wakes uint64)

// A Thread belongs to one goroutine at a time. What that wrote before Wake, the work sees.
type Thread struct {
	orders uintptr
	work   Work
	state  unsafe.Pointer
	ended  chan struct{}
}

// quit is more than any sum of wakes.
const quit = 1 << 62

// Start returns a thread, which must be stopped.
func Start(work Work, state unsafe.Pointer) (*Thread, error) {
	orders, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	t := &Thread{uintptr(orders), work, state, make(chan struct{})}
	go func() {
		defer close(t.ended)
		defer hasten()()
		t.serve()
		_ = unix.Close(orders)
	}()
	return t, nil
}

// shortSlice is the least that the kernel grants.
const shortSlice = 100 * time.Microsecond

// hasten asks for short slices for the caller's thread. Since Linux 6.12, such a thread is let in ahead of
// one with longer slices as soon as it wakes. It gets no more of the processor in all, so that takes no privilege.
func hasten() (restore func()) {
	runtime.LockOSThread()
	usual, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return runtime.UnlockOSThread
	}
	hasty := *usual
	hasty.Runtime = uint64(shortSlice)
	_ = unix.SchedSetAttr(0, &hasty, 0) // or else it waits its turn
	return func() {
		_ = unix.SchedSetAttr(0, usual, 0)
		runtime.UnlockOSThread()
	}
}

// Wake counts so many wakes, and never waits.
func (t *Thread) Wake(times uint64) { add(t.orders, times) }

// Stop waits for the work that is under way, and drops any other.
func (t *Thread) Stop() {
	t.Wake(quit)
	<-t.ended
}

//go:nosplit
//go:norace
func (t *Thread) serve() {
	enter()
	for {
		var wakes uint64
		if _, _ = Call(syscall.SYS_READ, t.orders, uintptr(unsafe.Pointer(&wakes)), unsafe.Sizeof(wakes), 0); wakes >= quit {
			break
		}
		t.work(t.state, wakes)
	}
	leave()
}

// Signal writes to an eventfd.
//
//go:nosplit
//go:norace
func Signal(fd uintptr) { add(fd, 1) }

//go:nosplit
//go:norace
func add(fd uintptr, n uint64) {
	_, _, _ = syscall.RawSyscall6(syscall.SYS_WRITE, fd, uintptr(unsafe.Pointer(&n)), unsafe.Sizeof(n), 0, 0, 0)
}

// Call makes a system call for some Work, again if a signal interrupts it.
//
//go:nosplit
//go:norace
func Call(trap, a, b, c, d uintptr) (uintptr, syscall.Errno) {
	for {
		if n, errno := call(trap, a, b, c, d); errno != syscall.EINTR {
			return n, errno
		}
	}
}
