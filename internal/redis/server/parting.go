package server

import (
	"cmp"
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

// servingTime is how long one that may be ioredis is served meanwhile. The rest lets its last calls end.
const servingTime = PartingTime - 10*time.Second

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
	if d.busyFor = countWhile(d.busyFor, c.isBehind()); polls%briskPolls == 0 {
		d.brisk, d.received = c.sendsAsAPipeline(), 0
	}
	switch {
	case c.closed || c.stopped.Load():
		return true
	case c.uses(multiplexers...) && !c.onlySeemsIoredis():
		d.due = true
	case c.fellSilent():
		if d.due = d.due || !c.awaitsRest(); d.long { // a halt does not count against its rate
			d.brisk, d.received = true, briskBytes
		}
	case restless && c.mayResendPipeline():
		d.awaitedAt = cmp.Or(d.awaitedAt, poll.Now())
		d.refusing = d.refusing || !c.mayBeServed() // which brings its batch to an end
		d.served = d.served || !d.refusing
	case restless:
		d.due = true
	}
	amidBatch := d.awaitedAt != 0 && (d.brisk || c.backlog.bulk(c.now) || c.leavesRepliesUnread()) && !d.due
	overdue := polls >= partingPolls && !amidBatch
	if overdue && d.served { // so it gets time for what a refusal would have ended, and then for a transaction
		d.overdueFor++
		d.due = d.due || c.work == nil || d.overdueFor > restlessPolls
		overdue = d.overdueFor > partingPolls
	}
	if d.due && c.tx == nil || overdue {
		c.stopReading()
	}
	return c.stopped.Load()
}

// sendsAsAPipeline judges the last briskPolls. Any rate will do from a library that sends nothing else without
// waiting, or over a link that is so slow that most polls come amid a request.
func (c *conn) sendsAsAPipeline() bool {
	d := &c.dismissal
	anyRate := c.backlog.waits || d.wholeSends <= -sharerSends
	return (d.received >= briskBytes || d.received > 0 && anyRate) && !c.showsAsIoredis()
}

// isBehind reports whether the connection is at work on a batch, or on the same input as at the last poll.
func (c *conn) isBehind() bool {
	return c.work != nil && (c.backlog.deep || c.backlog.bytes > 0 || c.requests.Load() == c.dismissal.requests)
}

// mayBeServed spares one that may be ioredis a refusal, while the node keeps up with it. If it is a pipeline
// after all, then it is the one that the stop found, and would end no sooner for being refused.
func (c *conn) mayBeServed() bool {
	d := &c.dismissal
	return c.onlySeemsIoredis() && d.silences == 0 && d.busyFor < briskPolls && poll.Now()-d.awaitedAt < servingTime
}

// awaitsRest follows a poll in a silence, and reports whether that may be only a halt amid a pipeline. One whose
// client is waiting instead is given its last byte. It then goes on, and soon shows itself by a second silence,
// unless that too follows a long spell of sending.
func (c *conn) awaitsRest() bool {
	d := &c.dismissal
	if !c.wrote.Load() || !c.mayResendPipeline() || d.quietFor >= haltPolls || poll.Now()-c.backlog.newestAt >= haltPolls*pollInterval {
		return false
	}
	if d.silences > 1 && !d.long {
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
		return c.wrote.Load() && (d.awaitedAt != 0 || amidBatch && !c.showsAsIoredis())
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
