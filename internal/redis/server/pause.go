package server

import (
	"time"

	"github.com/homestead-db/homestead/internal/redis/admission"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// While a process stands still, its clients give up, send their requests elsewhere and go on. What they
// have left here would overwrite their later writes. Nothing says how long a request has lain in a
// socket, so after a pause a connection is refused everything until it has been seen to have no more.

// refillTime is how long the rest gets to arrive, if a sender may have been held up by a full socket.
const refillTime = 500 * time.Millisecond

// beat has the loops show that they are turning. It counts from the first to do so, which may have stood still since.
func (s *Server) beat() {
	s.scheduler.AfterAllLoops(func(first time.Duration) { s.pauses.Beat(first, poll.Now()) })
}

func (s *Server) afterPause(length time.Duration) {
	s.options.Logger.Warn("the process stood still, so the requests that were waiting are refused", "for", length)
	for _, c := range s.connections() {
		c.task.Wake() // an idle one must see that it is, before its next request comes
	}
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
	if at := c.server.pauses.ResumedAt(c.now); at != l.resumedAt {
		*l = lateness{resumedAt: at, noticedAt: max(at, c.now), behind: true, bytes: c.backlog.bytes}
		c.socket.Recheck()
		c.task.Wake()
	}
	return l.behind || l.bytes >= readBytes && c.now < l.noticedAt+refillTime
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
