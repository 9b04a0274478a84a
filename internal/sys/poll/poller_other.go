//go:build !linux || portable

package poll

import (
	"errors"
	"math"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// forgetsReadable says that the loop must be woken to watch a socket that has been read.
const forgetsReadable = true

// A poller for other systems, which are for development, blocks in poll(2). Its alarm is
// good to a millisecond. The build tag "portable" selects it on Linux, for its tests.
type poller struct {
	bell    [2]int // a pipe
	timeout int    // in milliseconds
	fds     []unix.PollFd
	watches []*Watch // of the fds after the bell's
}

func newPoller(bool) (*poller, error) {
	p := new(poller)
	if err := unix.Pipe(p.bell[:]); err != nil {
		return nil, os.NewSyscallError("pipe", err)
	}
	for _, fd := range p.bell {
		unix.CloseOnExec(fd)
		if err := unix.SetNonblock(fd, true); err != nil {
			p.close()
			return nil, os.NewSyscallError("fcntl", err)
		}
	}
	return p, nil
}

func (p *poller) close() { _, _ = unix.Close(p.bell[0]), unix.Close(p.bell[1]) }

func (p *poller) run(work func() (stop bool)) {
	for rings := make([]byte, 64); !work(); {
		_, _ = unix.Poll(p.fds, p.timeout) // an interruption only causes a pass
		_, _ = unix.Read(p.bell[0], rings)
	}
}

func (p *poller) yield() { runtime.Gosched() }

func (p *poller) add(*Watch) error    { return nil }
func (p *poller) remove(*Watch)       {}
func (p *poller) update(*Watch) error { return nil }
func (p *poller) signal()             { _, _ = unix.Write(p.bell[1], []byte{0}) }

// list asks only for what is not known already, which turns levels into edges.
func (p *poller) list(watches map[int32]*Watch) {
	p.fds, p.watches = append(p.fds[:0], unix.PollFd{Fd: int32(p.bell[0]), Events: unix.POLLIN}), p.watches[:0]
	for _, w := range watches {
		fd := unix.PollFd{Fd: int32(w.fd)}
		if !w.readable.Load() && !w.muted.Load() {
			fd.Events |= unix.POLLIN
		}
		if w.wantsRoom.Load() {
			fd.Events |= unix.POLLOUT
		}
		if fd.Events != 0 {
			p.fds, p.watches = append(p.fds, fd), append(p.watches, w)
		}
	}
}

// collect takes no socket for patient.
func (p *poller) collect(watches map[int32]*Watch, _ bool) (patientReady bool) {
	p.list(watches)
	_, _ = unix.Poll(p.fds, 0) // what an interruption hides, the next sleep finds
	for i, w := range p.watches {
		if events := p.fds[1+i].Revents; events != 0 {
			w.notify(events&unix.POLLIN != 0, events&(unix.POLLHUP|unix.POLLERR) != 0)
		}
	}
	return false
}

func (p *poller) setAlarm(at time.Duration, _ bool, watches map[int32]*Watch) {
	p.list(watches)
	p.timeout = int(min(max(at-Now(), 0)/time.Millisecond+1, math.MaxInt32))
}

func receive(fd int, b []byte) (int, error) { return transfer(unix.Read, fd, b) }

func send(fd int, head, b []byte) (int, error) {
	if len(head) > 0 {
		b = slices.Concat(head, b)
	}
	return transfer(unix.Write, fd, b)
}

func transfer(call func(int, []byte) (int, error), fd int, b []byte) (int, error) {
	for {
		if n, err := call(fd, b); !errors.Is(err, unix.EINTR) {
			return max(n, 0), err
		}
	}
}

func unacknowledged(int) int { return 0 }

func unread(int) int { return 0 }

func inputAge(int) time.Duration { return 0 }

func unheard(int) time.Duration { return 0 }
