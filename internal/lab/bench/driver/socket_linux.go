//go:build !portable

package driver

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// No system call here can block, so those that are frequent do not tell the
// scheduler. That would wake its monitor thread, which took 9% of the generator's CPU.

// A watcher says which of its sockets can be read. The zero value has none.
type watcher struct {
	set    int               // of epoll
	events []unix.EpollEvent // room for one from every socket
	count  int
}

func (w *watcher) add(fd int) (err error) {
	if w.events == nil {
		if w.set, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
			return os.NewSyscallError("epoll_create1", err)
		}
		w.events = make([]unix.EpollEvent, 1)
	}
	if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1); err != nil {
		return os.NewSyscallError("setsockopt", err)
	}
	if err := unix.EpollCtl(w.set, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)}); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	if w.count++; w.count > len(w.events) {
		w.events = append(w.events, unix.EpollEvent{})
	}
	return nil
}

// remove must come before a socket's closing, as a child process may briefly share it.
func (w *watcher) remove(fd int) {
	_ = unix.EpollCtl(w.set, unix.EPOLL_CTL_DEL, fd, nil) // fails only if it is not there
	w.count--
}

func (w *watcher) close() {
	if w.events != nil {
		_ = unix.Close(w.set)
	}
	*w = watcher{}
}

// appendReadable appends the sockets that have new data, which must all be read. One that has ended is there twice, as a
// read stops at the last of its data.
func (w *watcher) appendReadable(fds []int) []int {
	if w.count == 0 {
		return fds
	}
	n, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(w.set), uintptr(unsafe.Pointer(&w.events[0])), uintptr(len(w.events)), 0, 0, 0)
	if errno != 0 {
		panic(os.NewSyscallError("epoll_pwait", errno)) // one that does not wait is never interrupted
	}
	for _, event := range w.events[:n] {
		if fds = append(fds, int(event.Fd)); event.Events != unix.EPOLLIN {
			fds = append(fds, int(event.Fd))
		}
	}
	return fds
}

// receive also returns when the last of the bytes reached this host.
func receive(fd int, b []byte) (n int, arrivedAt time.Time, err error) {
	var stamp struct {
		unix.Cmsghdr
		unix.Timespec
	}
	data := unix.Iovec{Base: unsafe.SliceData(b)}
	data.SetLen(len(b))
	message := unix.Msghdr{Iov: &data, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&stamp))}
	message.SetControllen(int(unsafe.Sizeof(stamp)))
	size, _, errno := syscall.RawSyscall(unix.SYS_RECVMSG, uintptr(fd), uintptr(unsafe.Pointer(&message)), 0)
	if errno != 0 {
		return 0, arrivedAt, errno
	}
	if stamp.Level == unix.SOL_SOCKET && stamp.Type == unix.SCM_TIMESTAMPNS {
		arrivedAt = time.Unix(stamp.Unix())
	}
	return int(size), arrivedAt, nil
}

func send(fd int, b []byte) (int, error) {
	n, _, errno := syscall.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
