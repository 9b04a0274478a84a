package driver

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// readBytes is the most that is taken from a socket at once. It stays in the processor's cache.
const readBytes = 128 << 10

// A call is a request on its way, and when it set out.
type call struct {
	request *Request
	sentAt  time.Duration
}

// A ConnectionID tells a connection from all others that its client has made.
type ConnectionID uint32

// A conn is one connection. Another goroutine dials it. From then on its client's
// goroutine makes all of its system calls, none of which can block.
type conn struct {
	id      ConnectionID
	pool    *pool
	pending Queue[call]
	held    []heldReply // Batched replies that await their barrier
	output  []byte      // encoded, and not yet written
	partial []byte      // the start of a reply
	heardAt time.Duration
	dirty   bool // listed in Client.dirty
	fresh   bool // has requests that were encoded since the last flush
	used    bool // whether any request may have left
	dead    bool

	cancel context.CancelFunc // ends the dialling
	link                      // zero until that is over
}

// A link is a socket, and the stream over it: TLS, or the socket itself.
type link struct {
	stream net.Conn
	socket *socket
}

type heldReply struct {
	request *Request
	reply   Reply
}

// flush writes as much as it can, and reports whether that was all.
func (c *conn) flush() (done bool) {
	if c.socket == nil {
		return false
	}
	c.socket.push()
	if len(c.output) > 0 {
		_, _ = c.stream.Write(c.output) // the next read reports a failure
		c.output, c.used = c.output[:0], true
	}
	return len(c.socket.unsent) == 0
}

// A dialler opens connections in the background.
type dialler struct {
	running sync.WaitGroup
	mu      sync.Mutex
	ended   []dialled
}

type dialled struct {
	conn *conn
	link
	err error
}

func (d *dialler) start(c *conn, target *Target) {
	var ctx context.Context
	ctx, c.cancel = context.WithCancel(context.Background())
	d.running.Go(func() {
		l, err := target.dial(ctx, c.pool.server.addr, silenceLimit)
		if err == nil {
			if err = l.socket.detach(); err != nil {
				err = errors.Join(err, l.stream.Close())
			}
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		d.ended = append(d.ended, dialled{c, l, err})
	})
}

func (d *dialler) take() (ended []dialled) {
	d.mu.Lock()
	defer d.mu.Unlock()
	ended, d.ended = d.ended, nil
	return ended
}

// adopt starts to use the connections that have been dialled.
func (c *Client) adopt(now time.Duration) {
	for _, d := range c.dialler.take() {
		switch d.conn.pool.dialling--; {
		case d.err == nil && !d.conn.dead && c.watcher.add(d.socket.fd) == nil:
			c.sockets = append(c.sockets, make([]*conn, max(0, d.socket.fd+1-len(c.sockets)))...)
			d.conn.link, c.sockets[d.socket.fd] = d.link, d.conn
			continue
		case d.err == nil:
			_ = d.stream.Close()
		}
		if !d.conn.dead {
			c.fail(d.conn, errConnectionFailed, now)
		}
	}
}

// read passes on the replies that a connection has received.
func (c *Client) read(conn *conn) {
	const usualReplies = 64
	prefetch.Slice(&c.wanted, conn.pending.Oldest(usualReplies))
	c.wanted.Load()
	for conn.socket.readable = true; ; {
		n, err := conn.stream.Read(c.buffer)
		if n == 0 && errors.Is(err, errDrained) {
			return
		}
		at := c.arrivalTime(conn.socket.arrivedAt)
		failure := c.receive(conn, c.buffer[:n], at)
		if failure == nil && err != nil && !errors.Is(err, errDrained) {
			failure = errConnectionFailed
		}
		if failure != nil {
			c.fail(conn, failure, at)
			return
		}
	}
}

// arrivalTime puts the kernel's date for a reply on Now's clock, so that a wait does not
// include the time until the next poll. Even if the date was set meanwhile, the reply
// never seems to precede the last requests that were sent without knowledge of it.
func (c *Client) arrivalTime(date time.Time) time.Duration {
	now := time.Now()
	at := now.Sub(origin)
	if date.IsZero() {
		return at
	}
	return min(at, max(at-now.Sub(date), c.flushedAt))
}

func (c *Client) close(conn *conn) {
	conn.dead = true
	if conn.cancel(); conn.socket != nil {
		c.watcher.remove(conn.socket.fd)
		c.sockets[conn.socket.fd] = nil
		_ = conn.stream.Close()
		conn.link = link{}
	}
}
