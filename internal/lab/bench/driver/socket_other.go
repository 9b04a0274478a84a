//go:build !linux || portable

package driver

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A watcher says which of its sockets can be read. The zero value has none.
type watcher struct{ sockets []unix.PollFd }

func (w *watcher) add(fd int) error {
	w.sockets = append(w.sockets, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	return nil
}

func (w *watcher) remove(fd int) {
	w.sockets = slices.DeleteFunc(w.sockets, func(s unix.PollFd) bool { return int(s.Fd) == fd })
}

func (w *watcher) close() { w.sockets = nil }

// appendReadable appends the sockets that have data, or have ended.
func (w *watcher) appendReadable(fds []int) []int {
	if _, err := unix.Poll(w.sockets, 0); err != nil {
		return fds // interrupted, so the next poll finds them
	}
	for _, s := range w.sockets {
		if s.Revents != 0 {
			fds = append(fds, int(s.Fd))
		}
	}
	return fds
}

// receive cannot tell when the bytes arrived.
func receive(fd int, b []byte) (n int, arrivedAt time.Time, err error) {
	n, err = unix.Read(fd, b)
	return n, arrivedAt, err
}

func send(fd int, b []byte) (int, error) { return unix.Write(fd, b) }
