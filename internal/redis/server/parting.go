package server

import (
	"context"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/sys/poll"
)

// A server that stops closes each connection where a drained one would: outside any transaction, and
// between two pipelines. Elsewhere a client would drop its WATCH, or resend what has run.

// partingPolls is how long a connection gets to reach such a place, unless it is amid a batch that its
// client would send again.
const partingPolls = 2 * restlessPolls

// haltPolls is how long a sender may halt amid a pipeline, as for its garbage collector or for lost packets.
const haltPolls = 5 * dismissalPolls

// A client that sends briskBytes in briskPolls may be amid one, though it never gets ahead of the node.
const briskBytes, briskPolls = 128 << 10, restlessPolls / 2

// A pipeline is found between two requests at its end, and otherwise only by chance. A client that shares its
// connection shows by sharerSends more such finds than others.
const sharerSends = 5

// stuckPolls is how long one may go without sending a request or taking a reply.
const stuckPolls = 2 * partingPolls

// PartingTime is enough for Shutdown to refuse the longest pipeline, and for a slow client to read that.
const PartingTime = 2 * time.Minute

// part returns once all the connections have ended, or the context has.
func (s *Server) part(ctx context.Context, conns []*conn) {
	conns = slices.Clone(conns)
	for polls := 0; ctx.Err() == nil; polls++ {
		s.beat() // for the patrol, which has ended
		conns = slices.DeleteFunc(conns, func(c *conn) bool {
			c.pollParting(polls)
			return c.pollGone()
		})
		if len(conns) == 0 {
			return
		}
		time.Sleep(pollInterval)
	}
}

// pollParting follows so many earlier polls, and reports whether the connection has stopped.
func (c *conn) pollParting(polls int) (done bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	d, restless := &c.dismissal, polls >= restlessPolls
	if polls%briskPolls == 0 {
		d.brisk, d.received = d.received >= briskBytes && !c.showsAsIoredis(), 0
	}
	switch {
	case c.closed || c.stopped.Load():
		return true
	case c.uses(multiplexers...) && !c.onlySeemsIoredis():
		d.due = true
	case c.fellSilent():
		d.due = d.due || !c.awaitsRest()
	case restless && c.mayResendPipeline():
		d.refusing = true // which brings its batch to an end
	case restless:
		d.due = true
	}
	amidBatch := d.refusing && (d.brisk || c.backlog.bulk(c.now) || c.leavesRepliesUnread()) && !d.due
	if d.due && c.tx == nil || polls >= partingPolls && !amidBatch {
		c.stopReading()
	}
	return c.stopped.Load()
}

// awaitsRest follows a poll in a silence, and reports whether that may be only a halt amid a pipeline. One whose
// client is waiting instead is given its last byte. It then goes on, and soon shows itself by a second silence.
func (c *conn) awaitsRest() bool {
	d := &c.dismissal
	if d.quietFor == dismissalPolls {
		d.silences++
	}
	if !c.wrote.Load() || !c.mayResendPipeline() || d.quietFor >= haltPolls || poll.Now()-c.backlog.newestAt >= haltPolls*pollInterval {
		return false
	}
	if d.silences > 1 {
		return c.leavesRepliesUnread()
	}
	c.releaseLastByte()
	c.task.Wake() // in case the socket had no room
	return true
}

// mayResendPipeline takes an unknown library for one that does, if that could repeat a write. One that seems
// to be ioredis, which never falls silent to end a refusal, also has to be amid a batch.
func (c *conn) mayResendPipeline() bool {
	if d := &c.dismissal; c.onlySeemsIoredis() {
		amidBatch := d.wholeSends <= -sharerSends || c.backlog.bulk(c.now) || c.leavesRepliesUnread()
		return c.wrote.Load() && (d.refusing || amidBatch && !c.showsAsIoredis())
	}
	return c.uses(pipelineResenders...) || c.wrote.Load() && !c.uses(otherMultiplexers...)
}

// showsAsIoredis reports whether one that seems to be ioredis also sends as that does.
func (c *conn) showsAsIoredis() bool {
	return c.onlySeemsIoredis() && c.dismissal.wholeSends >= sharerSends
}

// leavesRepliesUnread shows a client that sends a whole pipeline first, unless a proxy takes them.
func (c *conn) leavesRepliesUnread() bool {
	return c.output.waiting() > 0 || c.socket.Undelivered() >= fullSocketBytes
}

// pollGone reports whether the connection has ended. It cuts off one that is getting nowhere.
func (c *conn) pollGone() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	d, progress := &c.dismissal, int64(c.requests.Load())+c.socket.Delivered()
	d.stuckFor, d.progress = countWhile(d.stuckFor, progress == d.progress), progress
	if d.stuckFor > stuckPolls {
		c.abort()
	}
	return c.closed
}
