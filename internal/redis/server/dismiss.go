package server

import (
	"slices"
	"time"
)

// A cluster client asks for a new slot map only when a request fails, and a node without
// data still answers them all. So a drained node fails one request on each connection, by
// closing that instead of running it. Closing an idle one would not do: pools replace
// those in silence.
//
// Many clients then send their whole pipeline again, so the request must be a pipeline's
// first. The only sign of that is a silence before it, which a busy client never leaves.
// But it does wait for its replies, so the node withholds their last byte until it has.

const (
	drainInterval = 250 * time.Millisecond
	pollInterval  = 25 * time.Millisecond
	// dismissalPolls of silence outlast a lost packet. They are counted rather than timed, so
	// that a pause of this process is no silence.
	dismissalPolls = 12
	// restlessPolls is how long a client gets to fall silent. One that does not shares its
	// connection between callers, and sends without waiting.
	restlessPolls = 80
	// longPolls that each find new requests, with no silence between, show a pipeline that is long in coming.
	longPolls = 6
)

// A drainState is a connection's way to being closed. The connection's lock guards it.
type drainState struct {
	withholding bool
	withheld    []byte // the last byte of the replies so far
	due         bool   // the next request outside a transaction ends the connection
	refusing    bool   // no more calls start
	brisk       bool   // it has lately sent as a pipeline does
	received    int    // bytes since that was judged
	silences    int    // since the stop began
	long        bool   // the latest of them followed longPolls
	served      bool   // for some of the time that it was awaited
	// awaitedAt, unless 0, is when a stop began to wait for the end of its pipeline.
	awaitedAt time.Duration
	// wholeSends is by how many of the polls that followed input found it between two requests, rather than not.
	wholeSends int

	requests                      uint64
	progress                      int64 // requests and delivered bytes, together
	quietFor, lastedFor, stuckFor int   // in polls
	sentFor, busyFor              int   // likewise: since its last silence, and since the node last kept up
	overdueFor                    int
}

func (s *Server) dismissWhenDrained() {
	for held := false; s.pause(drainInterval); {
		holds := s.options.Backend.Holds()
		if held && !holds {
			s.options.Logger.Info("closing clients' connections once each, as the node holds nothing any more")
			s.dismiss()
		}
		held = holds
	}
}

// pause waits, and reports whether the server is still running.
func (s *Server) pause(d time.Duration) bool {
	select {
	case <-s.stopping.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// dismiss makes the clients that are connected now ask for the slot map again.
func (s *Server) dismiss() {
	conns := slices.DeleteFunc(s.connections(), func(c *conn) bool {
		// The first two reconnect without asking, and so would only see an error. valkey-glide asks
		// by itself, and gives a reply less time than its last byte would be withheld.
		return c.uses("go-redis", "node-redis", "Glide")
	})
	for len(conns) > 0 && s.pause(pollInterval) {
		conns = slices.DeleteFunc(conns, (*conn).pollDismissal)
	}
}

// fellSilent counts a poll, and reports whether the client is between two pipelines.
func (c *conn) fellSilent() bool {
	d, requests := &c.dismissal, c.requests.Load()
	between := c.work == nil && !c.midRequest.Load()
	switch waitsToBeServed := c.work != nil && d.served && !d.refusing; {
	case waitsToBeServed && len(c.input) > 0, !waitsToBeServed && !between: // of the first, only how its input last ended tells
		d.wholeSends--
	case requests != d.requests:
		d.wholeSends++
	}
	if d.withholding && requests != d.requests && c.tx == nil {
		d.sentFor++
	}
	silent := d.withholding && requests == d.requests && between
	d.withholding, d.requests = true, requests
	if d.quietFor = countWhile(d.quietFor, silent && c.tx == nil); d.quietFor == dismissalPolls {
		d.silences, d.long, d.sentFor = d.silences+1, d.sentFor >= longPolls, 0
	}
	return d.quietFor >= dismissalPolls
}

// pollDismissal takes a dismissal one step further, and reports whether it was the last.
func (c *conn) pollDismissal() (done bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	d := &c.dismissal
	switch d.lastedFor++; {
	case c.fellSilent() && (!d.long || !c.awaitsRest()):
		d.due = true
	case d.lastedFor < restlessPolls && !c.stopped.Load():
		return false
	default:
		d.due = c.uses(multiplexers...) && (!c.onlySeemsIoredis() || !c.mayResendPipeline())
	}
	c.stopWithholding()
	c.task.Wake() // in case the socket had no room
	return true
}

// withhold returns the part of some replies that may leave now, having sent what was kept
// back before them. A transaction is let through, as its connection must outlive it.
func (c *conn) withhold(replies []byte) []byte {
	if c.releaseLastByte(); c.tx != nil {
		return replies
	}
	last := len(replies) - 1
	c.dismissal.withheld = []byte{replies[last]}
	return replies[:last]
}

func (c *conn) releaseLastByte() {
	c.write(c.dismissal.withheld)
	c.dismissal.withheld = nil
}

func (c *conn) stopWithholding() {
	c.releaseLastByte()
	c.dismissal.withholding = false
}
