package driver

import (
	"context"
	"net"
	"sync"
	"time"
)

const (
	minReadBytes = 4 << 10
	maxReadBytes = 256 << 10
)

// A call is a request on its way, and when it set out.
type call struct {
	request *Request
	sentAt  time.Duration
}

// A ConnectionID tells a connection from all others that its client has made.
type ConnectionID uint32

// A conn is one connection. Its client's goroutine encodes and decodes; two
// goroutines of its own do the system calls, so that no server can block the
// client.
type conn struct {
	// Only the client's goroutine uses these.
	id      ConnectionID
	pool    *pool
	pending Queue[call]
	held    []heldReply // Batched replies that await their barrier
	output  []byte      // encoded since the last flush
	partial []byte      // the start of a reply
	heardAt time.Duration
	dead    bool

	wake   chan struct{}
	cancel context.CancelFunc

	mu     sync.Mutex
	queued []byte // flushed, but not yet taken by the writer
	used   bool   // whether the writer has ever taken anything
}

type heldReply struct {
	request *Request
	reply   Reply
}

// flush hands the encoded requests to the writer.
func (c *conn) flush() {
	c.mu.Lock()
	if len(c.queued) == 0 {
		c.queued, c.output = c.output, c.queued
	} else {
		c.queued, c.output = append(c.queued, c.output...), c.output[:0]
	}
	c.mu.Unlock()
	c.wakeWriter()
}

func (c *conn) wakeWriter() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// close ends the connection, and reports whether any request may have left.
func (c *conn) close() (used bool) {
	c.dead = true
	c.cancel()
	c.wakeWriter()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queued = nil
	return c.used
}

// write dials, and then sends whatever is flushed until ctx ends.
func (c *conn) write(ctx context.Context, client *Client, addr string) error {
	socket, err := client.router.Dial(ctx, addr, silenceLimit)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	if err := socket.SetDeadline(time.Time{}); err != nil {
		return err
	}
	client.running.Go(func() { c.read(socket, &client.inbox) })
	for batch := []byte(nil); ; {
		if <-c.wake; ctx.Err() != nil { // a select would cost twice the locks, every tick
			return ctx.Err()
		}
		c.mu.Lock()
		batch, c.queued, c.used = c.queued, batch[:0], true
		c.mu.Unlock()
		if _, err := socket.Write(batch); err != nil {
			return err
		}
	}
}

func (c *conn) read(socket net.Conn, inbox *inbox) {
	for buffer := make([]byte, minReadBytes); ; {
		n, err := socket.Read(buffer)
		inbox.post(c, buffer[:n], err)
		if err != nil {
			return
		}
		if n == len(buffer) && n < maxReadBytes {
			buffer = make([]byte, 2*n)
		}
	}
}

// An inbox collects what a client's connections receive between two polls.
// It holds only replies, so the requests in flight bound it.
type inbox struct {
	mu sync.Mutex
	mail
}

type mail struct {
	bytes    []byte
	arrivals []arrival
}

// An arrival is the next size bytes of the mail. It is timed as it is read, so
// that a wait does not include the time until the next poll.
type arrival struct {
	conn *conn
	size int
	at   time.Duration
	err  error
}

func (i *inbox) post(c *conn, data []byte, err error) {
	at := Now()
	i.mu.Lock()
	i.bytes = append(i.bytes, data...)
	i.arrivals = append(i.arrivals, arrival{c, len(data), at, err})
	i.mu.Unlock()
}

// swap returns the mail, and reuses spare's memory for the next.
func (i *inbox) swap(spare mail) mail {
	i.mu.Lock()
	defer i.mu.Unlock()
	full := i.mail
	i.mail = mail{spare.bytes[:0], spare.arrivals[:0]}
	return full
}
