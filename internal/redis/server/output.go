package server

import (
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/redis/replies"
	"github.com/homestead-db/homestead/internal/redis/resp"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

const (
	// chunkBytes is the most that a client has to read to count as making progress.
	chunkBytes = 64 << 10
	// pieceBytes is the most that is encrypted and sent in one step.
	pieceBytes = 2 * chunkBytes
)

// An output holds the replies that a connection's socket has had no room for.
//
// Many clients send a whole pipeline before they read any of it, and would
// deadlock with a server that stopped reading whenever it could not write.
type output struct {
	queue   replies.Queue
	unsent  int // by the socket, which gets no more until that is nothing
	sentAt  time.Duration
	account budget.Account

	// For other goroutines.
	held    atomic.Int64
	aborted atomic.Bool
	// inTheWay says that its client is deaf, and the budget exhausted.
	inTheWay atomic.Bool
}

func (o *output) waiting() int { return o.queue.Bytes() + o.unsent }

// send sends the workspace's replies, and empties it of them.
func (c *conn) send() {
	w := c.work
	replies := w.out
	if p := &c.parting; (p.stage != library.Serving || len(p.withheld) > 0) && len(replies) > 0 {
		replies = c.withhold(replies)
	}
	if w.out = w.out[:0]; len(replies) > retainedBytes {
		w.out = nil // it is given away rather than copied
		c.output.queue.Keep(replies)
	} else {
		c.write(replies)
	}
	c.pump()
}

// write sends replies, or keeps a copy of them for pump.
func (c *conn) write(replies []byte) {
	o := &c.output
	if o.waiting() == 0 && len(replies) > 0 {
		replies = replies[c.transmit(replies):]
	}
	o.queue.Add(replies)
}

// replyDropped holds for any request, as nothing says any more which replies are those of writes.
var replyDropped = resp.AppendError(nil, unknown+"its reply was not read in time")

// pump passes on what the socket now has room for, until the task's turn is over.
func (c *conn) pump() {
	o := &c.output
	if o.aborted.Load() {
		o.queue = replies.Queue{}
	}
	// A connection that has written stays open however long its client takes no replies. But a few such clients would keep the
	// whole budget, so their large replies then give way to an error. Withheld bytes would cut those in two.
	if o.inTheWay.Load() && o.inTheWay.Swap(false) && c.parting.stage == library.Serving {
		c.leaveLoop(o.queue.Bytes())
		o.queue.Prune(replyDropped)
	}
	if o.unsent > 0 || c.stopped.Load() { // TLS writes its own farewell
		o.unsent = c.socket.Flush()
	}
	for o.unsent == 0 && o.queue.Bytes() > 0 {
		o.queue.Send(c.transmit)
		if o.queue.Bytes() > 0 && c.task.Overdue(poll.Now()) {
			c.task.Wake()
			break
		}
	}
	if held := int64(o.waiting()); held > 0 || o.held.Load() > 0 {
		o.held.Store(held)
		o.account.Settle(c.server.budget, int(held))
	}
}

// transmit gives the socket the first piece of some replies, and returns its size.
func (c *conn) transmit(replies []byte) int {
	o, piece := &c.output, replies[:min(len(replies), pieceBytes)]
	if o.sentAt = c.now; c.secure == nil {
		o.unsent = c.socket.Send(piece)
	} else {
		_, _ = c.secure.Write(piece) // a socket that has failed says so when it is read
		o.unsent = c.socket.Flush()
	}
	return len(piece)
}
