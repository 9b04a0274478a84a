package server

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/redis/admission"
	"github.com/homestead-db/homestead/internal/redis/inbound"
	"github.com/homestead-db/homestead/internal/sys/poll"
	"github.com/homestead-db/homestead/internal/sys/tick"
)

// While a process stands still, its clients give up, send their requests elsewhere and go on. What they
// have left here would overwrite their later writes. Nothing says how long a request has lain in a
// socket, so after a pause a connection is refused everything until it has been seen to have no more.

const (
	// pauseTime without a beat of the loop is a pause. No stock client gives up sooner.
	pauseTime    = time.Second
	beatInterval = pauseTime / 4
	// refillTime is how long the rest gets to arrive, if a sender may have been held up by a full socket.
	refillTime = 500 * time.Millisecond
)

// A heartbeat response notices pauses. Its times are those of poll.Now.
type pulse struct {
	mu            sync.Mutex
	beat, resumed atomic.Int64
}

// beat has the loops show that they are turning. It counts from the first to do so, which may have stood still since.
func (s *Server) beat() {
	s.scheduler.AfterAllLoops(func(first time.Duration) {
		s.resumedAt(poll.Now())
		p := &s.pulse
		p.mu.Lock()
		defer p.mu.Unlock()
		p.beat.Store(max(p.beat.Load(), int64(first)))
	})
}

// resumedAt returns the end of the latest pause, or 0. Whoever runs first after one notices it.
func (s *Server) resumedAt(now time.Duration) time.Duration {
	p := &s.pulse
	if now-time.Duration(p.beat.Load()) > s.limits.pauseTime {
		p.mu.Lock()
		defer p.mu.Unlock()
		if length := now - time.Duration(p.beat.Load()); length > s.limits.pauseTime {
			p.resumed.Store(int64(now))
			p.beat.Store(int64(now))
			s.options.Logger.Warn("the process stood still, so the requests that were waiting are refused", "for", length)
			for _, c := range s.connections() {
				c.task.Wake() // an idle one must see that it is, before its next request comes
			}
		}
	}
	return time.Duration(p.resumed.Load())
}

// A lateness is what a connection knows of pauses.
type lateness struct {
	resumedAt time.Duration // of the latest
	noticedAt time.Duration // which is later, if only its own reactor stood still
	behind    bool          // its input has not run dry since
	bytes     int           // of input while it was behind
	stalled   bool          // it is behind for a cause of its own
	askedAt   time.Duration // whether its client is cut off, or when it last had nothing to do
}

// stall is a pause for this connection alone.
func (c *conn) stall() { c.lateness.behind, c.lateness.stalled = true, true }

// noticeCut stalls a batch whose client is gone. That may be sending it all again.
func (c *conn) noticeCut() {
	if c.lateness.askedAt = c.now; c.deserted() {
		c.stall()
	}
}

// lateCause says why late requests are refused.
func (c *conn) lateCause() []byte {
	if c.lateness.stalled {
		return admission.CauseStalled
	}
	return causePaused
}

// late reports whether the running requests may have waited through a pause.
func (c *conn) late() bool {
	l := &c.lateness
	if at := c.server.resumedAt(c.now); at != l.resumedAt {
		*l = lateness{resumedAt: at, noticedAt: max(at, c.now), behind: true, bytes: c.input.Bytes()}
		c.socket.Recheck()
		c.task.Wake()
	}
	return l.behind || l.bytes >= inbound.ReadBytes && c.now < l.noticedAt+refillTime
}

// arrive notes input from the socket.
func (c *conn) arrive(bytes int) {
	if bytes > 0 && c.late() {
		c.lateness.behind = true
		c.lateness.bytes += bytes
	}
}

// catchUp follows a read that left nothing waiting, and began when the latest pause was the given one.
func (c *conn) catchUp(resumedAt time.Duration) {
	if resumedAt == c.lateness.resumedAt && !c.midRequest.Load() {
		c.lateness.behind, c.lateness.stalled = false, false
	}
}

// A door is a listener whose queue is watched as a connection's socket is.
type door struct {
	*net.TCPListener
	// cleared is the end of the latest pause since which the queue has been empty.
	cleared time.Duration
}

// accept waits for a connection, but not for longer than a beat.
func (d *door) accept(s *Server) (net.Conn, error) {
	_ = d.SetDeadline(time.Now().Add(tick.Until(beatInterval)))
	if at := s.resumedAt(poll.Now()); at != d.cleared && !readable(d) {
		d.cleared = at
	}
	accepted, err := d.AcceptTCP()
	if err != nil {
		return nil, err
	}
	_ = accepted.SetKeepAliveConfig(keepAlive) // if that fails, so will its first read
	return accepted, nil
}

// keepAlive gives a client that is cut off ten minutes, as Valkey does. It may be amid a pipeline, and Go's default
// would have the system close its connection after a quarter of that.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 5 * time.Minute, Interval: 100 * time.Second, Count: 3}

func readable(socket syscall.Conn) bool {
	ready := 1
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { ready, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0) })
	}
	return ready != 0
}
