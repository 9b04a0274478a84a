package server

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

const (
	// chunkBytes is the most that a client has to read to count as making progress.
	chunkBytes = 64 << 10
	// pieceBytes is the most that is encrypted and sent in one step.
	pieceBytes = 2 * chunkBytes
	// packedBytes of replies may wait before refusals are compressed.
	packedBytes = 1 << 20
)

// An output holds the replies that a connection's socket has had no room for.
//
// Many clients send a whole pipeline before they read any of it, and would
// deadlock with a server that stopped reading whenever it could not write.
type output struct {
	buffers ring.Queue[buffer]
	bytes   int  // in them
	offset  int  // up to which the first has gone to the socket
	unsent  int  // by the socket, which gets no more until that is nothing
	refused bool // the latest replies have a refusal among them
	sentAt  time.Duration
	account budget.Account

	// For other goroutines.
	held    atomic.Int64
	aborted atomic.Bool
	// inTheWay says that its client is deaf, and the budget exhausted.
	inTheWay atomic.Bool
}

type buffer struct {
	replies []byte
	packed  bool
	pruned  bool // see dropUnread
}

func (b *buffer) pack() {
	if !b.packed {
		b.replies, b.packed = bytes.Clone(s2.Encode(nil, b.replies)), true
	}
}

func (b *buffer) unpack() {
	if b.packed {
		replies, err := s2.Decode(nil, b.replies)
		if err != nil {
			panic(err)
		}
		b.replies, b.packed = replies, false
	}
}

func (o *output) waiting() int { return o.bytes + o.unsent }

// send sends the workspace's replies, and empties it of them.
func (c *conn) send() {
	w := c.work
	replies := w.out
	if p := &c.parting; (p.stage != serving || len(p.withheld) > 0) && len(replies) > 0 {
		replies = c.withhold(replies)
	}
	if w.out = w.out[:0]; len(replies) > retainedBytes {
		w.out = nil // it is given away rather than copied
		c.hold(replies)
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
	switch last := o.buffers.Back(); {
	case len(replies) == 0:
	case last != nil && !last.packed && len(last.replies)+len(replies) <= chunkBytes:
		last.replies, o.bytes = append(last.replies, replies...), o.bytes+len(replies)
	default:
		c.hold(bytes.Clone(replies))
	}
}

// hold keeps replies in a buffer of their own. A batch that is refused as fast as it comes may have millions of
// equal ones, so the buffer before is compressed, unless it is being sent.
func (c *conn) hold(replies []byte) {
	o := &c.output
	if last := o.buffers.Back(); o.refused && o.bytes >= packedBytes && o.buffers.Len() > 1 && len(last.replies) <= retainedBytes {
		o.bytes -= len(last.replies)
		last.pack()
		o.bytes, o.refused = o.bytes+len(last.replies), false
	}
	o.buffers.Push(buffer{replies: replies})
	o.bytes += len(replies)
}

// first returns the replies that are next to leave.
func (o *output) first() []byte {
	b := o.buffers.Front()
	o.bytes -= len(b.replies)
	b.unpack()
	o.bytes += len(b.replies)
	return b.replies
}

// pump passes on what the socket now has room for, until the task's turn is over.
func (c *conn) pump() {
	o := &c.output
	if o.aborted.Load() {
		o.buffers, o.bytes, o.offset = ring.Queue[buffer]{}, 0, 0
	}
	if o.inTheWay.Load() && o.inTheWay.Swap(false) {
		c.dropUnread()
	}
	if o.unsent > 0 || c.stopped.Load() { // TLS writes its own farewell
		o.unsent = c.socket.Flush()
	}
	for o.unsent == 0 && o.buffers.Len() > 0 {
		first := o.first()
		if o.offset += c.transmit(first[o.offset:]); o.offset == len(first) {
			o.bytes, o.offset = o.bytes-len(o.buffers.Pop().replies), 0
		}
		if o.buffers.Len() > 0 && c.task.Overdue(poll.Now()) {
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
