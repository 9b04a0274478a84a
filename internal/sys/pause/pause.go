// Package pause notices that the process has stood still, as it does when it is stopped, swapped out or starved of processors.
package pause

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/sys/poll"
)

const (
	// Threshold without a heartbeat is a pause. No stock client gives up sooner.
	Threshold = time.Second
	// BeatInterval is how often a Detector is to be given a heartbeat.
	BeatInterval = Threshold / 4
)

// A Detector takes a long gap between heartbeats for a pause. Its times are those of poll.Now, and any goroutine may use it.
type Detector struct {
	// Resumed is told the length of each pause. It must not use the detector.
	Resumed func(length time.Duration)

	mu              sync.Mutex
	beat, resumedAt atomic.Int64
}

// Start sets the time from which the next heartbeat is due.
func (d *Detector) Start(at time.Duration) { d.beat.Store(int64(at)) }

// Beat notes that the process was running at some time before now.
func (d *Detector) Beat(at, now time.Duration) {
	d.ResumedAt(now)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.beat.Store(max(d.beat.Load(), int64(at)))
}

// ResumedAt returns the end of the latest pause, or 0. Whoever asks first after one notices it.
func (d *Detector) ResumedAt(now time.Duration) time.Duration {
	if now-time.Duration(d.beat.Load()) > Threshold {
		d.notice(now)
	}
	return time.Duration(d.resumedAt.Load())
}

func (d *Detector) notice(now time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if length := now - time.Duration(d.beat.Load()); length > Threshold {
		d.resumedAt.Store(int64(now))
		d.beat.Store(int64(now))
		d.Resumed(length)
	}
}

// A Listener knows whether a connection may have waited in its queue through a pause.
type Listener struct {
	TCP      *net.TCPListener
	Detector *Detector
	// cleared is the end of the latest pause since which the queue has been empty.
	cleared time.Duration
}

// Accept returns a connection, and the end of the latest pause that it is known to be younger than.
// It fails with os.ErrDeadlineExceeded after BeatInterval.
func (l *Listener) Accept() (_ *net.TCPConn, resumedAt time.Duration, _ error) {
	_ = l.TCP.SetDeadline(time.Now().Add(BeatInterval))
	if at := l.Detector.ResumedAt(poll.Now()); at != l.cleared && !readable(l.TCP) {
		l.cleared = at
	}
	accepted, err := l.TCP.AcceptTCP()
	return accepted, l.cleared, err
}

func readable(socket syscall.Conn) bool {
	ready := 1
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { ready, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0) })
	}
	return ready != 0
}
