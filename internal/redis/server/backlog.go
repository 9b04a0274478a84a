package server

import (
	"time"

	"github.com/homestead-db/homestead/internal/redis/handshake"
	"github.com/homestead-db/homestead/internal/redis/inbound"
	"github.com/homestead-db/homestead/internal/redis/library"
)

// A source is a connection as its reader sees it.
type source struct{ *conn }

func (c source) Fill(buf []byte) (n int, err error) {
	for size := 0; n < len(buf) && err == nil; n += size {
		if c.secure == nil {
			size, err = c.socket.Read(buf[n:])
		} else {
			size, err = c.secure.Read(buf[n:])
		}
	}
	if c.arrive(n); c.routing != nil {
		c.routing.Received(n, err == nil)
	}
	return n, err
}

func (c source) Midway() bool { return c.secure != nil && handshake.Midway(c.secure) }

func (c source) Age() time.Duration { return c.socket.InputAge(c.now) }

// receive fills buf with the next input, as far as it has arrived.
func (c *conn) receive(buf []byte) (int, error) {
	fromSocket := c.input.Bytes() == 0
	n, fresh, err := c.input.Receive(buf, c.output.Places() > 0, c.now)
	if fresh {
		c.resender.answered.Store(false)
	}
	if fromSocket && err == nil && !c.mayHoldUp() {
		c.task.Wake() // so that a wait reads on, as the socket will not announce the rest again
	}
	return n, err
}

// readAhead takes in what has arrived while the connection was waiting for its turn or for room.
func (c *conn) readAhead() {
	if c.anonymous() || c.stopped.Load() {
		return
	}
	b, scratch := &c.input, borrowWorkspace()
	defer scratch.release()
	if b.ReadAhead(scratch.in[:cap(scratch.in)], c.server.limits.turnBytes, c.mayReadAhead, c.now) {
		c.task.Wake()
	}
	c.settle()
	full := !c.mayReadAhead()
	if b.Judge(full || b.Full(), c.now); full && !c.mayHoldUp() && !b.Overflowed {
		b.Overflowed = true
		c.task.Wake()
	}
}

// mayReadAhead reports whether the backlog has room. That of a client which cannot be held up may have twice
// what is left of the budget, so that one gets two thirds of it and many leave some.
func (c *conn) mayReadAhead() bool {
	bytes, budget := c.input.Bytes(), c.server.budget
	if c.has(library.BearsDelay) {
		return !c.input.Full() && !budget.Refuses(bytes+inbound.ReadBytes)
	}
	return int64(bytes)/2 < budget.Free() || bytes < inbound.MinAheadBytes && !budget.Overrun() || bytes <= allowanceBytes
}
