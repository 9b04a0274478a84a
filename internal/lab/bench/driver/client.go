package driver

import (
	"errors"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

const (
	// silenceLimit is how long a server may owe a reply and say nothing before it
	// is taken for dead. Homestead answers within 1.8 s.
	silenceLimit = 2 * time.Second
	// ReplyLimit is the longest that an attempt can take, however busy its server.
	ReplyLimit = 5 * time.Second
	// worryAfter is the silence after which the slot map is checked.
	worryAfter    = 300 * time.Millisecond
	sweepInterval = 20 * time.Millisecond
	// maxPipelined bounds the requests in flight on one connection.
	maxPipelined = 16_384
	// maxUnaskedBytes bounds what a server may send while it owes no reply.
	maxUnaskedBytes = 1 << 10
)

var (
	errConnectionFailed = errors.New("connection failed")
	errTimedOut         = errors.New("timed out")
)

// turnedAway is a server's last reply on a connection that it has no room for, or is
// not ready for. None of the requests that are still unanswered there has run.
type turnedAway string

func (t turnedAway) Error() string { return string(t) }

// A Client sends requests, and passes on exactly one reply for each. It never
// blocks, and belongs to one goroutine.
type Client struct {
	// MaxPoolSize, if not zero, bounds the size of pool that the protocol asks for.
	MaxPoolSize int
	// Expect, if not nil, is told of each request ExpectSteps times as its reply draws near, so that
	// it can add to a batch to prefetch. Each step may follow the pointers that the last one fetched.
	Expect func(request *Request, step int, wanted *prefetch.Batch)

	router *Router
	done   func(request *Request, reply *Reply, at time.Duration)
	// unpipelined, if not zero, is how many Exclusive connections serve all lanes but Bulk,
	// in one eager pool for each server. eagerConns is how many do now.
	unpipelined, eagerConns int

	pools   [][lanes]*pool // by server
	opened  []*pool
	dirty   []*conn
	backlog []*pool // those with waiting calls
	lastID  ConnectionID
	sweptAt time.Duration
	reply   Reply
	wanted  prefetch.Batch

	dialler   dialler
	watcher   watcher
	sockets   []*conn // by descriptor
	readable  []int
	buffer    []byte
	flushedAt time.Duration
}

var barrier = &Request{Kind: Barrier}

// NewClient returns a client that calls done from Poll, and never from Send.
// If unpipelined is not zero, the client keeps that many connections to the
// servers that it uses, with one request at a time on each.
func NewClient(router *Router, unpipelined int, done func(request *Request, reply *Reply, at time.Duration)) *Client {
	return &Client{
		router: router, unpipelined: unpipelined, done: done,
		pools: make([][lanes]*pool, router.servers), buffer: make([]byte, readBytes),
	}
}

// Close drops all connections, and the requests on them.
func (c *Client) Close() {
	for _, p := range c.opened {
		for _, conn := range p.conns {
			c.close(conn)
		}
	}
	c.dialler.running.Wait()
	c.adopt(Now()) // which closes them
	c.watcher.close()
}

// Send queues a request until the next Flush. The client keeps it until its
// reply is passed on. It returns the connection that will carry the request, or
// zero if that is yet to be chosen.
func (c *Client) Send(request *Request, region int, lane Lane, now time.Duration) ConnectionID {
	p := c.pool(c.router.pick(region, request.Slot), lane)
	if p.sharing == Pipelined {
		if len(p.conns) < p.size {
			c.dial(p)
		}
		conn := p.conns[0]
		if len(p.conns) > 1 {
			conn = p.conns[int(request.Slot)%len(p.conns)]
		}
		if n := conn.pending.Len(); n == 0 || n < maxPipelined && now-conn.pending.Front().sentAt < silenceLimit {
			c.encode(conn, call{request, now})
			return conn.id
		}
		// The server is far behind. More requests would only time out with the
		// ones that it is still answering, so these are refused by the next sweep.
	}
	p.waiting.Push(call{request, now})
	if !p.listed && p.sharing != Pipelined {
		p.listed, c.backlog = true, append(c.backlog, p)
	}
	return 0
}

func (c *Client) encode(conn *conn, call call) {
	if conn.fresh = true; !conn.dirty {
		conn.dirty, c.dirty = true, append(c.dirty, conn)
	}
	conn.output = c.router.Protocol.AppendRequest(conn.output, call.request)
	conn.pending.Push(call)
}

// Flush sends what is queued, as far as there are connections with room for it. The rest
// waits for a later Flush.
func (c *Client) Flush(now time.Duration) {
	c.backlog = slices.DeleteFunc(c.backlog, func(p *pool) bool {
		c.dispatch(p, now)
		p.listed = p.waiting.Len() > 0
		return !p.listed
	})
	c.dirty = slices.DeleteFunc(c.dirty, func(conn *conn) bool {
		if conn.fresh && conn.pool.sharing == Pipelined {
			conn.output = c.router.Protocol.AppendFlush(conn.output)
		}
		conn.fresh, conn.dirty = false, !conn.dead && !conn.flush()
		return !conn.dirty
	})
	c.flushedAt = now
}

// Poll passes on the replies that have arrived, and ends the attempts that
// have waited too long. The callback must not call Send.
func (c *Client) Poll() {
	now := Now()
	c.adopt(now)
	c.readable = c.watcher.appendReadable(c.readable[:0])
	for _, fd := range c.readable {
		if conn := c.sockets[fd]; conn != nil {
			c.read(conn)
		}
	}
	if now-c.sweptAt >= sweepInterval {
		c.sweptAt = now
		for _, p := range c.opened {
			c.sweep(p, now)
		}
	}
}

func (c *Client) receive(conn *conn, data []byte, at time.Duration) error {
	conn.heardAt = at
	if len(conn.partial) > 0 {
		conn.partial = append(conn.partial, data...)
		data = conn.partial
	}
	for answered := 0; len(data) > 0 && conn.pending.Len() > 0; answered++ {
		if answered%expectGroup == 0 && c.Expect != nil {
			c.expect(conn, answered == 0)
		}
		c.reply.reset()
		size, err := c.router.Protocol.ParseReply(data, conn.pending.Front().request, &c.reply)
		if err != nil {
			return err
		}
		if size == 0 {
			break
		}
		data = data[size:]
		c.deliver(conn, conn.pending.Pop().request, at)
	}
	if conn.pending.Len() == 0 && len(data) > maxUnaskedBytes {
		return errors.New("a reply to no request")
	}
	conn.partial = append(conn.partial[:0], data...)
	return nil
}

// ExpectSteps is how often Client.Expect is told of a request. Each is expectGroup replies after the last.
const ExpectSteps, expectGroup = 3, 4

// expect prefetches for later replies while the next few are checked. Their requests were last
// touched a tick ago, and little outlasts a sleep in the processor's cache. The first call has to catch up.
func (c *Client) expect(conn *conn, first bool) {
	for step := -1; step < ExpectSteps; step++ {
		end := (ExpectSteps - step) * expectGroup
		calls := conn.pending.Oldest(end)
		if !first {
			calls = calls[min(end-expectGroup, len(calls)):]
		}
		for _, call := range calls {
			if step < 0 {
				prefetch.Value(&c.wanted, &call.request.Owner)
			} else {
				c.Expect(call.request, step, &c.wanted)
			}
		}
		c.wanted.Load()
	}
}

func (c *Client) deliver(conn *conn, request *Request, at time.Duration) {
	p := conn.pool
	switch {
	case request == barrier:
		for _, held := range conn.held {
			if c.reply.Status != Answered {
				held.reply = Reply{Status: Unknown, Cause: c.reply.Cause}
			}
			c.done(held.request, &held.reply, at)
		}
		conn.held = conn.held[:0]
	case p.sharing == Batched && request.Kind.IsWrite():
		conn.held = append(conn.held, heldReply{request, Reply{Status: c.reply.Status, Cause: c.reply.Cause, Balance: c.reply.Balance}})
	default:
		if c.reply.Status == Refused || c.reply.Status == Unknown {
			p.server.region.suspect()
		}
		c.done(request, &c.reply, at)
	}
	if p.sharing != Pipelined && conn.pending.Len() == 0 {
		p.idle.Push(conn)
	}
}

func (c *Client) sweep(p *pool, now time.Duration) {
	for p.waiting.Len() > 0 && (p.sharing == Pipelined || now-p.waiting.Front().sentAt > silenceLimit) {
		c.done(p.waiting.Pop().request, &Reply{Status: Refused, Cause: "the client had no connection with room"}, now)
	}
	for i := len(p.conns) - 1; i >= 0; i-- {
		conn := p.conns[i]
		if conn.pending.Len() == 0 {
			continue
		}
		oldest := conn.pending.Front().sentAt
		if silence := now - max(oldest, conn.heardAt); silence > silenceLimit || now-oldest > ReplyLimit {
			c.fail(conn, errTimedOut, now)
		} else if silence > worryAfter {
			p.server.region.suspect()
		}
	}
}

// fail closes a connection and ends every attempt on it.
func (c *Client) fail(failed *conn, cause error, at time.Duration) {
	p := failed.pool
	c.drop(failed)
	p.server.down.Store(true)
	p.server.region.suspect()
	reply := Reply{Status: Refused, Cause: cause.Error()}
	if _, refused := errors.AsType[turnedAway](cause); failed.used && !refused {
		reply.Status = Unknown
	}
	for _, held := range failed.held {
		c.done(held.request, &reply, at)
	}
	for failed.pending.Len() > 0 {
		if request := failed.pending.Pop().request; request != barrier {
			c.done(request, &reply, at)
		}
	}
}
